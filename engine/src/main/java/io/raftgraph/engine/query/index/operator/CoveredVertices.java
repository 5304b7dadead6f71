package io.raftgraph.engine.query.index.operator;

import static java.util.Objects.requireNonNull;

import io.raftgraph.engine.index.IndexCoverage;
import io.raftgraph.engine.query.buffer.SliceTable;
import io.raftgraph.engine.query.execution.ShardReadReport;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.graph.store.VertexIds;
import io.raftgraph.index.IndexReader;
import io.raftgraph.protocol.ShardRouting;
import io.raftgraph.protocol.v1.ShardRead;
import io.raftgraph.protocol.v1.TraverseResponse;
import io.raftgraph.protocol.wire.WireWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The vertex ids of one read, and the shards that it has touched. Every list and row is read only
 * after {@link #requireCoverage} of its vertex, also one that turns out to be absent.
 *
 * <p>A vertex that the request names but the index does not gets a negative id for this read.
 */
public final class CoveredVertices {
  private static final int FIRST_UNKNOWN_ID = IndexReader.NO_VERTEX - 1;
  private static final byte UNTOUCHED = 0;
  private static final byte SOME_VERTICES_COVERED = 1;
  private static final byte ALL_VERTICES_COVERED = 2;

  private final IndexReader reader;
  private final WorkBudget budget;
  private final byte[] statesByShard;
  private final int[] touchedShards;
  private final WireWriter idBuffer = new WireWriter();
  private final Slice view = new Slice();

  private int touchedCount;
  private @Nullable SliceTable unknownIds;
  private @Nullable IndexCoverage read;

  CoveredVertices(IndexReader reader, int shardCount, WorkBudget budget) {
    this.reader = reader;
    this.budget = budget;
    this.statesByShard = new byte[shardCount];
    this.touchedShards = new int[shardCount];
  }

  void reset(IndexCoverage newRead) {
    read = newRead;
    unknownIds = null;
    while (touchedCount > 0) {
      statesByShard[touchedShards[--touchedCount]] = UNTOUCHED;
    }
  }

  /** Returns the id of the vertex with {@code encodedId}. */
  public int resolveVertex(Slice encodedId) {
    budget.addCost(WorkBudget.LOOKUP_COST);
    int vertex = reader.findVertex(encodedId);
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
    int shard =
        vertex >= 0
            ? reader.getShard(vertex)
            : ShardRouting.getShard(getUnknownId(vertex).hash64(), statesByShard.length);
    if (statesByShard[shard] != ALL_VERTICES_COVERED) {
      checkCoverage(vertex, shard);
    }
  }

  /** Appends the {@code shards} field. */
  void writeShardReads(WireWriter response) {
    IndexCoverage coverage = requireNonNull(read);
    for (int index = 0; index < touchedCount; index++) {
      int shard = touchedShards[index];
      ShardReadReport.writeField(
          shard,
          reader.getAppliedIndex(shard),
          coverage.getLagEntries(reader, shard),
          coverage.getLagMs(reader, shard),
          response);
    }
  }

  List<ShardRead> listShardReads() {
    WireWriter fields = new WireWriter();
    writeShardReads(fields);
    return new Slice().wrap(fields).parseMessage(TraverseResponse.parser()).getShardsList();
  }

  private void checkCoverage(int vertex, int shard) {
    IndexCoverage coverage = requireNonNull(read);
    if (statesByShard[shard] == UNTOUCHED) {
      touchedShards[touchedCount++] = shard;
      if (coverage.isCovered(reader, shard)) {
        statesByShard[shard] = ALL_VERTICES_COVERED;
        return;
      }
      statesByShard[shard] = SOME_VERTICES_COVERED;
    }
    writeId(vertex, idBuffer.clear());
    long vertexHash = view.wrap(idBuffer).hash64();
    if (!coverage.isCovered(reader, shard, vertexHash)) {
      throw new LaggingShardException(shard, vertexHash);
    }
  }

  private Slice getUnknownId(int vertex) {
    return requireNonNull(unknownIds).get(FIRST_UNKNOWN_ID - vertex);
  }
}
