package io.raftgraph.bench.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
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

  private void setAffinity(int firstIndex) throws IOException, InterruptedException {
    if (coresPerNode == 0) {
      return;
    }
    String cpuList = formatCpuList(firstIndex, allowedCpus.size());
    ProcessBuilder taskset =
        new ProcessBuilder(
                "taskset", "-a", "-p", "-c", cpuList, Long.toString(ProcessHandle.current().pid()))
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
