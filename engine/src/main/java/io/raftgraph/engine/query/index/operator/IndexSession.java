package io.raftgraph.engine.query.index.operator;

import io.raftgraph.engine.index.IndexCoverage;
import io.raftgraph.engine.query.execution.PartialRead;
import io.raftgraph.engine.query.execution.QueryExecution;
import io.raftgraph.engine.query.execution.QueryProfiler;
import io.raftgraph.engine.query.operator.Expansion;
import io.raftgraph.graph.schema.CompiledSchema;
import io.raftgraph.graph.schema.IndexLayout;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.graph.traversal.Aggregator;
import io.raftgraph.graph.traversal.EdgeListReader;
import io.raftgraph.graph.traversal.TimeOrders;
import io.raftgraph.graph.traversal.TimeWindow;
import io.raftgraph.index.ElementEncoder;
import io.raftgraph.index.IndexReader;
import io.raftgraph.index.IndexedEdgeCursor;
import io.raftgraph.index.VertexRepeater;
import io.raftgraph.index.result.CompactWriter;
import io.raftgraph.protocol.compact.CompactMessage;
import io.raftgraph.protocol.v1.TraverseResponse;
import io.raftgraph.protocol.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The state of the one read that a loop is running on an {@link IndexReader}: its tables, edges,
 * budget and response. All steps of a read see the same pinned state. Reused by the next read, so
 * that the buffers stay in the processor's cache.
 */
public final class IndexSession {
  private static final int INITIAL_VERTEX_COUNT = 256;

  private final IndexReader reader;
  private final WorkBudget budget = new WorkBudget();
  private final ShardCoverage shards;
  private final BatchStarts batchStarts;
  private final CoveredVertices vertices;
  private final RowReader rows;
  private final EdgeColumns edges;
  private final StepScanner scanner;
  private final WireWriter response = new WireWriter();
  private final CompactWriter compactResponse = new CompactWriter(response);
  private final ElementEncoder encoder;
  private final VertexRepeater vertexRepeater;
  private final List<LongTable> tables = new ArrayList<>();

  private int[] prefetchedVertices = new int[INITIAL_VERTEX_COUNT];
  private CompiledSchema schema = CompiledSchema.EMPTY;
  private int usedTableCount;
  private @Nullable QueryProfiler profiler;
  private boolean isTruncated;

  public IndexSession(IndexReader reader, IndexLayout layout, int shardCount) {
    this.reader = reader;
    this.shards = new ShardCoverage(reader, shardCount);
    this.batchStarts = new BatchStarts(reader);
    this.vertices = new CoveredVertices(reader, batchStarts, shards, budget);
    this.rows = new RowReader(reader, layout, vertices, budget);
    this.encoder = new ElementEncoder(reader, compactResponse);
    this.vertexRepeater = new VertexRepeater(reader, compactResponse);
    this.edges = new EdgeColumns(reader, layout, encoder);
    this.scanner = new StepScanner(this, reader, edges, budget);
  }

  /** Starts the reads of the state that the reader has just pinned. */
  public void beginBatch(IndexCoverage coverage, CompiledSchema currentSchema) {
    schema = currentSchema;
    shards.beginBatch(coverage);
    batchStarts.clear();
  }

  public BatchStarts getBatchStarts() {
    return batchStarts;
  }

  /** Starts a read. The reader must stay begun until {@link #finishResponse}. */
  public void beginRead(
      long maxCost, long maxExaminedEdgeCount, @Nullable QueryProfiler newProfiler) {
    budget.reset(maxCost, maxExaminedEdgeCount);
    shards.beginRead();
    vertices.beginRead();
    edges.clear();
    compactResponse.clear();
    encoder.beginResponse();
    usedTableCount = 0;
    profiler = newProfiler;
    isTruncated = false;
  }

  public IndexReader getReader() {
    return reader;
  }

  /** Returns whether the shards keep summaries of {@code label} for {@code aggregator}. */
  boolean hasWindowAggregates(Slice label, Aggregator aggregator) {
    List<Slice> propertyNames = schema.getWindowAggregates().get(label);
    return propertyNames != null && aggregator.readsOnly(propertyNames);
  }

  public WorkBudget getBudget() {
    return budget;
  }

  public CoveredVertices getVertices() {
    return vertices;
  }

  public RowReader getRows() {
    return rows;
  }

  public EdgeColumns getEdges() {
    return edges;
  }

