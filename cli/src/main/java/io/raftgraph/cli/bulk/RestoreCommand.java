package io.raftgraph.cli.bulk;

import io.raftgraph.bulk.archive.Archive;
import io.raftgraph.bulk.archive.restore.Promotions;
import io.raftgraph.bulk.archive.restore.RestorePoint;
import io.raftgraph.bulk.archive.restore.Restorer;
import io.raftgraph.bulk.archive.restore.Standby;
import io.raftgraph.bulk.archive.store.ObjectStore;
import io.raftgraph.bulk.backup.BackupDirectory;
import io.raftgraph.bulk.backup.Manifest;
import io.raftgraph.bulk.backup.Restore;
import io.raftgraph.cli.cluster.ClusterInitializer;
import io.raftgraph.cli.common.ClientOptions;
import io.raftgraph.cli.common.CommandException;
import io.raftgraph.cli.common.OutputOptions;
import io.raftgraph.client.ClientBuilder;
import io.raftgraph.client.NodeClient;
import io.raftgraph.client.RaftGraphClient;
import io.raftgraph.protocol.v1.ClusterMap;
import io.raftgraph.protocol.v1.DescribeNodeResponse;
import io.raftgraph.protocol.v1.DescribeRestoreRequest;
import io.raftgraph.protocol.v1.DescribeRestoreResponse;
import io.raftgraph.protocol.v1.NodeInfo;
import io.raftgraph.protocol.v1.NodeServiceGrpc;
import java.io.IOException;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code raftgraph restore}. */
@Command(
    name = "restore",
    description = {
      "Load a full backup into a new, running cluster, or create a cluster from an archive.",
      "For an archive, --address must list all nodes, which must be running and empty."
    },
    footer = {
      "",
      "Examples:",
      "  raftgraph restore --dir /backups/monday --address new-1:7400",
      "  raftgraph restore --dir /archive --until 2027-01-10T08:30:00Z --address a:7400,b:7400,c:7400"
    })
public final class RestoreCommand implements Callable<Integer> {
  /** A node syncs a whole snapshot, or reads all its logs, in one call. */
  private static final Duration MIN_CALL_TIMEOUT = Duration.ofMinutes(10);

  /**
   * A promotion watches an archive for this time, unless its end is older than the next constant.
   */
  private static final Duration PRIMARY_CHECK_DURATION = Duration.ofSeconds(2);

  private static final Duration MAX_ACTIVE_LAG = Duration.ofSeconds(10);

  private static final Duration LOG_POLL_INTERVAL = Duration.ofMillis(100);
  private static final Duration SNAPSHOT_POLL_INTERVAL = Duration.ofSeconds(5);

  @Mixin StoreOptions location = new StoreOptions();
  @Mixin TimeOption until = new TimeOption();

  @Option(
      names = "--resume",
      description = "Complete an interrupted restore of the same full backup.")
  boolean isResume;

  @Option(
      names = "--follow",
      description = "Keep the nodes at the end of the archive, as a standby that serves nothing.")
  boolean isFollowing;

  @Option(
      names = "--promote",
      description = "Make a standby a cluster. Stop the archived cluster first.")
  boolean isPromotion;

  @Option(
      names = "--replicas",
      paramLabel = "N",
      description = "For an archive: replicas per shard. Default: as in the archived cluster.")
  @Nullable Integer replicaCount;

  @Option(
      names = "--report-interval",
      paramLabel = "DURATION",
      description = "With --follow: the time between two reports of the lag. Default: 10s.")
  Duration reportInterval = Duration.ofSeconds(10);

  @Mixin ClientOptions connection = new ClientOptions();
  @Mixin OutputOptions output = new OutputOptions();

  @Override
  public Integer call() throws Exception {
    if (isFollowing && (isPromotion || until.timeMs != null)) {
      throw output.createUsageError("--follow excludes --promote and --until");
    }
    if (reportInterval.toMillis() < 10) {
      throw output.createUsageError("--report-interval must be at least 10ms");
    }
    if (location.isArchive()) {
      restoreArchive();
    } else if (isFollowing || isPromotion || until.timeMs != null || replicaCount != null) {
      throw new CommandException(
          "--until, --follow, --promote and --replicas need an archive of 'raftgraph backup --follow', but %s has none"
              .formatted(location.getLocation()));
    } else {
      restoreFullBackup();
    }
    return 0;
  }

  private void restoreFullBackup() throws Exception {
    BackupDirectory directory = new BackupDirectory(location.getPath());
    Manifest manifest = directory.verifyFiles();
    try (RaftGraphClient client = connection.connectForBulk()) {
      new Restore(isResume, output.getErrorWriter()).restoreBackup(client, directory, manifest);
    }
    BackupCommand.printSummary("Restored", manifest, output);
  }

