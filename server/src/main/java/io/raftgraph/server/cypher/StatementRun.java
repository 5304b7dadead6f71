package io.raftgraph.server.cypher;

import io.raftgraph.cypher.budget.Budget;
import io.raftgraph.cypher.budget.Limits;
import io.raftgraph.cypher.error.CypherException;
import io.raftgraph.cypher.error.ErrorKind;
import io.raftgraph.cypher.session.ResultConsumer;
import io.raftgraph.engine.Engine;
import io.raftgraph.engine.activity.TrackedStatement;
import io.raftgraph.engine.admission.RequestPriority;
import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.runtime.SharedRound;
import io.raftgraph.protocol.RequestRanks;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.server.loop.ThreadScheduling;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * One statement or commit while it runs: its budget, its priority, and every wait of its thread.
 * Confined to that thread, except for {@link #cancel}.
 */
final class StatementRun {
  /**
   * A statement with more steps is long. Counting work instead of time keeps a busy or cold node
   * from demoting risk checks, which take a few thousand.
   */
  private static final long MAX_SHORT_STEPS = 100_000;

  /** A statement is also long after this time, because a step on a large list counts as one. */
  private static final long MAX_SHORT_TIME_NS = TimeUnit.MILLISECONDS.toNanos(250);

  /** Listing costs two tasks on a loop, so younger statements show only as their native reads. */
  private static final long LISTING_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(20);

  /** A commit holds each write in the buffer, as a message, and encoded. */
  private static final int COPIES_PER_WRITE = 3;

  private final NodeCypherService service;
  private final Engine engine;
  private final EngineLoop loop;
  private final String principal;
  private final String text;
  private final StatementMemory.Reservation memory;
  private final LongSupplier bufferedBytes;
  private final Runnable accessCheck;
  private final StatementScheduler.Turn turn;
  private final long startNs = System.nanoTime();
  private final Budget budget;

  /** Null once the run has ended. Guarded by this. */
  private @Nullable Thread thread = Thread.currentThread();

  private @Nullable TrackedStatement listing;
  private @Nullable SharedRound sharedRound;
  private boolean isMarkedLong;
  private long peakBytes;
  private long planBytes;

  /** The time spent waiting for the client, which the budget's clock leaves out. */
  private long pausedNs;

  /**
   * {@code bufferedBytes} gives the size of the transaction's writes. {@code accessCheck} throws
   * once the caller's token is revoked.
   */
  StatementRun(
      NodeCypherService service,
      EngineLoop loop,
      String principal,
      String text,
      Limits limits,
      StatementMemory.Reservation memory,
      LongSupplier bufferedBytes,
      Runnable accessCheck) {
    this.accessCheck = accessCheck;
    this.service = service;
    this.engine = service.requireEngine();
    this.loop = loop;
    this.principal = principal;
    this.text = text;
    this.memory = memory;
    this.bufferedBytes = bufferedBytes;
    turn = service.getScheduler().createTurn(engine);
    budget =
        new Budget(
            limits, () -> System.nanoTime() - pausedNs, this::onTimeSliceEnd, this::reserveMemory);
    ThreadScheduling.prepareCarrier();
    reserveMemory(1);
  }

  Budget getBudget() {
    return budget;
  }

  /** Charges the statement's plan to the node, because the cache may evict it meanwhile. */
  void reservePlan(long bytes) {
    planBytes = bytes;
    reserveMemory(peakBytes);
  }

  /** Returns an empty reservation, for memory that an event loop allocates for the statement. */
  StatementMemory.Reservation createReservation() {
    return service.createReservation();
  }

  /** Makes the statement long from its start. */
  void markUnanchored() {
    isMarkedLong = true;
  }

  /**
   * Lets the statement's index reads share one quorum round. Only for a statement that does not
   * write: one that does may rely on reading edges after the version that it expects.
   */
  void enableSharedRound() {
    sharedRound = new SharedRound();
  }

  @Nullable SharedRound getSharedRound() {
    return sharedRound;
  }

  RequestPriority getPriority() {
    return isLong() ? RequestPriority.BULK : RequestPriority.LIVE;
  }

  /** All requests of a statement share a rank, so that an overloaded node serves all or none. */
  int getRank() {
    return RequestRanks.computeRank(startNs);
  }

  synchronized void cancel() {
    budget.cancel();
    if (thread != null) {
      thread.interrupt();
    }
  }

  /** Returns the result of {@code future}, or cancels it when the statement must end. */
  <T> T awaitResult(Future<T> future) {
    try {
      turn.end();
      T result = future.get(budget.getRemainingTime().toNanos(), TimeUnit.NANOSECONDS);
      resumeComputation();
      return result;
    } catch (InterruptedException | TimeoutException e) {
      future.cancel(false);
      throw createAbortError();
    } catch (ExecutionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : new IllegalStateException(e);
    }
  }

  boolean isNodeExiting() {
    return service.isExiting();
  }

  /** Must precede a wait that nothing interrupts. */
  void releaseTurn() {
    turn.release();
  }

  void awaitDemand(ResultConsumer consumer) {
    turn.release();
    long pauseStartNs = System.nanoTime();
    updateListing();
    service.countRunning(-1);
    try {
      consumer.awaitDemand();
      pausedNs += System.nanoTime() - pauseStartNs;
      resumeComputation();
    } catch (InterruptedException e) {
      throw createAbortError();
    } finally {
      service.countRunning(1);
    }
    // A stopping node has not waited for this statement, so it might exit during the commit.
    service.checkNotStopping();
  }

  /** Must be called exactly once. {@code errorKind} is null after a success. */
  void finish(@Nullable ErrorKind errorKind) {
    synchronized (this) {
      thread = null;
    }
    Thread.interrupted();
    turn.release();
    if (listing != null) {
      listing.finish(budget.getEdgesExamined(), toErrorCode(errorKind));
    }
  }

  private static @Nullable ErrorCode toErrorCode(@Nullable ErrorKind kind) {
    return kind == null ? null : CypherErrors.toNativeCode(kind);
  }

  private boolean isLong() {
    return isMarkedLong || budget.getStepCount() > MAX_SHORT_STEPS;
  }

  private void onTimeSliceEnd() {
    accessCheck.run();
    reserveMemory(peakBytes);
    long ageNs = System.nanoTime() - startNs;
    isMarkedLong |= ageNs - pausedNs > MAX_SHORT_TIME_NS;
    if (ageNs > LISTING_DELAY_NS) {
      updateListing();
    }
    if (isLong()) {
      service.checkNotStopping();
      try {
        turn.end();
        resumeComputation();
      } catch (InterruptedException e) {
        throw createAbortError();
      }
    }
  }

  private void resumeComputation() throws InterruptedException {
    if (isLong()) {
      turn.begin(budget.getRemainingTime().toNanos());
      ThreadScheduling.prepareCarrier();
    }
  }

  private long reserveMemory(long statementBytes) {
    peakBytes = Math.max(peakBytes, statementBytes);
    long otherBytes = planBytes + COPIES_PER_WRITE * bufferedBytes.getAsLong();
    return memory.resize(peakBytes + otherBytes) - otherBytes;
  }

  private void updateListing() {
    if (listing == null) {
      listing =
          engine
              .getActivity()
              .trackStatement(loop, principal, text, System.nanoTime() - startNs, this::cancel);
    }
    listing.setExaminedEdges(budget.getEdgesExamined());
  }

  private CypherException createAbortError() {
    return budget.getRemainingTime().isPositive()
        ? Budget.createCancellationError()
        : budget.createTimeoutError();
  }
}
