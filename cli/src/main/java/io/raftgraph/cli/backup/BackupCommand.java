package io.raftgraph.cli.backup;

import io.raftgraph.cli.common.ClientOptions;
import io.raftgraph.cli.common.EdgeTtls;
import io.raftgraph.cli.common.OutputOptions;
import io.raftgraph.cli.common.ParallelTasks;
import io.raftgraph.cli.schema.SchemaFile;
import io.raftgraph.client.RaftGraphClient;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.IntStream;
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
  private static final int PARALLEL_SHARD_COUNT = 4;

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
      createBackup(client, BackupDirectory.create(path)).printSummary("Backed up", output);
    }
    return 0;
  }

  @Command(name = "verify", description = "Check every file of a backup, without a cluster.")
  void verifyBackup(
      @Option(names = "--dir", paramLabel = "DIR", required = true, description = "The backup.")
          Path backupPath,
      @Mixin OutputOptions verifyOutput)
      throws Exception {
    new BackupDirectory(backupPath).verifyFiles().printSummary("Verified", verifyOutput);
  }

  private static Manifest createBackup(RaftGraphClient client, BackupDirectory directory)
      throws Exception {
    String startTime = Instant.now().truncatedTo(ChronoUnit.SECONDS).toString();
    Map<String, Long> ttlMsByLabel = EdgeTtls.readTtlMsByLabel(client);
    Map<Integer, Manifest.ShardFile> filesByShard = new ConcurrentSkipListMap<>();
    ParallelTasks.runForEach(
        IntStream.range(0, client.getTopology().getShardCount()).boxed().toList(),
        PARALLEL_SHARD_COUNT,
        shard -> filesByShard.put(shard, ShardBackup.copyShard(client, shard, directory)));
    long historyId = client.getTopology().routing().getClusterMap().getHistoryId();
    Manifest manifest =
        new Manifest(
            Manifest.FORMAT_VERSION,
            startTime,
            historyId,
            ttlMsByLabel,
            SchemaFile.toJson(client.getSchema().getSchema()),
            List.copyOf(filesByShard.values()));
    directory.writeManifest(manifest);
    return manifest;
  }
}
