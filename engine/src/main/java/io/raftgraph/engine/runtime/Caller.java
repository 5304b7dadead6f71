package io.raftgraph.engine.runtime;

import io.raftgraph.engine.wire.MessageType;
import io.raftgraph.protocol.Errors;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.ErrorDetail;
import io.raftgraph.protocol.wire.WireWriter;

/**
 * The return address of one attempt of a {@link ShardCall}. It may be kept, and is answered once,
 * on the loop that received it.
 */
public final class Caller {
  static final int REPLIED = 0;
  static final int FAILED = 1;
  static final int REDIRECTED = 2;

  private final EngineLoop loop;
  private final int nodeId;
  private final int loopIndex;
  private final int shard;
  private final long callId;
  private final int attempt;
  private final boolean isBulk;

  Caller(
      EngineLoop loop,
      int nodeId,
      int loopIndex,
      int shard,
      long callId,
      int attempt,
      boolean isBulk) {
    this.loop = loop;
    this.nodeId = nodeId;
    this.loopIndex = loopIndex;
    this.shard = shard;
    this.callId = callId;
    this.attempt = attempt;
    this.isBulk = isBulk;
  }

  public int getNodeId() {
    return nodeId;
  }

  public int getShard() {
    return shard;
  }

  /** Starts the reply and returns the writer for its body; see {@link Messenger}. */
  public WireWriter reply() {
    return beginAnswer(REPLIED);
  }

  /** Like {@link #reply}, on the connection for file transfers. */
  public WireWriter replyOnBulkLink() {
    return beginAnswer(REPLIED, true);
  }

  public void fail(ErrorDetail error) {
    beginAnswer(FAILED).writeMessage(error);
  }

  public void fail(ErrorCode code, String message) {
    fail(Errors.createDetail(code, message));
  }

  /** Answers that this attempt had no effect and another replica should be tried. */
  public void redirect() {
    beginRedirect(false);
  }

  /**
   * Like {@link #redirect()}, but the call fails with {@code refusal} once every replica was tried.
   */
  public void redirect(ErrorDetail refusal) {
    beginRedirect(false).writeMessage(refusal);
  }

  /**
   * Answers that this attempt may still take effect, as after a step-down, and the new leader
   * should be tried.
   */
  public void redirectAmbiguous() {
    beginRedirect(true);
  }

  private WireWriter beginRedirect(boolean isAmbiguous) {
    WireWriter output = beginAnswer(REDIRECTED).writeBoolean(isAmbiguous);
    loop.getTopology().writeLeader(shard, output);
    return output;
  }

  private WireWriter beginAnswer(int status) {
    return beginAnswer(status, isBulk);
  }

  private WireWriter beginAnswer(int status, boolean usesBulkLink) {
    return loop.getMessenger()
        .send(nodeId, ~loopIndex, MessageType.REPLY, usesBulkLink)
        .writeLong(callId)
        .writeVarint(attempt)
        .writeByte(status);
  }
}
