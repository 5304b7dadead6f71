package io.raftgraph.bench.check;

import io.raftgraph.bench.workload.DataSet;
import io.raftgraph.bench.workload.EdgeLabel;
import io.raftgraph.bench.workload.GeneratedEdge;
import io.raftgraph.bench.workload.Keys;
import io.raftgraph.bench.workload.PaymentWrite;
import io.raftgraph.bench.workload.RiskQuery;
import io.raftgraph.bench.workload.Workload;
import io.raftgraph.protocol.v1.Direction;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.agrona.collections.Int2IntHashMap;

/** Every state that the edge lists of one label and direction went through. Immutable. */
final class VersionedEdgeLists extends VertexVersions {
  /** The value of an end version for an edge that was never replaced or deleted. */
  private static final int NO_END = 0;

  private final InitialEdgeLists initialLists;

  /** By edge number of the data set: the first version without that edge. */
  private final int[] initialEndVersions;

  /** Accepts the ids of the edges that pass the checks' filter. */
  private final IntPredicate edgeFilter;

  // The arrays below are indexed by event.
  private final long[] timestampsMs;
  private final int[] neighbors;
  private final int[] edgeIds;
  private final int[] endVersions;

  /** The highest timestamp of this and the earlier events of the list. */
  private final long[] maxTimestampsMs;

  VersionedEdgeLists(
      Workload workload, WriteHistory history, EdgeLabel label, Direction direction) {
    this(workload, history, label, direction == Direction.OUT);
  }

  private VersionedEdgeLists(
      Workload workload, WriteHistory history, EdgeLabel label, boolean outgoing) {
    super(
        workload.getDataSet(),
        history,
        outgoing ? history.decidedChanges : history.inHalfChanges,
        outgoing ? label.getSourceLabel() : label.getTargetLabel(),
        payment ->
            workload.getWrite(payment) instanceof PaymentWrite.EdgeWrite write
                    && write.edge().label() == label
                ? (outgoing ? write.edge().source() : write.edge().target())
                : -1);
    DataSet dataSet = workload.getDataSet();
    edgeFilter =
        (label == EdgeLabel.TRANSFER && dataSet.getVariant().isProduction())
            ? edgeId -> Keys.getAmount(dataSet.getKeys().getEdgeKey(edgeId)) >= RiskQuery.MIN_AMOUNT
            : _ -> true;
    initialLists =
        outgoing
            ? new InitialEdgeLists.Outgoing(dataSet, label)
            : new InitialEdgeLists.Incoming(dataSet, label);
    initialEndVersions = new int[dataSet.getEdgeCount(label)];

    timestampsMs = new long[payments.length];
    neighbors = new int[payments.length];
    edgeIds = new int[payments.length];
    endVersions = new int[payments.length];
    maxTimestampsMs = new long[payments.length];

    IntStream.range(0, payments.length)
        .parallel()
        .forEach(
            event ->
                setEdge(
                    event,
                    (PaymentWrite.EdgeWrite) workload.getWrite(payments[event]),
                    dataSet,
                    outgoing));
    ParallelRanges.runWorkers(getVertexCount(), 64, () -> this::linkEvents);
  }

  /** Returns a number that is unique to a version of the list of {@code vertex}, and dense. */
  static int getRow(int vertex, int version) {
    return vertex + version;
  }

  int getRowCount() {
    return getVertexCount() + starts[getVertexCount()];
  }

  /**
   * Fills {@code selection} with the newest edges of a version that are not older than {@code
   * fromMs}.
   */
  void selectEdges(int vertex, int version, long fromMs, EdgeSelection selection) {
    selectEdges(vertex, version, fromMs, Long.MAX_VALUE, selection);
  }

  /** The same for edges that are also older than {@code toMs}. */
  void selectEdges(int vertex, int version, long fromMs, long toMs, EdgeSelection selection) {
    selection.reset(fromMs);
    for (int event = version - 1;
        event >= starts[vertex] && maxTimestampsMs[event] >= selection.getMinTimestampMs();
        event--) {
      if (timestampsMs[event] < toMs
          && (endVersions[event] == NO_END || version < endVersions[event])
          && edgeFilter.test(edgeIds[event])) {
        selection.offerEdge(timestampsMs[event], neighbors[event], edgeIds[event]);
      }
    }
    int end = initialLists.getStart(vertex + 1);
    for (int position = initialLists.getStart(vertex); position < end; position++) {
      long timestampMs = initialLists.getTimestampMs(vertex, position);
      if (timestampMs < selection.getMinTimestampMs()) {
        return;
      }
      int edgeNumber = initialLists.getEdgeNumber(position);
      if (timestampMs < toMs
          && edgeFilter.test(~edgeNumber)
          && (version == starts[vertex]
              || initialEndVersions[edgeNumber] == NO_END
              || version < initialEndVersions[edgeNumber])) {
        selection.offerEdge(timestampMs, initialLists.getNeighbor(position), ~edgeNumber);
      }
    }
  }

  private void setEdge(int event, PaymentWrite.EdgeWrite write, DataSet dataSet, boolean outgoing) {
    GeneratedEdge edge = write.edge();
    timestampsMs[event] =
        write instanceof PaymentWrite.DeviceUse
            ? Math.max(
                edge.timestampMs(), dataSet.getTimestampMs(edge.label(), edge.source(), ~edge.id()))
            : edge.timestampMs();
    neighbors[event] = outgoing ? edge.target() : edge.source();
    edgeIds[event] = edge.id();
    endVersions[event] = write instanceof PaymentWrite.EdgeDeletion ? event + 1 : NO_END;
  }

  /** Computes the values that depend on other events of the list of {@code vertex}. */
  private void linkEvents(int vertex) {
    Int2IntHashMap latestEvents = new Int2IntHashMap(-1);
    long maxTimestampMs = Long.MIN_VALUE;

    for (int event = starts[vertex]; event < starts[vertex + 1]; event++) {
      int replacedEvent = latestEvents.put(edgeIds[event], event);
      if (replacedEvent >= 0) {
        endVersions[replacedEvent] = event + 1;
        timestampsMs[event] = Math.max(timestampsMs[event], timestampsMs[replacedEvent]);
      } else if (edgeIds[event] < 0) {
        initialEndVersions[~edgeIds[event]] = event + 1;
      }
      maxTimestampMs = Math.max(maxTimestampMs, timestampsMs[event]);
      maxTimestampsMs[event] = maxTimestampMs;
    }
  }
}