  public VertexRepeater getVertexRepeater() {
    return vertexRepeater;
  }

  public ElementEncoder getEncoder() {
    return encoder;
  }

  /** Returns the writer whose literals are {@link #getResponse}. */
  public CompactWriter getCompactResponse() {
    return compactResponse;
  }

  /** Returns the writer of the response's plain fields. */
  public WireWriter getResponse() {
    return response;
  }

  public boolean isTruncated() {
    return isTruncated;
  }

  public void markTruncated() {
    isTruncated = true;
  }

  /** Returns an empty table that is valid until the end of the read. */
  public LongTable createTable() {
    if (usedTableCount == tables.size()) {
      tables.add(new LongTable());
    }
    return tables.get(usedTableCount++).clear();
  }

  /** Returns a table that holds {@code vertex}. */
  public LongTable createTable(int vertex) {
    LongTable table = createTable();
    table.intern(vertex);
    return table;
  }

  /** Expands {@code frontier} as the next step, and reports truncation and missing starts. */
  public IndexHop expand(
      IndexStep step, TimeWindow window, LongTable frontier, Expansion.Input input) {
    addProfileSample(frontier.size());
    budget.addCost(frontier.size() * step.getOpenCost());
    if (frontier.size() > 1) {
      int[] batch = collectVertices(frontier);
      for (IndexStep.EdgeList list : step.lists) {
        reader.prefetchLists(batch, 0, frontier.size(), list.label(), list.direction());
      }
    }
    scanner.prepareStep(step);
    int[] firstEdges = new int[frontier.size() + 1];
    firstEdges[0] = edges.selected.size();
    for (int index = 0; index < frontier.size(); index++) {
      int vertex = frontier.getVertex(index);
      long minRank =
          input == Expansion.Input.RANKED_VERTICES
              ? frontier.getValue(index)
              : TimeOrders.UNBOUNDED;
      byte status =
          scanner.selectEdges(step, vertex, window, minRank, input == Expansion.Input.START);
      if (status == EdgeListReader.MISSING) {
        vertices.writeIdField(vertex, TraverseResponse.MISSING_START_FIELD_NUMBER, response);
      } else if (status != EdgeListReader.COMPLETE) {
        isTruncated = true;
      }
      firstEdges[index + 1] = edges.selected.size();
    }
    return new IndexHop(frontier, firstEdges);
  }

  public void aggregateEdge(int edge, Aggregator aggregator, int group) {
    IndexedEdgeCursor details = edges.getDetails(edge);
    budget.addCost(aggregator.getValueCount() * (1L + details.getSearchCost()));
    aggregator.addEdge(group, details);
  }

  /** Loads the keys of the vertices in {@code table}. */
  public void prefetchKeys(LongTable table) {
    reader.prefetchKeys(collectVertices(table), 0, table.size());
  }

  /**
   * Adds the fields that all read responses share. Returns the response, or null if it is the plain
   * content of {@link #getResponse}. Either is valid until the next read.
   */
  public @Nullable CompactMessage finishResponse() {
    shards.writeShardReads(compactResponse);
    addProfileSample(0);
    QueryExecution.writeSummary(isTruncated, budget.getExaminedEdgeCount(), profiler, response);
    response.writeVarintField(TraverseResponse.ANSWERED_BY_INDEX_FIELD_NUMBER, 1);
    return compactResponse.finishMessage();
  }

  /** Returns what the steps so far add to a response that the shards complete. */
  public PartialRead createPartialRead() {
    WireWriter shardFields = new WireWriter();
    shards.writeShardReads(shardFields);
    return new PartialRead(
        Slice.of(response.toByteArray()),
        isTruncated,
        budget.getExaminedEdgeCount(),
        new Slice().wrap(shardFields).parseMessage(TraverseResponse.parser()).getShardsList(),
        profiler);
  }

  private void addProfileSample(int vertexCount) {
    if (profiler != null) {
      profiler.addSample(vertexCount, budget.getExaminedEdgeCount(), 0);
    }
  }

  /** Returns an array that begins with the vertices of {@code table}, until the next call. */
  public int[] collectVertices(LongTable table) {
    if (table.size() > prefetchedVertices.length) {
      prefetchedVertices = new int[2 * table.size()];
    }
    for (int index = 0; index < table.size(); index++) {
      prefetchedVertices[index] = table.getVertex(index);
    }
    return prefetchedVertices;
  }
}
