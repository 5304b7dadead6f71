package io.raftgraph.client;

import io.raftgraph.protocol.ShardRouting;

/**
 * One read of {@link RaftGraphClient#sendEncodedReads}.
 *
 * @param type any type but {@link CallType#WRITE}
 * @param vertexHash the {@link ShardRouting#hashVertex} of the request's first vertex
 * @param request is not copied, so it must not change afterwards
 */
@SuppressWarnings("ArrayRecordComponent")
public record EncodedRead(CallType type, long vertexHash, byte[] request, ResponseHandler handler) {
  public EncodedRead {
    if (type == CallType.WRITE) {
      throw new IllegalArgumentException("type must be a read; send a write with sendEncoded");
    }
  }
}
