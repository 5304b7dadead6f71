package io.raftgraph.engine.stream;

import io.raftgraph.engine.runtime.EngineLoop;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.concurrent.TimeUnit;

/**
 * Paces the subscriptions of one loop that are starting or behind. They take turns within {@code
 * stream.catch_up.rate}, in bursts that are too short to delay requests or live subscriptions.
 */
final class CatchUpQueue {
  /** The least that a turn counts against the rate, for its messages and tokens. */
  static final int MIN_TURN_BYTES = 8 << 10;

  private static final long BURST_NS = TimeUnit.MICROSECONDS.toNanos(500);

  private record Turn(int byteCount, Runnable task) {}

  private final EngineLoop loop;
  private final double bytesPerNs;
  private final SequencedMap<Subscription, Turn> turns = new LinkedHashMap<>();

  /** The time at which the rate has covered all earlier turns. */
  private long budgetTimeNs;

  private boolean isScheduled;

  CatchUpQueue(EngineLoop loop) {
    this.loop = loop;
    this.bytesPerNs = Math.max(1, loop.getSettings().get(StreamSettings.CATCH_UP_RATE)) / 1e9;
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
      isScheduled = true;
      loop.schedule(budgetTimeNs + BURST_NS / 2 - loop.getNowNs(), this::runTurns);
    }
  }

  private void runTurns() {
    budgetTimeNs = Math.max(budgetTimeNs, loop.getNowNs() - BURST_NS);
    while (!turns.isEmpty() && budgetTimeNs < loop.getNowNs()) {
      Turn turn = turns.pollFirstEntry().getValue();
      budgetTimeNs += (long) Math.ceil(turn.byteCount() / bytesPerNs);
      turn.task().run();
    }
    isScheduled = false;
    scheduleTurns();
  }
}
