package io.raftgraph.engine.runtime;

import io.raftgraph.protocol.wire.WireReader;

/** Handles calls of one type. A retry may deliver a request again, also to another replica. */
@FunctionalInterface
public interface CallHandler {
  /**
   * Handles one attempt. A {@link RaftGraphException} that is thrown before the answer starts is
   * sent to the caller.
   *
   * @param request valid only during this call
   */
  void onCall(Caller caller, WireReader request);
}
