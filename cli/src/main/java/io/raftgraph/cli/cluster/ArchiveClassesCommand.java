package io.raftgraph.cli.cluster;

import io.raftgraph.cli.common.CommandException;
import io.raftgraph.client.Elements;
import io.raftgraph.client.Mutations;
import io.raftgraph.client.RaftGraphClient;
import io.raftgraph.engine.shard.ShardSettings;
import io.raftgraph.protocol.v1.Mutation;
import io.raftgraph.protocol.v1.Step;
import io.raftgraph.protocol.v1.TraverseRequest;
import io.raftgraph.protocol.v1.VertexId;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** {@code raftgraph admin archive-classes}. See journal/restart.md. */
@Command(
    name = "archive-classes",
    description =
        "Shorten the start of this installation's nodes. Runs a temporary cluster on loopback, and saves the classes that it loads in the lib directory.")
public final class ArchiveClassesCommand implements Callable<Integer> {
  /** The path of the archive, which {@code bin/raftgraph} sets. */
  private static final String PATH_PROPERTY = "raftgraph.class.archive";

  private static final Duration LEADERSHIP_TIMEOUT = Duration.ofSeconds(10);

  @Spec CommandSpec command = CommandSpec.create();

  /** Returns the archive of this installation, if one was created. */
  static Optional<Path> findArchive() {
    return findPath().filter(Files::exists);
  }

  @Override
  public Integer call() throws IOException {
    Path archive =
        findPath()
            .orElseThrow(() -> new CommandException("run this command through bin/raftgraph"));
    if (!Files.isWritable(archive.resolveSibling("."))) {
      throw new CommandException(
          "cannot write " + archive + "; run this command as the owner of that directory");
    }
    // A JVM that uses an archive cannot write one. Running nodes keep the deleted file.
    Files.deleteIfExists(archive);
    Path temporaryArchive = Path.of(archive + "." + ProcessHandle.current().pid());
    Path directory = Files.createTempDirectory("raftgraph-");
    try (PortRange ports = PortRange.reserve()) {
      runCluster(
          directory,
          new ClusterOptions()
              .setShardCount(2)
              // A few writes then cause a checkpoint and a repair.
              .putSetting(ShardSettings.CHECKPOINT_LOG_SIZE.key(), "32KiB")
              .putSetting(ShardSettings.TAIL_SIZE.key(), "1KiB")
              .putSetting(ShardSettings.MAX_REPLAY_ENTRIES.key(), "1")
              .setBasePort(ports.getBasePort())
              .addJvmOptions(List.of("-XX:ArchiveClassesAtExit=" + temporaryArchive)));
      Files.move(temporaryArchive, archive, StandardCopyOption.ATOMIC_MOVE);
    } finally {
      Files.deleteIfExists(temporaryArchive);
      Directories.deleteTree(directory);
    }
    command.commandLine().getOut().println("Wrote " + archive);
    return 0;
  }

  private static Optional<Path> findPath() {
    return Optional.ofNullable(System.getProperty(PATH_PROPERTY)).map(Path::of);
  }

  private static void runCluster(Path directory, ClusterOptions options) {
    LocalCluster cluster = LocalCluster.create(directory, options);
    try {
      try (RaftGraphClient client = cluster.createClientBuilder().connect()) {
        client.write(
            IntStream.range(0, 1000)
                .mapToObj(ArchiveClassesCommand::createEdge)
                .toArray(Mutation[]::new));
        sendRequests(client);
        cluster.killNodes(List.of(1));
        sendRequests(client);
        cluster.startNodes(List.of(1));
        Polling.waitUntil(
            LEADERSHIP_TIMEOUT,
            () ->
                client.getStatus().getShardsList().stream()
                    .anyMatch(shard -> shard.getLeader() == 1));
      }
      // A new client knows the new leader.
      try (RaftGraphClient client = cluster.createClientBuilder().connect()) {
        sendRequests(client);
      }
      // Only a node that is stopped writes the archive.
      cluster.killNodes(List.of(2, 3));
      cluster.stopNodes(List.of(1));
    } finally {
      cluster.destroy();
    }
  }

  private static void sendRequests(RaftGraphClient client) {
    for (int number = 0; number < 20; number++) {
      client.write(createEdge(number));
      client.traverse(
          TraverseRequest.newBuilder()
              .addStart(createAccountId(number))
              .addSteps(Step.newBuilder().addLabels("transfer").setLimit(1))
              .build());
    }
  }

  private static Mutation createEdge(int number) {
    return Mutations.putEdge(
        createAccountId(number),
        "transfer",
        createAccountId(number + 1),
        UUID.randomUUID().toString(),
        Map.of("amount", number));
  }

  private static VertexId createAccountId(int number) {
    return Elements.createVertexId("account", Integer.toString(number));
  }
}
