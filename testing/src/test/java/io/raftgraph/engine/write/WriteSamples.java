package io.raftgraph.engine.write;

import io.raftgraph.graph.log.Origins;
import io.raftgraph.graph.outcome.RequestIdentity;
import io.raftgraph.graph.outcome.RequestKey;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.ErrorDetail;
import io.raftgraph.testing.upgrade.Samples;

/** The call to a deciding shard, and its replies. See {@link Samples}. */
public final class WriteSamples {
  private WriteSamples() {}

  public static void addTo(Samples samples) {
    RequestIdentity identity = new RequestIdentity(new RequestKey(201, 202), 203, 204);
    samples.add(
        "ShardWriteHeader",
        output -> {
          for (AttemptTime.Source source : AttemptTime.Source.values()) {
            AttemptTime time = new AttemptTime(205, source);
            long writerId = source == AttemptTime.Source.CLIENT ? 207 : 0;
            new ShardWriteHeader(
                    identity,
                    false,
                    true,
                    time,
                    Origins.encode("job", Slice.of("id")),
                    206,
                    writerId,
                    208)
                .encode(output);
          }
        });
    samples.add(
        "ShardWriteReply",
        output -> {
          new ShardWriteReply.Saved(true, 201, new long[] {2, 202, 3, 203}).encode(output);
          new ShardWriteReply.Retry(ErrorDetail.newBuilder().setCode(ErrorCode.UNAVAILABLE).build())
              .encode(output);
        });
  }
}
