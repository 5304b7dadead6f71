package io.raftgraph.engine.query.index;

import io.raftgraph.engine.runtime.Caller;
import io.raftgraph.engine.runtime.RequestContext;
import io.raftgraph.protocol.Errors;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.ErrorDetail;

/**
 * A read that another node has forwarded. Only the index answers it, so that reads on the shards
 * stay under the admission of the node that their client called.
 */
record ForwardedRead(Caller caller) implements RequestContext {
  private static final ErrorDetail DECLINED =
      Errors.createDetail(ErrorCode.UNAVAILABLE, "the traversal index did not answer");

  void decline() {
    fail(DECLINED);
  }

  @Override
  public String getPrincipal() {
    return "";
  }

  @Override
  public boolean isCancelled() {
    return false;
  }

  @Override
  public void respond(byte[] encodedResponse, int offset, int length) {
    caller.reply().writeRaw(encodedResponse, offset, length);
  }

  @Override
  public void fail(ErrorDetail error) {
    caller.fail(error);
  }
}
