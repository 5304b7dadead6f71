package io.raftgraph.cli.bulk;

import io.raftgraph.bulk.backup.Backup;
import io.raftgraph.bulk.backup.BackupDirectory;
import io.raftgraph.bulk.backup.Manifest;
import io.raftgraph.cli.common.ClientOptions;
import io.raftgraph.cli.common.OutputOptions;
import io.raftgraph.client.RaftGraphClient;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code raftgraph backup}. */
@Command(
    name = "backup",
    description = "Copy the graph of a running cluster to a directory.",
    footer = {"", "Example:", "  raftgraph backup --dir /backups/monday"})
public final class BackupCommand implements Callable<Integer> {

  /** Not declared as required, because picocli would then also demand it before a subcommand. */
  @Option(names = "--dir", paramLabel = "DIR", description = "A new or empty directory. Required.")
  @Nullable Path path;

  @Mixin ClientOptions connection = new ClientOptions();
  @Mixin OutputOptions output = new OutputOptions();

  @Override
  public Integer call() throws Exception {
    if (path == null) {
      throw output.createUsageError("Missing required option: '--dir=DIR'");
    }
    try (RaftGraphClient client = connection.connect()) {
      printSummary("Backed up", Backup.createBackup(client, BackupDirectory.create(path)), output);
    }
    return 0;
  }

  @Command(name = "verify", description = "Check every file of a backup, without a cluster.")
  void verifyBackup(
      @Option(names = "--dir", paramLabel = "DIR", required = true, description = "The backup.")
          Path backupPath,
      @Mixin OutputOptions verifyOutput)
      throws Exception {
    printSummary("Verified", new BackupDirectory(backupPath).verifyFiles(), verifyOutput);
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
