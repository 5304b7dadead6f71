package io.raftgraph.cli.cluster;

import io.raftgraph.cli.common.CommandException;
import io.raftgraph.server.config.NodeDirectories;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;

/**
 * The operating system process of a {@link LocalNode}. It may have been started by another program.
 */
final class NodeProcess {
  private static final Duration EXIT_TIMEOUT = Duration.ofSeconds(30);
  private static final int REPORTED_LOG_LINES = 15;

  private final LocalNode node;
  private final Path directory;

  NodeProcess(Path clusterDirectory, LocalNode node) {
    this.node = node;
    this.directory = getNodeDirectory(clusterDirectory, node.id());
  }

  static Path getNodeDirectory(Path clusterDirectory, int nodeId) {
    return clusterDirectory.resolve("node-" + nodeId);
  }

  Path getConfigFile() {
    return directory.resolve("raftgraph.yaml");
  }

  Path getLogFile() {
    return directory.resolve("server.log");
  }

  /** Starts the node on this JVM's runtime, and returns its pid. */
  long start(ClusterFile cluster, NodeProgram program) throws IOException {
    List<String> command = new ArrayList<>();
    if (cluster.detached() && Files.isExecutable(Path.of("/usr/bin/setsid"))) {
      command.add("/usr/bin/setsid");
    }
    if (!node.cpuList().isEmpty()) {
      Collections.addAll(command, "taskset", "-c", node.cpuList());
    }
    command.addAll(program.createJavaCommand());
    command.addAll(cluster.jvmOptions());
    Collections.addAll(
        command, "io.raftgraph.cli.Main", "server", "--config", getConfigFile().toString());
    ProcessBuilder builder =
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.appendTo(getLogFile().toFile()));
    // Not an argument, because ProcessHandle reports only the first page of a command line.
    builder.environment().put("CLASSPATH", program.getClassPath());
    Process process = builder.start();
    process.getOutputStream().close();
    // The command line is briefly empty at each exec on the way to the JVM.
    Polling.waitUntil(
        EXIT_TIMEOUT,
        () ->
            !process.isAlive()
                || (process.info().command().orElse("").endsWith("java")
                    && process.info().arguments().isPresent()));
    return process.pid();
  }

  /**
   * Returns the running process. Its arguments are checked, because the pid may have been reused.
   */
  Optional<ProcessHandle> findHandle() {
    return ProcessHandle.of(node.pid())
        .filter(
            handle ->
                List.of(handle.info().arguments().orElse(new String[0]))
                    .contains(getConfigFile().toString()));
  }

  /**
   * Waits until the process has ended and the kernel has closed its files. Returns whether it has.
   */
  boolean awaitExit() {
    return Polling.waitUntil(
        EXIT_TIMEOUT,
        () -> findHandle().isEmpty() && !NodeDirectories.isLocked(Path.of(node.dataDirectory())));
  }

  /** Throws with the end of the node's log if the process has ended. */
  void requireRunning() {
    if (findHandle().isPresent()) {
      return;
    }
    try {
      List<String> lines = Files.readAllLines(getLogFile());
      throw new CommandException(
          "node %d has stopped. The end of %s:%n%s"
              .formatted(
                  node.id(),
                  getLogFile(),
                  String.join(
                      "\n",
                      lines.subList(
                          Math.max(0, lines.size() - REPORTED_LOG_LINES), lines.size()))));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
