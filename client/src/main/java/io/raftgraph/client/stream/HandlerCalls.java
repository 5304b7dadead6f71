package io.raftgraph.client.stream;

import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;

/** The unfinished handler calls of one consumer. */
final class HandlerCalls {
  record Call(long startNs, CompletableFuture<?> returned) {}

  private final Queue<Call> runningCalls = new ConcurrentLinkedQueue<>();

  // Confined to the I/O thread.
  private int submittedCount;
  private long progressTimeNs;

  /** Runs on the I/O thread before a call is submitted to the handler executor. */
  void recordSubmission() {
    if (submittedCount++ == 0) {
      progressTimeNs = System.nanoTime();
    }
  }

  /** Runs on the I/O thread after a submitted call has returned. */
  void recordCompletion() {
    submittedCount--;
    progressTimeNs = System.nanoTime();
  }

  /** Runs on the handler's thread. */
  Call beginCall() {
    Call call = new Call(System.nanoTime(), new CompletableFuture<>());
    runningCalls.add(call);
    return call;
  }

  void endCall(Call call) {
    call.returned().complete(null);
    runningCalls.removeIf(running -> running.returned().isDone());
  }

  /** Returns a future that completes when the calls that are running now have returned. */
  CompletableFuture<?> awaitRunningCalls() {
    return CompletableFuture.allOf(
        runningCalls.stream().map(Call::returned).toArray(CompletableFuture<?>[]::new));
  }

  /**
   * Returns the age of the oldest running call, or for how long the executor has completed none of
   * the submitted ones. Waiting for calls of other shards does not count.
   */
  long getHandlerTimeNs() {
    long nowNs = System.nanoTime();
    Call oldest = runningCalls.peek();
    return Math.max(
        oldest == null ? 0 : nowNs - oldest.startNs(),
        submittedCount == 0 ? 0 : nowNs - progressTimeNs);
  }
}
