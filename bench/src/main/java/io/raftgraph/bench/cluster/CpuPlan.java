package io.raftgraph.bench.cluster;

import io.raftgraph.client.RaftGraphClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Divides the CPUs that this process may use between the nodes and the load generator. */
public final class CpuPlan {
  private static final String ALLOWED_CPUS_FIELD = "Cpus_allowed_list:";

  private final List<Integer> allowedCpus;
  private final int nodeCount;
  private final int coresPerNode;

  private CpuPlan(List<Integer> allowedCpus, int nodeCount, int coresPerNode) {
    this.allowedCpus = allowedCpus;
    this.nodeCount = nodeCount;
    this.coresPerNode = coresPerNode;
  }

  /**
   * Gives each node up to {@code maxCoresPerNode} CPUs, and the generator the rest, which is at
   * least a quarter. Nothing is pinned if that leaves a node no CPU. Pinning requires Linux.
   */
  public static CpuPlan create(int nodeCount, int maxCoresPerNode) throws IOException {
    List<Integer> allowedCpus = maxCoresPerNode == 0 ? List.of() : readAllowedCpus();
    return new CpuPlan(
        allowedCpus, nodeCount, Math.min(maxCoresPerNode, allowedCpus.size() * 3 / 4 / nodeCount));
  }

  /** Returns 0 if the nodes are not pinned. */
  public int getCoresPerNode() {
    return coresPerNode;
  }

  public int getGeneratorCoreCount() {
    return coresPerNode == 0
        ? Runtime.getRuntime().availableProcessors()
        : allowedCpus.size() - nodeCount * coresPerNode;
  }

  public List<String> getNodeCpuLists() {
    return IntStream.range(0, coresPerNode == 0 ? 0 : nodeCount)
        .mapToObj(node -> formatCpuList(node * coresPerNode, (node + 1) * coresPerNode))
        .toList();
  }

  /** Keeps this process off the nodes' CPUs. */
  public void pinGenerator() throws IOException, InterruptedException {
    setAffinity(nodeCount * coresPerNode);
  }

  public void unpinGenerator() throws IOException, InterruptedException {
    setAffinity(0);
  }

  /**
   * Reserves half of the generator's CPUs for the I/O threads of {@code clients}, so that the
   * latencies they measure do not include waits for the other threads of this process. Has no
   * effect if nothing is pinned or the generator has one CPU.
   */
  public void isolateClients(List<RaftGraphClient> clients)
      throws IOException, InterruptedException {
    if (coresPerNode == 0 || getGeneratorCoreCount() < 2) {
      return;
    }
    int firstIndex = nodeCount * coresPerNode;
    int endIndex = firstIndex + getGeneratorCoreCount() / 2;
    setAffinity(endIndex);
    for (RaftGraphClient client : clients) {
      runTaskset("-p", formatCpuList(firstIndex, endIndex), readThreadId(client.getExecutor()));
    }
  }

  private static String readThreadId(ExecutorService thread)
      throws IOException, InterruptedException {
    try {
      return thread
          .submit(() -> Files.readSymbolicLink(Path.of("/proc/thread-self")).toFile().getName())
          .get();
    } catch (ExecutionException e) {
      throw new IOException("cannot read /proc/thread-self", e);
    }
  }

  private void setAffinity(int firstIndex) throws IOException, InterruptedException {
    if (coresPerNode > 0) {
      runTaskset(
          "-ap",
          formatCpuList(firstIndex, allowedCpus.size()),
          Long.toString(ProcessHandle.current().pid()));
    }
  }

  private static void runTaskset(String options, String cpuList, String taskId)
      throws IOException, InterruptedException {
    ProcessBuilder taskset =
        new ProcessBuilder("taskset", options, "-c", cpuList, taskId)
            .redirectOutput(ProcessBuilder.Redirect.DISCARD)
            .redirectError(ProcessBuilder.Redirect.INHERIT);
    // taskset fails if a thread exits while it iterates over them.
    for (int attempt = 0; attempt < 5; attempt++) {
      if (taskset.start().waitFor() == 0) {
        return;
      }
    }
    throw new IOException("taskset could not pin the generator to CPUs " + cpuList);
  }

  private String formatCpuList(int fromIndex, int toIndex) {
    return allowedCpus.subList(fromIndex, toIndex).stream()
        .map(String::valueOf)
        .collect(Collectors.joining(","));
  }

  private static List<Integer> readAllowedCpus() throws IOException {
    List<Integer> cpus = new ArrayList<>();
    for (String line : Files.readAllLines(Path.of("/proc/self/status"))) {
      if (line.startsWith(ALLOWED_CPUS_FIELD)) {
        for (String range : line.substring(ALLOWED_CPUS_FIELD.length()).strip().split(",")) {
          String[] bounds = range.split("-");
          IntStream.rangeClosed(
                  Integer.parseInt(bounds[0]), Integer.parseInt(bounds[bounds.length - 1]))
              .forEach(cpus::add);
        }
      }
    }
    return cpus;
  }
}
