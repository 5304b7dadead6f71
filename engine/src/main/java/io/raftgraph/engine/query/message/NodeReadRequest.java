package io.raftgraph.engine.query.message;

import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;

/**
 * The header of a {@code NODE_READ}. The operation follows it: {@link #beginOperation}, and then
 * for each item {@link #beginItem} and {@code LocalRead.writeItem}. A read of the coordinator's own
 * node has only the operation.
 *
 * @param timeoutNs how long the receiver may wait at its barrier
 */
public record NodeReadRequest(
    CallStamp stamp, boolean acceptsClaims, long timeoutNs, int itemCount) {

  public static NodeReadRequest readFrom(WireReader input) {
    return new NodeReadRequest(
        CallStamp.readFrom(input), input.readBoolean(), input.readVarint(), input.readVarint32());
  }

  public void writeTo(WireWriter output) {
    stamp.writeTo(output);
    output.writeBoolean(acceptsClaims).writeVarint(timeoutNs).writeVarint(itemCount);
  }

  public static void beginOperation(int maxReplyBytes, byte[] parameters, WireWriter output) {
    output.writeInt(maxReplyBytes).writeBytes(parameters);
  }

  /** Leaves {@code operation} at the operator's delimited parameters. */
  public static int readMaxReplyBytes(WireReader operation) {
    return operation.readInt();
  }

  public static void beginItem(long vertexHash, WireWriter output) {
    output.writeLong(vertexHash);
  }

  public static long readVertexHash(WireReader operation) {
    return operation.readLong();
  }
}
