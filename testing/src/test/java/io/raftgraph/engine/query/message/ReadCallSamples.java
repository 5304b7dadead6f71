package io.raftgraph.engine.query.message;

import io.raftgraph.engine.query.message.ShardReadRequest.FollowerRead;
import io.raftgraph.engine.query.message.ShardReadRequest.LeaderRead;
import io.raftgraph.testing.upgrade.Samples;

/** The headers of the calls that read shards. {@code ReadSamples} has what follows them. */
public final class ReadCallSamples {
  private static final CallStamp STAMP = new CallStamp(201, 202, 203);

  private ReadCallSamples() {}

  public static void addTo(Samples samples) {
    samples.add(
        "ShardReadRequest with a barrier",
        new ShardReadRequest(204, new LeaderRead(true, STAMP, 205))::writeTo);
    samples.add(
        "ShardReadRequest with ReadIndex",
        new ShardReadRequest(204, new LeaderRead(false, STAMP, 205))::writeTo);
    samples.add(
        "ShardReadRequest for a follower",
        new ShardReadRequest(204, new FollowerRead(205, 206, 207))::writeTo);
    samples.add("ShardReadReply", new ShardReadReply(201, 202, 203, 204, 205, true)::writeTo);
    samples.add(
        "NodeReadRequest",
        output -> {
          new NodeReadRequest(STAMP, true, 204, 205).writeTo(output);
          NodeReadRequest.beginOperation(206, new byte[] {7, 8}, output);
          NodeReadRequest.beginItem(209, output);
        });
    samples.add(
        "NodeReadReply header",
        output -> NodeReadReply.writeHeader(0, Samples.CONFIGURATION, 202, output));
    samples.add(
        "NodeReadReply header with a claim",
        output -> NodeReadReply.writeHeader(201, Samples.CONFIGURATION, 202, output));
    samples.add(
        "NodeReadReply statuses",
        new byte[] {
          NodeReadReply.ANSWERED,
          NodeReadReply.LAGGING,
          NodeReadReply.DECLINED,
          NodeReadReply.TOO_LARGE
        });
  }
}
