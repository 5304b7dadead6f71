package io.raftgraph.bench.check;

import io.raftgraph.bench.workload.DataSet;
import io.raftgraph.bench.workload.EdgeLabel;
import io.raftgraph.bench.workload.GeneratedEdge;
import io.raftgraph.bench.workload.PaymentWrite;
import io.raftgraph.bench.workload.SortedInts;
import io.raftgraph.bench.workload.Workload;
import io.raftgraph.protocol.v1.Direction;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.agrona.collections.Int2IntHashMap;

/**
 * Every state that the edge lists of one label and direction went through. Immutable.
 *
 * <p>The changes of a vertex's list are a range of <em>events</em> in commit order. A
 * <em>version</em> is an index into that range, and names the state before that event. A read sees
 * one version, so n concurrent writes allow n + 1 answers instead of 2^n.
 */
final class VersionedEdgeLists {
  /** The value of an end version for an edge that was never replaced or deleted. */
  private static final int NO_END = 0;

  private final InitialEdgeLists initialLists;

  /** By edge number of the data set: the first version without that edge. */
  private final int[] initialEndVersions;

  private final int[] starts;

  // The arrays below are indexed by event.
  private final long[] timestampsMs;
  private final int[] neighbors;
  private final int[] edgeIds;
  private final int[] endVersions;

  /** The highest timestamp of this and the earlier events of the list. */
  private final long[] maxTimestampsMs;

  /** The earliest tick at which this or a later event of the list was known to be saved. */
  private final int[] savedTicks;

  /** The earliest tick at which this and all earlier events of the list may have been sent. */
  private final int[] sentTicks;

  VersionedEdgeLists(
      Workload workload, WriteHistory history, EdgeLabel label, Direction direction) {
    DataSet dataSet = workload.getDataSet();
    boolean outgoing = direction == Direction.OUT;
    ChangeLog log = outgoing ? history.decidedChanges : history.inHalfChanges;
    IntFunction<GeneratedEdge> edgeOfPayment =
        payment -> ((PaymentWrite.EdgeWrite) workload.getWrite(payment)).edge();
    int[] payments =
        log.listPaymentsInOrder(
            payment ->
                workload.getWrite(payment) instanceof PaymentWrite.EdgeWrite write
                    && write.edge().label() == label);
    int vertexCount =
        dataSet.getVertexCount(outgoing ? label.getSourceLabel() : label.getTargetLabel());
    Grouping grouping =
        Grouping.groupItems(
            payments.length,
            vertexCount,
            item ->
                outgoing
                    ? edgeOfPayment.apply(payments[item]).source()
                    : edgeOfPayment.apply(payments[item]).target());
    initialLists =
        outgoing
            ? new InitialEdgeLists.Outgoing(dataSet, label)
            : new InitialEdgeLists.Incoming(dataSet, label);
    initialEndVersions = new int[dataSet.getEdgeCount(label)];
    starts = grouping.starts();
    timestampsMs = new long[payments.length];
    neighbors = new int[payments.length];
    edgeIds = new int[payments.length];
    endVersions = new int[payments.length];
    maxTimestampsMs = new long[payments.length];
    savedTicks = new int[payments.length];
    sentTicks = new int[payments.length];
    IntStream.range(0, payments.length)
        .parallel()
        .forEach(
            event -> {
              int payment = payments[grouping.items()[event]];
              setEdge(
                  event, (PaymentWrite.EdgeWrite) workload.getWrite(payment), dataSet, outgoing);
              savedTicks[event] = history.getSavedTick(log, payment);
              sentTicks[event] = history.getEarliestSendTick(payment);
            });
    ParallelRanges.runWorkers(vertexCount, 64, () -> this::linkEvents);
  }

  /** Returns a number that is unique to a version of the list of {@code vertex}, and dense. */
  static int getRow(int vertex, int version) {
    return vertex + version;
  }

  int getRowCount() {
    return getVertexCount() + starts[getVertexCount()];
  }

  int getVertexCount() {
    return starts.length - 1;
  }

  /**
   * Returns the first version of {@code vertex}, which equals the last one of {@code vertex - 1}.
   */
  int getFirstVersion(int vertex) {
    return starts[vertex];
  }

  /** Returns the oldest version that a read sent at {@code sendTick} may see. */
  int getOldestVersion(int vertex, int sendTick) {
    return SortedInts.findFirstAbove(savedTicks, starts[vertex], starts[vertex + 1], sendTick - 1);
  }

  /** Returns the newest version that a read answered at {@code receiveTick} may see. */
  int getNewestVersion(int vertex, int receiveTick) {
    return SortedInts.findFirstAbove(sentTicks, starts[vertex], starts[vertex + 1], receiveTick);
  }

  /**
   * Fills {@code selection} with the newest edges of a version that are not older than {@code
   * fromMs}.
   */
  void selectEdges(int vertex, int version, long fromMs, EdgeSelection selection) {
    selection.reset(fromMs);
    for (int event = version - 1;
        event >= starts[vertex] && maxTimestampsMs[event] >= selection.getMinTimestampMs();
        event--) {
      if (endVersions[event] == NO_END || version < endVersions[event]) {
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
      if (version == starts[vertex]
          || initialEndVersions[edgeNumber] == NO_END
          || version < initialEndVersions[edgeNumber]) {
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
    int maxSentTick = Integer.MIN_VALUE;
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
      maxSentTick = Math.max(maxSentTick, sentTicks[event]);
      sentTicks[event] = maxSentTick;
    }
    for (int event = starts[vertex + 1] - 2; event >= starts[vertex]; event--) {
      savedTicks[event] = Math.min(savedTicks[event], savedTicks[event + 1]);
    }
  }
}