  private void restoreArchive() throws IOException, InterruptedException {
    ClientBuilder builder =
        connection
            .createBuilder()
            .setTimeout(Collections.max(List.of(connection.getTimeout(), MIN_CALL_TIMEOUT)));
    try (ObjectStore store = location.openStore();
        RepeatedSteps steps = new RepeatedSteps(output);
        NodeClient client = builder.createNodeClient()) {
      // A standby may follow a copy that is in progress.
      Archive archive = isFollowing ? Archive.open(store) : until.openArchive(store);
      RestorePoint point = until.findPoint(archive);
      int shardCount = archive.manifest().getShardCount();
      int count = Objects.requireNonNullElse(replicaCount, archive.manifest().getReplicaCount());
      List<String> addresses = connection.getAddresses();
      List<DescribeNodeResponse> descriptions =
          ClusterInitializer.describeNodes(connection.createBuilder(), addresses, 1);
      checkNodes(descriptions, point);
      List<NodeInfo> nodes = descriptions.stream().map(DescribeNodeResponse::getNode).toList();
      List<NodeInfo> members =
          isPromotion
              ? Promotions.selectNodes(nodes, fetchStandbyNodes(client, steps), shardCount, count)
              : nodes;
      ClusterInitializer.requireNodeCount(members.size(), count);
      SecureRandom random = new SecureRandom();
      Restorer restorer =
          new Restorer(
              client::callNode,
              Restorer.createMap(members, shardCount, count, random),
              node -> nodes.contains(node) ? addresses.get(nodes.indexOf(node)) : null,
              steps.getTasks(),
              random);
      if (isFollowing) {
        followArchive(new Standby(store, restorer), steps);
        return;
      }
      if (until.timeMs == null) {
        restorer.requireCurrentArchive(store);
      }
      if (isPromotion && until.timeMs == null) {
        requireStoppedPrimary(store);
        // Until it is fenced, the standby may pass any point of an archive that still grows.
        restorer.beginSessions(archive, point, Restorer.Mode.PROMOTION);
        archive = Archive.openComplete(store);
        point = RestorePoint.findLatest(archive);
        checkNodes(descriptions, point);
      }
      ClusterMap staged =
          restorer.restoreFiles(
              archive, point, isPromotion ? Restorer.Mode.PROMOTION : Restorer.Mode.RESTORE);
      ClusterMap map = ClusterInitializer.foundCluster(builder, addresses, descriptions, staged);
      ClusterInitializer.awaitCluster(connection, map, output.getErrorWriter());
      String time = Instant.ofEpochMilli(point.timeMs()).toString();
      output.printFields(
          Map.of("complete_time", time),
          () ->
              "Restored a cluster of %d nodes and %d shards, with every write that was acknowledged before %s.%s"
                  .formatted(
                      map.getNodesCount(),
                      map.getShardsCount(),
                      time,
                      isPromotion ? " Its TTLs are suspended; see 'raftgraph status'." : ""));
    }
  }

  private List<NodeInfo> fetchStandbyNodes(NodeClient client, RepeatedSteps steps) {
    List<String> addresses = connection.getAddresses();
    return steps
        .getTasks()
        .mapItems(
            addresses,
            addresses.size(),
            address ->
                client.callNode(
                    address,
                    NodeServiceGrpc.getDescribeRestoreMethod(),
                    DescribeRestoreRequest.getDefaultInstance()))
        .stream()
        .max(Comparator.comparingLong(DescribeRestoreResponse::getRunNumber))
        .orElseThrow()
        .getNodesList();
  }

  private static void requireStoppedPrimary(ObjectStore store) throws InterruptedException {
    RestorePoint earlier = RestorePoint.findLatest(Archive.open(store));
    long startTimeMs = System.currentTimeMillis();
    if (startTimeMs - earlier.timeMs() < MAX_ACTIVE_LAG.toMillis()) {
      Thread.sleep(PRIMARY_CHECK_DURATION);
      Promotions.requireStoppedPrimary(
          earlier, RestorePoint.findLatest(Archive.open(store)), startTimeMs);
    }
  }

  private static void checkNodes(List<DescribeNodeResponse> nodes, RestorePoint point) {
    nodes.forEach(node -> checkNode(node, point));
  }

  private static void checkNode(DescribeNodeResponse node, RestorePoint point) {
    if (node.getClusterId() != 0) {
      throw new CommandException(
          "node %d is already in a cluster, but an archive is restored onto empty nodes, instead of 'admin init'. To load it into a running cluster, or one with another shard count, use 'raftgraph backup extract'"
              .formatted(node.getNode().getId()));
    }
    if (node.getMaxFeatureLevel() < point.last().getFeatureLevel()) {
      throw new CommandException(
          "the archive has feature level %d, but node %d supports only %d; upgrade it"
              .formatted(
                  point.last().getFeatureLevel(),
                  node.getNode().getId(),
                  node.getMaxFeatureLevel()));
    }
  }

  private void followArchive(Standby standby, RepeatedSteps steps) throws InterruptedException {
    steps.repeatWhileBehind("sending the log", LOG_POLL_INTERVAL, standby::copyLogs);
    steps.repeatStep("sending snapshots", SNAPSHOT_POLL_INTERVAL, standby::copySnapshots);
    steps.repeatStep(
        "reporting", reportInterval, () -> steps.printLag(standby.getCompleteTimeMs()));
    steps.awaitCompletion();
  }
}
