package io.raftgraph.server.audit;

import io.raftgraph.engine.runtime.RequestContext;
import io.raftgraph.protocol.v1.ErrorDetail;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;

/** Delays the answer of a call until its outcome is recorded, or has failed to be. */
final class AuditedCall implements RequestContext {
  private final RequestContext call;
  private final BiConsumer<String, Runnable> outcomeRecorder;
  private final AtomicBoolean isCompleted = new AtomicBoolean();

  /** {@code outcomeRecorder} takes the outcome, and the task that answers afterwards. */
  AuditedCall(RequestContext call, BiConsumer<String, Runnable> outcomeRecorder) {
    this.call = call;
    this.outcomeRecorder = outcomeRecorder;
  }

  @Override
  public String getPrincipal() {
    return call.getPrincipal();
  }

  @Override
  public boolean isCancelled() {
    return call.isCancelled();
  }

  @Override
  public boolean mayBeCancelled() {
    return call.mayBeCancelled();
  }

  @Override
  public long getDeadlineTimeMs() {
    return call.getDeadlineTimeMs();
  }

  @Override
  public void respond(byte[] encodedResponse, int offset, int length) {
    byte[] copy = Arrays.copyOfRange(encodedResponse, offset, offset + length);
    completeCall(AuditLog.OK, () -> call.respond(copy, 0, length));
  }

  @Override
  public void fail(ErrorDetail error) {
    completeCall(error.getCode().name(), () -> call.fail(error));
  }

  private void completeCall(String outcome, Runnable answer) {
    if (!isCompleted.getAndSet(true)) {
      outcomeRecorder.accept(outcome, answer);
    }
  }
}
