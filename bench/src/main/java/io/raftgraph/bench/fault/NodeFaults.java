package io.raftgraph.bench.fault;

import com.google.common.base.Splitter;
import com.google.common.util.concurrent.Futures;
import io.raftgraph.bench.cluster.SlowFault;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;

/** Injects a {@link SlowFault} from outside the node's process. */
public final class NodeFaults {
  private static final int MIN_PAUSE_MS = 20;
  private static final int MAX_PAUSE_MS = 80;

  private NodeFaults() {}

  /**
   * Applies {@code fault} to the node with {@code pid}, which is pinned to {@code cpuList}, until
   * the result is closed.
   */
  public static Closeable injectFault(
      long pid, String cpuList, Path clusterDirectory, SlowFault fault, long seed)
      throws IOException {
    return switch (fault) {
      case PAUSES -> startPauses(pid, new SplittableRandom(seed));
      case CPU -> startCpuHogs(cpuList);
      case DELAY, BANDWIDTH ->
          setNetworkFault(NetworkConditions.getFaultFile(clusterDirectory, pid), fault);
    };
  }

  /** Removes the files below {@code directory}, which no process maps, from the page cache. */
  public static void evictFiles(String directory) throws IOException, InterruptedException {
    Process process =
        new ProcessBuilder(
                "sh",
                "-c",
                "sync -f \"$0\" && find \"$0\" -type f -print0"
                    + " | xargs -0 -I FILE dd if=FILE iflag=nocache count=0 status=none",
                directory)
            .inheritIO()
            .start();
    if (process.waitFor() != 0) {
      throw new IOException("cannot evict the files of " + directory + " from the page cache");
    }
  }

  private static Closeable setNetworkFault(Path file, SlowFault fault) throws IOException {
    if (!Files.exists(file)) {
      throw new IOException("the node does not support network faults: it has not created " + file);
    }
    Files.writeString(
        file, fault == SlowFault.DELAY ? NetworkConditions.DELAY : NetworkConditions.BANDWIDTH);
    return () -> Files.writeString(file, "");
  }

  private static Closeable startCpuHogs(String cpuList) throws IOException {
    List<Process> hogs = new ArrayList<>();
    for (String cpu : Splitter.on(',').split(cpuList)) {
      // The loop also ends if this process dies.
      hogs.add(
          new ProcessBuilder("taskset", "-c", cpu, "sh", "-c", "while kill -0 $PPID; do :; done")
              .start());
    }
    return () -> {
      boolean wereRunning = hogs.stream().allMatch(Process::isAlive);
      hogs.forEach(Process::destroyForcibly);
      if (!wereRunning) {
        throw new IOException("a CPU hog on the CPUs " + cpuList + " exited early");
      }
    };
  }

  private static Closeable startPauses(long pid, SplittableRandom random) throws IOException {
    // One shell sends all signals, because starting a process for each would distort the pauses.
    Process shell =
        new ProcessBuilder(
                "sh",
                "-c",
                "while read line; do kill -STOP $0 || exit; read line; kill -CONT $0; done",
                Long.toString(pid))
            .start();
    AtomicBoolean isActive = new AtomicBoolean(true);
    FutureTask<Boolean> task =
        new FutureTask<>(
            () -> {
              try (OutputStream toggles = shell.getOutputStream()) {
                while (isActive.get()) {
                  toggles.write('\n');
                  toggles.flush();
                  Thread.sleep(random.nextInt(MIN_PAUSE_MS, MAX_PAUSE_MS + 1));
                }
              }
              return shell.waitFor() == 0;
            });
    Thread.ofPlatform().name("node-pauses").daemon().start(task);
    return () -> {
      isActive.set(false);
      if (!Futures.getChecked(task, IOException.class)) {
        throw new IOException("cannot pause and resume the process " + pid);
      }
    };
  }
}
