package io.raftgraph.engine.query.execution;

import io.raftgraph.engine.query.buffer.SliceTable;
import io.raftgraph.engine.query.limit.LargeReadAdmission;
import io.raftgraph.engine.runtime.RequestContext;
import io.raftgraph.protocol.RaftGraphException;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The work and memory of one request: it tracks the request's buffers and enforces its limits. */
public final class QueryBudget {
  private static final String ADVICE = "; add a limit, a window or max_degree, or page the edges";

  private final QueryResources resources;
  private final RequestContext context;
  private final long maxEdgeCount;

  private final List<SliceTable> tables = new ArrayList<>(2);
  private @Nullable SliceTable resultTable;
  private @Nullable WireWriter response;
  private LargeReadAdmission.@Nullable Permit permit;
  private long edgeCount;
  private long otherBytes;
  private long reservedBytes;

  QueryBudget(QueryResources resources, RequestContext context, long maxEdgeCount) {
    this.context = context;
    this.resources = resources;
    this.maxEdgeCount = maxEdgeCount;
  }

  public SliceTable createTable(long expectedSize) {
    tables.add(new SliceTable(expectedSize));
    return tables.getLast();
  }

  public void addTable(SliceTable table) {
    tables.add(table);
  }

  /** Returns the table for the request's final vertices, which usually waits for no message. */
  public SliceTable acquireResultTable() {
    resultTable = resources.scratch.acquireTable();
    return resultTable;
  }

  WireWriter getResponse() {
    if (response == null) {
      response = resources.scratch.acquireWriter();
    }
    return response;
  }

  int getResponseSize() {
    return response == null ? 0 : response.size();
  }

  public void releaseTable(SliceTable table) {
    tables.remove(table);
  }

  /** Returns the response and the result table to the loop. Their memory stays reserved. */
  void releaseScratchBuffers() {
    if (response != null) {
      resources.scratch.releaseWriter(response);
      response = null;
    }
    if (resultTable != null) {
      resources.scratch.releaseTable(resultTable);
      resultTable = null;
    }
  }

  void releaseAll() {
    releaseAllExcept(0);
  }

  /**
   * Releases the buffers and the permit, and keeps a reservation of up to {@code retainedBytes}.
   */
  void releaseAllExcept(long retainedBytes) {
    releaseScratchBuffers();
    reservedBytes =
        resources.memory.resizeReservation(reservedBytes, Math.min(reservedBytes, retainedBytes));
    if (permit != null) {
      permit.release();
      permit = null;
    }
  }

  public boolean hasPermit() {
    return permit != null;
  }

  /** Holds {@code grantedPermit} until {@link #releaseAll}. */
  void setPermit(LargeReadAdmission.Permit grantedPermit) {
    permit = grantedPermit;
  }

  /** Returns whether the request needs a permit for further work of {@code cost} edges. */
  public boolean needsPermit(long cost) {
    return permit == null
        && (edgeCount + cost > resources.smallReadEdgeCount
            || !resources.memory.isSmallRead(reservedBytes));
  }

  long getReservedBytes() {
    return reservedBytes;
  }

  long getExaminedEdgeCount() {
    return edgeCount;
  }

  public long getRemainingEdgeCount() {
    return maxEdgeCount - edgeCount;
  }

  public void addExaminedEdges(long count) {
    edgeCount += count;
    context.countExaminedEdges(count);
    if (edgeCount > maxEdgeCount) {
      throw createEdgeLimitError();
    }
  }

  /**
   * Accounts for memory outside the tables and the response, from the next {@link #checkMemory} on.
   */
  public void addMemory(long byteCount) {
    otherBytes += byteCount;
  }

  /**
   * Updates the reservation to the current size of the buffers, and returns the remaining bytes.
   */
  public int checkMemory() {
    long usedBytes =
        otherBytes + getResponseSize() + (resultTable == null ? 0 : resultTable.getMemoryBytes());
    for (int index = 0; index < tables.size(); index++) {
      usedBytes += tables.get(index).getMemoryBytes();
    }
    if (usedBytes > resources.maxQueryBytes) {
      throw createMemoryLimitError();
    }
    if (permit != null) {
      permit.recordProgress(usedBytes);
    }
    reservedBytes = resources.memory.resizeReservation(reservedBytes, usedBytes);
    return (int) (resources.maxQueryBytes - usedBytes);
  }

  public RaftGraphException createEdgeLimitError() {
    String limitName =
        maxEdgeCount < resources.maxEdgeCount ? "max_edges_examined" : "query.max_edges_examined";
    return new RaftGraphException(
        ErrorCode.LIMIT_EXCEEDED,
        "the request examines more than " + maxEdgeCount + " edges (" + limitName + ")" + ADVICE);
  }

  public RaftGraphException createMemoryLimitError() {
    return new RaftGraphException(
        ErrorCode.LIMIT_EXCEEDED,
        "the request needs more than "
            + resources.maxQueryBytes
            + " bytes (query.max_memory)"
            + ADVICE);
  }
}
