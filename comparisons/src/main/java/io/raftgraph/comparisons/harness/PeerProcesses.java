package io.raftgraph.comparisons.harness;

import io.raftgraph.bench.cluster.CpuPlan;
import io.raftgraph.cli.cluster.Directories;
import io.raftgraph.cli.cluster.PortRange;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;

/**
 * The processes, ports and temporary directory of a peer's cluster. They end with this JVM at the
 * latest.
 */
public final class PeerProcesses implements AutoCloseable {
  private static final Duration START_TIMEOUT = Duration.ofMinutes(1);

  private final Path directory = Files.createTempDirectory("raftgraph-peer-");
  private final PortRange ports = PortRange.reserve();
  private final List<Process> processes = new ArrayList<>();

  public PeerProcesses() throws IOException {
    Runtime.getRuntime().addShutdownHook(new Thread(this::close));
  }

  public Path getDirectory() {
    return directory;
  }

  public int getPort(int index) {
    return ports.getBasePort() + index;
  }

  /** Starts {@code command} on the CPUs of {@code cpuLists}, or unpinned if that is empty. */
  public synchronized Process startProcess(List<String> cpuLists, List<String> command)
      throws IOException {
    List<String> pinned =
        new ArrayList<>(
            cpuLists.isEmpty() ? List.of() : List.of("taskset", "-c", String.join(",", cpuLists)));
    pinned.addAll(command);
    processes.add(
        new ProcessBuilder(pinned)
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.appendTo(getLogFile().toFile()))
            .start());
    return processes.getLast();
  }

  /** Starts {@code command} on the CPUs of the node {@code nodeIndex}. */
  public Process startNode(CpuPlan cpuPlan, int nodeIndex, List<String> command)
      throws IOException {
    return startProcess(
        cpuPlan.getNodeCpuLists().stream().skip(nodeIndex).limit(1).toList(), command);
  }

  /**
   * Calls {@code attempt} until it returns. After a minute, fails with the end of the peer's log.
   */
  public <T> T retryUntilReady(Callable<T> attempt) throws IOException, InterruptedException {
    long deadlineNs = System.nanoTime() + START_TIMEOUT.toNanos();
    while (true) {
      try {
        return attempt.call();
      } catch (Exception failure) {
        if (System.nanoTime() > deadlineNs) {
          throw new IOException(
              "the peer is not ready: " + failure + "\n" + readLogTail(), failure);
        }
      }
      Thread.sleep(100);
    }
  }

  /** Waits for {@code process}, and fails unless it exits with 0. */
  public void awaitSuccess(Process process) throws IOException, InterruptedException {
    if (process.waitFor() != 0) {
      throw new IOException(
          "a peer process exited with " + process.exitValue() + "\n" + readLogTail());
    }
  }

  @Override
  public synchronized void close() {
    for (Process process : processes) {
      List<ProcessHandle> descendants = process.descendants().toList();
      process.destroyForcibly().onExit().join();
      descendants.forEach(ProcessHandle::destroyForcibly);
    }
    processes.clear();
    ports.close();
    Directories.deleteTree(directory);
  }

  private String readLogTail() throws IOException {
    String log = Files.readString(getLogFile());
    return log.substring(Math.max(0, log.length() - 3000));
  }

  private Path getLogFile() {
    return directory.resolve("peer.log");
  }
}
