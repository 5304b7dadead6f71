package io.raftgraph.server.loop;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/**
 * Bounds how long another thread keeps the CPU of a bound loop. Owned by that loop.
 *
 * <p>Linux ends a time slice only when it next runs the scheduler on that CPU: at a wake-up, or at
 * its tick, which is commonly 4 ms. A loop that was preempted cannot wake, so it waits that long
 * for a collector, compiler or background thread, whatever their nice value. The timer's thread
 * does nothing but wake on the loop's CPU. That needs no privilege, and changes no thread's share
 * of the CPU. See journal/preemption-timer.md.
 */
final class PreemptionTimer implements AutoCloseable {
  private static final long INTERVAL_NS = TimeUnit.MICROSECONDS.toNanos(500);

  /** The shortest that Linux allows, so that a wake-up preempts threads with longer ones. */
  private static final long TIME_SLICE_US = 100;

  private final Thread thread;
  private volatile boolean isEnabled;

  PreemptionTimer(String threadName) {
    thread = Thread.ofPlatform().name(threadName).daemon().unstarted(this::wakeRepeatedly);
  }

  /** Starts the timer's thread, which inherits the CPU of the calling one. */
  void start() {
    thread.start();
  }

  /** A disabled timer never wakes. Has no effect before {@link #start}. */
  void setEnabled(boolean enabled) {
    if (isEnabled != enabled) {
      isEnabled = enabled;
      LockSupport.unpark(thread);
    }
  }

  @Override
  public void close() {
    thread.interrupt();
  }

  private void wakeRepeatedly() {
    ThreadScheduling.setTimeSlice(TIME_SLICE_US);
    while (!Thread.interrupted()) {
      if (isEnabled) {
        LockSupport.parkNanos(INTERVAL_NS);
      } else {
        LockSupport.park();
      }
    }
  }
}
