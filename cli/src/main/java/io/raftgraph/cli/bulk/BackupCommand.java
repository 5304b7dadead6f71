package io.raftgraph.cli.bulk;

import io.raftgraph.bulk.archive.Archive;
import io.raftgraph.bulk.archive.TaskRunner;
import io.raftgraph.bulk.archive.restore.RestorePoint;
import io.raftgraph.bulk.archive.store.ObjectStore;
import io.raftgraph.bulk.backup.ArchiveExtraction;
import io.raftgraph.bulk.backup.Backup;
import io.raftgraph.bulk.backup.BackupDirectory;
import io.raftgraph.bulk.backup.Manifest;
import io.raftgraph.cli.common.ClientOptions;
import io.raftgraph.cli.common.CommandException;
import io.raftgraph.cli.common.OutputOptions;
import io.raftgraph.client.RaftGraphClient;
import io.raftgraph.engine.clock.ClusterClock;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code raftgraph backup}. */
@Command(
    name = "backup",
    description =
        "Copy the graph of a running cluster to a directory or to S3, once or continuously.",
    footer = {
      "",
      "Examples:",
      "  raftgraph backup --dir /backups/monday",
      "  raftgraph backup --dir s3://backups/graph --follow"
    })
public final class BackupCommand implements Callable<Integer> {
  @Mixin StoreOptions location = new StoreOptions();
  @Mixin FollowOptions follow = new FollowOptions();
  @Mixin ClientOptions connection = new ClientOptions();
  @Mixin OutputOptions output = new OutputOptions();

  @Override
  public Integer call() throws Exception {
    if (location.isArchive() || follow.isFollowing) {
      follow.runArchiver(location, connection, output);
      return 0;
    }
    try (RaftGraphClient client = connection.connect()) {
      printSummary(
          "Backed up",
          Backup.createBackup(client, BackupDirectory.create(location.getPath())),
          output);
    }
    return 0;
  }

  @Command(
      name = "verify",
      description = "Check every file of a backup or an archive, without a cluster.")
  void verifyBackup(@Mixin StoreOptions source, @Mixin OutputOptions verifyOutput)
      throws Exception {
    if (!source.isArchive()) {
      printSummary("Verified", new BackupDirectory(source.getPath()).verifyFiles(), verifyOutput);
      return;
    }
    try (ObjectStore store = source.openStore();
        ExecutorService executor = Executors.newCachedThreadPool()) {
      Archive archive = Archive.openComplete(store);
      var _ = RestorePoint.findLatest(archive);
      archive.listChains().forEach(chain -> chain.verifyObjects(new TaskRunner(executor)));
      ArchiveReport.printChains(Archive.open(store), verifyOutput);
    }
  }

  @Command(
      name = "status",
      description = "Print the times that an archive can restore, its gaps and its lag.")
  void printStatus(
      @Mixin StoreOptions source,
      @Option(
              names = "--max-lag",
              paramLabel = "DURATION",
              description = "Exit with 1 if the latest restorable time is older.")
          @Nullable Duration maxLag,
      @Mixin OutputOptions statusOutput)
      throws IOException {
    try (ObjectStore store = source.openStore()) {
      long lagMs = ArchiveReport.printChains(Archive.open(store), statusOutput);
      var _ = Archive.openComplete(store);
      if (maxLag != null && lagMs > maxLag.toMillis()) {
        throw new CommandException(
            "the archive lags by more than --max-lag; check its 'raftgraph backup --follow'");
      }
      if (maxLag != null && -lagMs > Math.max(maxLag.toMillis(), ClusterClock.TOLERANCE_MS)) {
        throw new CommandException(
            "the archive ends in the future by more than --max-lag, so its lag is unknown; check the clocks of the nodes and of this machine");
      }
    }
  }

  @Command(
      name = "extract",
      description =
          "Write a state of an archive as a full backup, for a running cluster of any shard count.")
  void extractBackup(
      @Mixin StoreOptions source,
      @Mixin TimeOption until,
      @Option(
              names = "--output",
              paramLabel = "DIR",
              required = true,
              description = "A new or empty local directory.")
          Path outputDirectory,
      @Mixin OutputOptions extractOutput)
      throws IOException {
    try (ObjectStore store = source.openStore();
        ExecutorService executor = Executors.newCachedThreadPool()) {
      Archive archive = until.openArchive(store);
      RestorePoint point = until.findPoint(archive);
      Manifest manifest =
          ArchiveExtraction.extractBackup(
              archive, point, BackupDirectory.create(outputDirectory), new TaskRunner(executor));
      printSummary("Extracted", manifest, extractOutput);
    }
  }

  static void printSummary(String action, Manifest manifest, OutputOptions output)
      throws IOException {
    long vertexCount = manifest.shards().stream().mapToLong(Manifest.ShardFile::vertexCount).sum();
    long edgeCount = manifest.shards().stream().mapToLong(Manifest.ShardFile::edgeCount).sum();
    output.printFields(
        new TreeMap<>(
            Map.of(
                "start_time",
                manifest.startTime(),
                "vertex_count",
                vertexCount,
                "edge_count",
                edgeCount)),
        () ->
            "%s %,d vertices and %,d edges as of %s."
                .formatted(action, vertexCount, edgeCount, manifest.startTime()));
  }
}
