package io.raftgraph.testing.simulation;

import java.util.ArrayDeque;
import java.util.List;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;

/** The simulated clock, its event queue, and the run's source of randomness. */
final class Scheduler {
  static final long MICROSECOND_NS = 1000;
  static final long MILLISECOND_NS = 1000 * MICROSECOND_NS;
  static final long SECOND_NS = 1000 * MILLISECOND_NS;

  private static final long START_TIME_MS = 1_700_000_000_000L;
  private static final long POLL_INTERVAL_NS = 20 * MILLISECOND_NS;

  /** Far above the events of any healthy run, so that a busy loop fails instead of hanging. */
  private static final long MAX_EVENT_COUNT = 5_000_000;

  private record Event(long timeNs, long number, Runnable action) implements Comparable<Event> {
    @Override
    public int compareTo(Event other) {
      return timeNs != other.timeNs
          ? Long.compare(timeNs, other.timeNs)
          : Long.compare(number, other.number);
    }
  }

  private record Trigger(BooleanSupplier condition, long deadlineNs, Runnable action) {}

  private final ArrayDeque<Trigger> triggers = new ArrayDeque<>();
  private final PriorityQueue<Event> events = new PriorityQueue<>();
  private final SplittableRandom random;
  private final long maxEventCount;
  private long nowNs;
  private long eventCount;
  private long traceHash;

  Scheduler(SplittableRandom random) {
    this(random, MAX_EVENT_COUNT);
  }

  Scheduler(SplittableRandom random, long maxEventCount) {
    this.maxEventCount = maxEventCount;
    this.random = random;
  }

  long getNowNs() {
    return nowNs;
  }

  /** Returns the time since the Unix epoch that a correct wall clock shows. */
  long getTrueTimeMs() {
    return START_TIME_MS + nowNs / MILLISECOND_NS;
  }

  SplittableRandom getRandom() {
    return random;
  }

  long getEventCount() {
    return eventCount;
  }

  /** Returns a hash of the times of all events so far. Two runs of one seed must agree on it. */
  long getTraceHash() {
    return traceHash;
  }

  boolean drawChance(double probability) {
    return random.nextDouble() < probability;
  }

  /** Returns an exponentially distributed, positive duration. */
  long drawDelayNs(long meanNs) {
    return 1 + (long) (random.nextExponential() * (double) meanNs);
  }

  <T> T drawElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }

  /** Schedules {@code action}. Events with equal times run in the order of these calls. */
  void schedule(long delayNs, Runnable action) {
    if (++eventCount > maxEventCount) {
      throw new AssertionError("busy loop: more than " + maxEventCount + " events");
    }
    events.add(new Event(nowNs + delayNs, eventCount, action));
  }

  void scheduleRandomly(long meanDelayNs, Runnable action) {
    schedule(drawDelayNs(meanDelayNs), action);
  }

  /**
   * Schedules {@code action} after the first event within {@code timeoutNs} that makes {@code
   * condition} true.
   */
  void scheduleWhen(BooleanSupplier condition, long timeoutNs, Runnable action) {
    triggers.add(new Trigger(condition, nowNs + timeoutNs, action));
  }

  private void checkTriggers() {
    for (int count = triggers.size(); count > 0; count--) {
      Trigger trigger = triggers.remove();
      if (nowNs > trigger.deadlineNs()) {
        continue;
      }
      if (trigger.condition().getAsBoolean()) {
        schedule(0, trigger.action());
      } else {
        triggers.add(trigger);
      }
    }
  }

  void runFor(long durationNs) {
    long endNs = nowNs + durationNs;
    while (!events.isEmpty() && events.element().timeNs() <= endNs) {
      Event event = events.remove();
      nowNs = event.timeNs();
      traceHash = 31 * traceHash + nowNs;
      event.action().run();
      checkTriggers();
    }
    nowNs = endNs;
  }

  /** Returns whether {@code condition} became true within {@code timeoutNs}. */
  boolean runUntil(BooleanSupplier condition, long timeoutNs) {
    for (long deadlineNs = nowNs + timeoutNs; nowNs < deadlineNs; runFor(POLL_INTERVAL_NS)) {
      if (condition.getAsBoolean()) {
        return true;
      }
    }
    return false;
  }
}
