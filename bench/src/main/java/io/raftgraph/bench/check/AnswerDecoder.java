package io.raftgraph.bench.check;

import io.raftgraph.bench.workload.Keys;
import io.raftgraph.bench.workload.PropertyNames;
import io.raftgraph.bench.workload.RiskQuery;
import io.raftgraph.bench.workload.VertexLabel;
import io.raftgraph.protocol.v1.Aggregates;
import io.raftgraph.protocol.v1.FindPathsResponse;
import io.raftgraph.protocol.v1.GraphPath;
import io.raftgraph.protocol.v1.ShardRead;
import io.raftgraph.protocol.v1.TraverseResponse;
import io.raftgraph.protocol.wire.WireReader;

/** Computes the digest of an encoded TraverseResponse or FindPathsResponse. Not thread-safe. */
public final class AnswerDecoder {
  private final ElementDecoder elements = new ElementDecoder();
  private final WireReader reader = elements.reader;
  private final AnswerDigest digest = new AnswerDigest();
  private final Keys keys;
  private boolean truncated;
  private long edgesExamined;

  public AnswerDecoder(Keys keys) {
    this.keys = keys;
  }

  /** Returns a digest that is valid until the next call. */
  public AnswerDigest decodeAnswer(RiskQuery query, byte[] bytes, int offset, int length) {
    reader.wrap(bytes, offset, length);
    digest.clear();
    truncated = false;
    edgesExamined = 0;
    if (query == RiskQuery.TRANSFER_CYCLE) {
      readSearch();
    } else {
      readTraversal(query == RiskQuery.SHARED_DEVICES && keys.getVariant().isProduction());
    }
    return digest.setTruncated(truncated);
  }

  /** Returns {@code edges_examined} of the last response. */
  public long getEdgesExamined() {
    return edgesExamined;
  }

  private void readTraversal(boolean hasRisks) {
    while (reader.hasRemaining()) {
      int tag = reader.readVarint32();
      switch (tag >>> 3) {
        case TraverseResponse.VERTICES_FIELD_NUMBER -> readVertex(hasRisks);
        case TraverseResponse.EDGES_FIELD_NUMBER -> digest.addListElement(elements.readEdge());
        case TraverseResponse.AGGREGATES_FIELD_NUMBER -> readAggregates();
        default -> readSharedField(tag);
      }
    }
  }

  private void readVertex(boolean hasRisk) {
    long vertexHash = elements.readVertex();
    if (!hasRisk) {
      digest.addVertex(vertexHash);
      return;
    }
    boolean isValid =
        vertexHash == Digests.hashVertex(VertexLabel.ACCOUNT, elements.vertexKey)
            && elements.vertexPropertiesHash
                == Digests.hashProperty(PropertyNames.RISK, elements.propertyValue);
    digest.addAccount(
        isValid ? keys.findVertexIndex(VertexLabel.ACCOUNT, elements.vertexKey) : -1,
        elements.propertyValue);
  }

  private void readAggregates() {
    long count = 0;
    elements.propertyValue = Long.MIN_VALUE;
    for (int end = elements.readMessageEnd(); reader.position() < end; ) {
      int tag = reader.readVarint32();
      switch (tag >>> 3) {
        case Aggregates.COUNT_EDGES_FIELD_NUMBER -> count = reader.readVarint();
        case Aggregates.SUM_FIELD_NUMBER -> elements.readProperty();
        default -> reader.skipField(tag);
      }
    }
    digest.addListElement(count);
    digest.addListElement(elements.propertyValue);
  }

  private void readSearch() {
    int outcome = FindPathsResponse.Outcome.UNKNOWN_VALUE;
    while (reader.hasRemaining()) {
      int tag = reader.readVarint32();
      switch (tag >>> 3) {
        case FindPathsResponse.OUTCOME_FIELD_NUMBER -> outcome = reader.readVarint32();
        case FindPathsResponse.PATHS_FIELD_NUMBER -> readPath();
        default -> readSharedField(tag);
      }
    }
    int outcomeWithoutPath =
        truncated
            ? FindPathsResponse.Outcome.UNKNOWN_VALUE
            : FindPathsResponse.Outcome.NOT_FOUND_VALUE;
    requireConsistency(
        outcome
            == (digest.getCycleHopCount() > 0
                ? FindPathsResponse.Outcome.FOUND_VALUE
                : outcomeWithoutPath));
  }

  private void readPath() {
    long verticesHash = 0;
    long sourcesHash = 0;
    for (int end = elements.readMessageEnd(); reader.position() < end; ) {
      int tag = reader.readVarint32();
      switch (tag >>> 3) {
        case GraphPath.VERTICES_FIELD_NUMBER ->
            verticesHash = Digests.combineHashes(verticesHash, elements.readVertex());
        case GraphPath.EDGES_FIELD_NUMBER -> {
          digest.addCycleEdge(elements.readEdge());
          sourcesHash = Digests.combineHashes(sourcesHash, elements.sourceHash);
        }
        default -> reader.skipField(tag);
      }
    }
    requireConsistency(verticesHash == Digests.combineHashes(sourcesHash, elements.targetHash));
  }

  /** A search has no list elements, so adding one makes the checker reject the answer. */
  private void requireConsistency(boolean consistent) {
    if (!consistent) {
      digest.addListElement(0);
    }
  }

  private void readSharedField(int tag) {
    switch (tag >>> 3) {
      case TraverseResponse.TRUNCATED_FIELD_NUMBER -> truncated = reader.readVarint() != 0;
      case TraverseResponse.EDGES_EXAMINED_FIELD_NUMBER -> edgesExamined = reader.readVarint();
      case TraverseResponse.ANSWERED_BY_INDEX_FIELD_NUMBER ->
          digest.isFromIndex = reader.readVarint() != 0;
      case TraverseResponse.SHARDS_FIELD_NUMBER -> {
        if (keys.getVariant().isRelaxed()) {
          readShardLag();
        } else {
          reader.skipField(tag);
        }
      }
      default -> reader.skipField(tag);
    }
  }

  private void readShardLag() {
    int shard = 0;
    long lagMs = 0;
    for (int end = elements.readMessageEnd(); reader.position() < end; ) {
      int tag = reader.readVarint32();
      switch (tag >>> 3) {
        case ShardRead.SHARD_FIELD_NUMBER -> shard = reader.readVarint32();
        case ShardRead.LAG_MS_FIELD_NUMBER -> lagMs = reader.readVarint();
        default -> reader.skipField(tag);
      }
    }
    digest.shardLags.addInt(ShardLags.encodeLag(shard, lagMs));
  }
}
