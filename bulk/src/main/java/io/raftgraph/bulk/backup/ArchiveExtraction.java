package io.raftgraph.bulk.backup;

import io.raftgraph.bulk.archive.Archive;
import io.raftgraph.bulk.archive.TaskRunner;
import io.raftgraph.bulk.archive.restore.AreaCaller;
import io.raftgraph.bulk.archive.restore.RestorePoint;
import io.raftgraph.bulk.archive.restore.Restorer;
import io.raftgraph.bulk.policy.SchemaFile;
import io.raftgraph.engine.Engine;
import io.raftgraph.engine.archive.RestoreArea;
import io.raftgraph.engine.lifecycle.EdgeExpiry;
import io.raftgraph.engine.runtime.Settings;
import io.raftgraph.engine.stream.fetch.SnapshotRows;
import io.raftgraph.engine.wire.SystemKeys;
import io.raftgraph.graph.schema.SchemaState;
import io.raftgraph.graph.state.ShardState;
import io.raftgraph.graph.state.SystemValue;
import io.raftgraph.graph.store.EdgeDirection;
import io.raftgraph.graph.store.RowCursor;
import io.raftgraph.protocol.v1.ClusterMap;
import io.raftgraph.protocol.v1.EdgeTtl;
import io.raftgraph.protocol.v1.NodeInfo;
import io.raftgraph.protocol.v1.Schema;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;
import io.raftgraph.storage.file.FileSystem;
import io.raftgraph.storage.file.LocalFileSystem;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Writes a state of an archive as a full backup, which a cluster of any shard count can restore.
 */
public final class ArchiveExtraction {
  private static final String WORK_DIRECTORY = "staged";
  private static final int MAX_CONCURRENT_SHARDS = 4;

  private ArchiveExtraction() {}

  /** Temporarily stages one replica of each shard in {@code directory}. */
  public static Manifest extractBackup(
      Archive archive, RestorePoint point, BackupDirectory directory, TaskRunner tasks)
      throws IOException {
    int shardCount = archive.manifest().getShardCount();
    RandomGenerator random = new SplittableRandom();
    ClusterMap map =
        Restorer.createMap(List.of(NodeInfo.newBuilder().setId(1).build()), shardCount, 1, random);
    FileSystem files = new LocalFileSystem(directory.path().resolve(WORK_DIRECTORY));
    Manifest manifest;
    try (RestoreArea area =
        new RestoreArea(files, new Settings(Map.of(), Engine.SETTINGS), tasks.executor())) {
      new Restorer(new AreaCaller(_ -> area), map, _ -> directory.path().toString(), tasks, random)
          .stageFiles(archive, point, Restorer.Mode.RESTORE);
      List<Manifest.ShardFile> shardFiles =
          tasks.mapItems(
              IntStream.range(0, shardCount).boxed().toList(),
              MAX_CONCURRENT_SHARDS,
              shard -> {
                try (ShardState state = area.loadState(shard, shardCount)) {
                  return writeRows(state, directory);
                } catch (IOException e) {
                  throw new UncheckedIOException(e);
                }
              });
      try (ShardState metadata = area.loadState(shardCount, shardCount)) {
        manifest =
            new Manifest(
                Manifest.FORMAT_VERSION,
                Instant.ofEpochMilli(point.timeMs()).toString(),
                archive.manifest().getClusterId(),
                EdgeExpiry.decodeTtls(metadata.listSystemValues(SystemKeys.EDGE_TTL_PREFIX))
                    .stream()
                    .collect(Collectors.toMap(EdgeTtl::getLabel, EdgeTtl::getTtlMs)),
                SchemaFile.toJson(readSchema(metadata)),
                shardFiles);
      }
    } finally {
      new LocalFileSystem(directory.path()).deleteRecursively(WORK_DIRECTORY);
    }
    directory.writeManifest(manifest);
    return manifest;
  }

  private static Schema readSchema(ShardState metadata) {
    SystemValue value = metadata.getSystemValue(SystemKeys.SCHEMA_STATE);
    return value == null
        ? Schema.getDefaultInstance()
        : SchemaState.decode(new WireReader(value.bytes())).accepted().getMessage();
  }

  private static Manifest.ShardFile writeRows(ShardState state, BackupDirectory directory)
      throws IOException {
    long vertexCount = 0;
    long edgeCount = 0;
    try (OutputStream file = directory.createShardFile(state.getShard())) {
      WireWriter output = new WireWriter();
      for (RowCursor row = new RowCursor(state.getGraph(), new byte[0]); row.next(); ) {
        if (row.isVertex() || row.direction() == EdgeDirection.OUT) {
          vertexCount += row.isVertex() ? 1 : 0;
          edgeCount += row.isVertex() ? 0 : 1;
          SnapshotRows.writeFields(row, output.clear());
          file.write(new WireWriter().writeVarint(output.size()).toByteArray());
          file.write(output.array(), 0, output.size());
        }
      }
    }
    return new Manifest.ShardFile(
        state.getShard(), vertexCount, edgeCount, directory.sealShardFile(state.getShard()));
  }
}
