package io.raftgraph.server.peer;

/**
 * Suspects a peer whose dense traffic stops, well before an election timeout ends. A power loss or
 * a network cut closes no connection.
 *
 * <p>Silence is counted in ticks, so a pause of this node accuses no peer. The threshold is a
 * multiple of the longest recent gap, so a peer that is merely slow causes no election. Not
 * thread-safe.
 */
final class SilenceDetector {
  static final long TICK_MS = 10;

  enum Action {
    NONE,
    SEND_PROBE,
    SUSPECT,
    CLEAR_SUSPICION
  }

  private static final int MIN_SUSPICION_TICKS = 10;
  private static final int GAP_MULTIPLIER = 5;
  private static final int MAX_SUSPICION_TICKS = 80;

  /** The consecutive ticks with traffic that make it dense. */
  private static final int DENSE_TICKS = 50;

  private static final int DECAY_TICKS = 1000;

  /** A new connection's peer may have just started, and stalls while it compiles. */
  private int suspicionTicks = MAX_SUSPICION_TICKS;

  private int activeTicks;
  private int silentTicks;
  private int ticksUntilDecay = DECAY_TICKS;
  private boolean isSuspected;

  /** Returns whether the next tick can lead to an action. */
  boolean isWatching() {
    return activeTicks > 0;
  }

  Action onTick(boolean hasReceived) {
    if (--ticksUntilDecay == 0) {
      setSuspicionTicks(suspicionTicks / 2);
    }
    if (hasReceived) {
      return onTraffic();
    }
    if (activeTicks < DENSE_TICKS) {
      activeTicks = 0;
      return Action.NONE;
    }
    if (++silentTicks == suspicionTicks && !isSuspected) {
      isSuspected = true;
      return Action.SUSPECT;
    }
    return Action.SEND_PROBE;
  }

  private Action onTraffic() {
    // Traffic that keeps needing probes is no longer dense.
    activeTicks =
        silentTicks == 0
            ? Math.min(activeTicks + 1, 2 * DENSE_TICKS)
            : activeTicks - DENSE_TICKS / 5;
    if (GAP_MULTIPLIER * silentTicks > suspicionTicks / 2) {
      setSuspicionTicks(Math.max(suspicionTicks, GAP_MULTIPLIER * silentTicks));
    }
    silentTicks = 0;
    if (!isSuspected) {
      return Action.NONE;
    }
    isSuspected = false;

    return Action.CLEAR_SUSPICION;
  }

  private void setSuspicionTicks(int ticks) {
    suspicionTicks = Math.clamp(ticks, MIN_SUSPICION_TICKS, MAX_SUSPICION_TICKS);
    ticksUntilDecay = DECAY_TICKS;
  }
}
