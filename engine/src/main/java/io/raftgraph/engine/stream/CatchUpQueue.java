package io.raftgraph.engine.stream;

import io.raftgraph.engine.runtime.EngineLoop;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.concurrent.TimeUnit;

/**
 * Paces the subscriptions of one loop that are starting or behind. They take turns, in bursts that
 * are too short to delay requests or live subscriptions.
 *
 * <p>The rate starts low, so that a reconnect storm takes little of the loop. It rises to {@code
 * stream.catch_up.rate} while turns are waiting, so that a large backlog still ends.
 */
final class CatchUpQueue {
  /** The least that a turn counts against the rate, for its messages and tokens. */
  static final int MIN_TURN_BYTES = 8 << 10;

  private static final long BURST_NS = TimeUnit.MICROSECONDS.toNanos(500);
  private static final long MIN_BACKLOG_AGE_NS = TimeUnit.SECONDS.toNanos(2);
  private static final long MAX_BACKLOG_AGE_NS = TimeUnit.SECONDS.toNanos(16);

  private record Turn(int byteCount, Runnable task) {}

  private final EngineLoop loop;
  private final double maxBytesPerNs;
  private final SequencedMap<Subscription, Turn> turns = new LinkedHashMap<>();

  /** Grows while turns are waiting, and shrinks otherwise. The rate is proportional to it. */
  private long backlogAgeNs = MIN_BACKLOG_AGE_NS;

  private long updateTimeNs;

  /** The time at which the rate has covered all earlier turns. */
  private long budgetTimeNs;

  private boolean isScheduled;

  CatchUpQueue(EngineLoop loop) {
    this.loop = loop;
    this.maxBytesPerNs = Math.max(1, loop.getSettings().get(StreamSettings.CATCH_UP_RATE)) / 1e9;
  }

  /**
   * Queues the only pending {@code task} of {@code subscription}, which sends about {@code
   * byteCount} bytes.
   */
  void addTurn(Subscription subscription, int byteCount, Runnable task) {
    turns.put(subscription, new Turn(Math.max(MIN_TURN_BYTES, byteCount), task));
    scheduleTurns();
  }

  void removeTurn(Subscription subscription) {
    turns.remove(subscription);
  }

  private void scheduleTurns() {
    if (!isScheduled && !turns.isEmpty()) {
      updateBacklogAge();
      isScheduled = true;
      loop.schedule(budgetTimeNs + BURST_NS / 2 - loop.getNowNs(), this::runTurns);
    }
  }

  private void runTurns() {
    updateBacklogAge();
    double bytesPerNs = maxBytesPerNs * backlogAgeNs / MAX_BACKLOG_AGE_NS;
    budgetTimeNs = Math.max(budgetTimeNs, loop.getNowNs() - BURST_NS);
    while (!turns.isEmpty() && budgetTimeNs < loop.getNowNs()) {
      Turn turn = turns.pollFirstEntry().getValue();
      budgetTimeNs += (long) Math.ceil(turn.byteCount() / bytesPerNs);
      turn.task().run();
    }
    isScheduled = false;
    scheduleTurns();
  }

  private void updateBacklogAge() {
    long elapsedNs = loop.getNowNs() - updateTimeNs;
    updateTimeNs = loop.getNowNs();
    backlogAgeNs =
        Math.clamp(
            backlogAgeNs + (isScheduled ? elapsedNs : -elapsedNs / 4),
            MIN_BACKLOG_AGE_NS,
            MAX_BACKLOG_AGE_NS);
  }
}
