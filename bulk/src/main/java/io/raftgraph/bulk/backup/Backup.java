package io.raftgraph.bulk.backup;

import io.raftgraph.bulk.ParallelTasks;
import io.raftgraph.bulk.policy.EdgeTtls;
import io.raftgraph.bulk.policy.SchemaFile;
import io.raftgraph.client.RaftGraphClient;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.IntStream;

/** Copies the graph and the policies of a running cluster to a directory. */
public final class Backup {
  private static final int PARALLEL_SHARD_COUNT = 4;

  private Backup() {}

  public static Manifest createBackup(RaftGraphClient client, BackupDirectory directory)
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
