package io.raftgraph.client;

import io.raftgraph.protocol.v1.ErrorDetail;

/**
 * Receives the one result of {@link RaftGraphClient#sendEncoded}. It runs on the client's I/O
 * thread, or on the calling thread for an immediate refusal, and must not block.
 */
public interface ResponseHandler {
  /** Receives the encoded response. The client reuses {@code bytes} after this method returns. */
  void onResponse(byte[] bytes, int offset, int length);

  void onError(ErrorDetail error);
}
