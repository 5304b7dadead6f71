package io.raftgraph.engine.query;

import io.raftgraph.protocol.RaftGraphException;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;

/** The work and memory of one request: it lends the request's buffers and enforces its limits. */
final class QueryBudget {
  private static final String ADVICE = "; add a limit, a window or max_degree, or page the edges";

  private final QueryResources resources;
  private final long maxEdgeCount;
  private final List<WireWriter> writers = new ArrayList<>();
  private final List<SliceTable> tables = new ArrayList<>();
  private long edgeCount;
  private long otherBytes;
  private long reservedBytes;

  /** Creates a budget; {@code requestedEdgeCount} is unsigned, and 0 selects the node's limit. */
  QueryBudget(QueryResources resources, long requestedEdgeCount) {
    this.resources = resources;
    this.maxEdgeCount =
        requestedEdgeCount > 0
            ? Math.min(requestedEdgeCount, resources.maxEdgeCount)
            : resources.maxEdgeCount;
  }

  WireWriter acquireWriter() {
    writers.add(resources.buffers.acquireWriter());
    return writers.getLast();
  }

  SliceTable acquireTable() {
    tables.add(resources.buffers.acquireTable());
    return tables.getLast();
  }

  void releaseWriter(WireWriter writer) {
    writers.remove(writer);
    resources.buffers.releaseWriter(writer);
  }

  void releaseTable(SliceTable table) {
    tables.remove(table);
    resources.buffers.releaseTable(table);
  }

  void releaseAll() {
    while (!writers.isEmpty()) {
      resources.buffers.releaseWriter(writers.removeLast());
    }
    while (!tables.isEmpty()) {
      resources.buffers.releaseTable(tables.removeLast());
    }
    reservedBytes = resources.memory.resizeReservation(reservedBytes, 0);
  }

  long getExaminedEdgeCount() {
    return edgeCount;
  }

  long getRemainingEdgeCount() {
    return maxEdgeCount - edgeCount;
  }

  void addExaminedEdges(long count) {
    edgeCount += count;
    if (edgeCount > maxEdgeCount) {
      throw createEdgeLimitError();
    }
  }

  /** Accounts for memory outside the lent buffers, from the next {@link #checkMemory} on. */
  void addMemory(long byteCount) {
    otherBytes += byteCount;
  }

  /**
   * Updates the reservation to the current size of the buffers, and returns the remaining bytes.
   */
  int checkMemory() {
    long usedBytes = otherBytes;
    for (int index = 0; index < writers.size(); index++) {
      usedBytes += writers.get(index).size();
    }
    for (int index = 0; index < tables.size(); index++) {
      usedBytes += tables.get(index).getMemoryBytes();
    }
    if (usedBytes > resources.maxQueryBytes) {
      throw createMemoryLimitError();
    }
    reservedBytes = resources.memory.resizeReservation(reservedBytes, usedBytes);
    return (int) (resources.maxQueryBytes - usedBytes);
  }

  RaftGraphException createEdgeLimitError() {
    String limitName =
        maxEdgeCount < resources.maxEdgeCount ? "max_edges_examined" : "query.max_edges_examined";
    return new RaftGraphException(
        ErrorCode.LIMIT_EXCEEDED,
        "the request examines more than " + maxEdgeCount + " edges (" + limitName + ")" + ADVICE);
  }

  RaftGraphException createMemoryLimitError() {
    return new RaftGraphException(
        ErrorCode.LIMIT_EXCEEDED,
        "the request needs more than "
            + resources.maxQueryBytes
            + " bytes (query.max_memory)"
            + ADVICE);
  }
}
