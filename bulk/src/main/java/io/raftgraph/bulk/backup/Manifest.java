package io.raftgraph.bulk.backup;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Describes a complete backup.
 *
 * @param startTime the backup has every write that was acknowledged before this ISO 8601 instant
 * @param historyId of the source cluster
 * @param schema as of the end of the backup; absent in format version 1
 */
public record Manifest(
    int formatVersion,
    String startTime,
    long historyId,
    Map<String, Long> ttlMsByLabel,
    @Nullable JsonNode schema,
    List<ShardFile> shards) {
  static final int FORMAT_VERSION = 2;

  /** Describes the rows of one source shard. */
  public record ShardFile(int shard, long vertexCount, long edgeCount, String sha256) {}
}
