package io.raftgraph.engine.query.index.operator;

import static java.util.Objects.requireNonNull;

import io.raftgraph.engine.index.IndexCoverage;
import io.raftgraph.engine.query.buffer.SliceTable;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.graph.store.VertexIds;
import io.raftgraph.index.IndexReader;
import io.raftgraph.protocol.ShardRouting;
import io.raftgraph.protocol.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * The vertex ids of one read. Every list and row is read only after {@link #requireCoverage} of its
 * vertex, also one that turns out to be absent.
 *
 * <p>A vertex that the request names but the index does not gets a negative id for this read.
 */
public final class CoveredVertices {
  private static final int FIRST_UNKNOWN_ID = IndexReader.NO_VERTEX - 1;

  private final IndexReader reader;
  private final WorkBudget budget;
  private final ShardCoverage shards;
  private final BatchStarts batchStarts;
  private final WireWriter idBuffer = new WireWriter();
  private final Slice view = new Slice();

  private @Nullable SliceTable unknownIds;

  CoveredVertices(
      IndexReader reader, BatchStarts batchStarts, ShardCoverage shards, WorkBudget budget) {
    this.reader = reader;
    this.budget = budget;
    this.shards = shards;
    this.batchStarts = batchStarts;
  }

  void beginRead() {
    unknownIds = null;
  }

  /** Returns the id of the vertex with {@code encodedId}. */
  public int resolveVertex(Slice encodedId) {
    budget.addCost(WorkBudget.LOOKUP_COST);
    int vertex = batchStarts.findVertex(encodedId);
    if (vertex != IndexReader.NO_VERTEX) {
      return vertex;
    }
    if (unknownIds == null) {
      unknownIds = new SliceTable(1);
    }
    return FIRST_UNKNOWN_ID - unknownIds.intern(encodedId);
  }

  /** Appends the fields of the {@code VertexId} of {@code vertex}. */
  public void writeId(int vertex, WireWriter output) {
    if (vertex >= 0) {
      reader.writeVertexId(vertex, output);
    } else {
      getUnknownId(vertex).writeTo(output);
    }
  }

  public void writeIdField(int vertex, int fieldNumber, WireWriter output) {
    int start = output.beginDelimitedField(fieldNumber);
    writeId(vertex, output);
    output.endDelimited(start);
  }

  /** Returns a view that is valid until the next call. */
  Slice getLabel(int vertex) {
    return vertex >= 0 ? reader.getLabel(vertex) : VertexIds.getLabel(getUnknownId(vertex), view);
  }

  /**
   * Throws {@link LaggingShardException} unless the read may see {@code vertex} as it is pinned.
   */
  public void requireCoverage(int vertex) {
    if (!shards.touchShard(getShard(vertex))) {
      requireKeyCoverage(vertex, false);
    }
  }

  /** Like {@link #requireCoverage}, for only the row. */
  void requireRowCoverage(int vertex) {
    if (!shards.touchShard(getShard(vertex))) {
      requireKeyCoverage(vertex, true);
    }
  }

  void requireRowCoverage(int[] batch, int start, int count) {
    int end = start + count;
    for (int item = shards.touchCoveredShards(batch, start, end);
        item < end;
        item = shards.touchCoveredShards(batch, item + 1, end)) {
      requireRowCoverage(batch[item]);
    }
  }

  private int getShard(int vertex) {
    return vertex >= 0
        ? reader.getShard(vertex)
        : ShardRouting.getShard(getUnknownId(vertex).hash64(), shards.getShardCount());
  }

  private void requireKeyCoverage(int vertex, boolean readsOnlyRow) {
    writeId(vertex, idBuffer.clear());
    long vertexHash = view.wrap(idBuffer).hash64();
    long hash = readsOnlyRow ? IndexCoverage.getRowHash(vertexHash) : vertexHash;
    if (!shards.coversVertex(getShard(vertex), hash)) {
      throw new LaggingShardException(getShard(vertex), hash);
    }
  }

  private Slice getUnknownId(int vertex) {
    return requireNonNull(unknownIds).get(FIRST_UNKNOWN_ID - vertex);
  }
}
