package io.raftgraph.graph.state;

import java.io.File;
import java.util.concurrent.locks.LockSupport;

/**
 * UNSAFE, for measurement only: while the file that {@code raftgraph.experiment.overlap} names
 * exists, a leader sends a mirror when it proposes the out half. If that entry then does not
 * commit, the in half remains without it.
 */
public final class OverlapExperiment {
  private static volatile boolean isEnabled;

  static {
    String path = System.getProperty("raftgraph.experiment.overlap");
    if (path != null) {
      Thread.ofPlatform()
          .daemon()
          .start(
              () -> {
                while (true) {
                  isEnabled = new File(path).exists();
                  LockSupport.parkNanos(100_000_000);
                }
              });
    }
  }

  private OverlapExperiment() {}

  public static boolean isEnabled() {
    return isEnabled;
  }
}
