package io.raftgraph.cli.backup;

import com.fasterxml.jackson.databind.JsonNode;
import io.raftgraph.cli.common.OutputOptions;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Describes a complete backup.
 *
 * @param startTime the backup has every write that was acknowledged before this ISO 8601 instant
 * @param historyId of the source cluster
 * @param schema as of the end of the backup; absent in format version 1
 */
record Manifest(
    int formatVersion,
    String startTime,
    long historyId,
    Map<String, Long> ttlMsByLabel,
    @Nullable JsonNode schema,
    List<ShardFile> shards) {
  static final int FORMAT_VERSION = 2;

  /** Describes the rows of one source shard. */
  record ShardFile(int shard, long vertexCount, long edgeCount, String sha256) {}

  void printSummary(String action, OutputOptions output) throws IOException {
    long vertexCount = shards.stream().mapToLong(ShardFile::vertexCount).sum();
    long edgeCount = shards.stream().mapToLong(ShardFile::edgeCount).sum();
    output.printFields(
        new TreeMap<>(
            Map.of("start_time", startTime, "vertex_count", vertexCount, "edge_count", edgeCount)),
        () ->
            "%s %,d vertices and %,d edges as of %s."
                .formatted(action, vertexCount, edgeCount, startTime));
  }
}
