package io.raftgraph.engine.runtime;

import io.raftgraph.engine.wire.MessageType;
import io.raftgraph.protocol.Errors;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.ErrorDetail;
import io.raftgraph.protocol.wire.WireWriter;
import java.util.function.BooleanSupplier;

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
  private boolean isQueued;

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

  /**
   * Registers this attempt as waiting in a queue, until it is answered or {@link #leaveQueue} is
   * called. Every handler that can wait for longer than a second behind other calls does this. See
   * {@link QueuedCalls}.
   *
   * @param isQueueAdvancing while this is true, the caller neither repeats the call nor tries
   *     another replica
   * @param onDropped removes the work from its queue; the attempt then needs no answer
   * @return false if the attempt was refused, and needs neither work nor another answer
   */
  public boolean tryEnterQueue(BooleanSupplier isQueueAdvancing, Runnable onDropped) {
    isQueued = loop.getCalls().getQueuedCalls().tryAddCall(this, isQueueAdvancing, onDropped);
    return isQueued;
  }

  /** Ends {@link #tryEnterQueue}. Returns false if the attempt was dropped meanwhile. */
  public boolean leaveQueue() {
    boolean wasQueued = isQueued;
    if (wasQueued) {
      isQueued = false;
      loop.getCalls().getQueuedCalls().removeCall(this);
    }
    return wasQueued;
  }

  /** Returns false before feature level 2 for another node, which then waits for 2 s at most. */
  public boolean acceptsNotices() {
    return loop.getCalls().getQueuedCalls().supportsNotices(nodeId);
  }

  QueuedCalls.Key getKey() {
    return new QueuedCalls.Key(nodeId, loopIndex, callId);
  }

  int getAttempt() {
    return attempt;
  }

  void sendQueuedNotice() {
    loop.getMessenger()
        .sendToLoop(nodeId, loopIndex, MessageType.CALL_QUEUED)
        .writeLong(callId)
        .writeVarint(attempt)
        .writeVarint(shard);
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
    leaveQueue();
    return loop.getMessenger()
        .send(nodeId, ~loopIndex, MessageType.REPLY, usesBulkLink)
        .writeLong(callId)
        .writeVarint(attempt)
        .writeByte(status);
  }
}
