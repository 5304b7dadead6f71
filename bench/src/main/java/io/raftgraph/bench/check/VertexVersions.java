package io.raftgraph.bench.check;

import io.raftgraph.bench.workload.SortedInts;
import java.util.Arrays;
import java.util.function.IntUnaryOperator;

/**
 * The changes of one kind, by vertex, and the times at which a read may see them. Immutable.
 *
 * <p>The changes of a vertex are a range of <em>events</em> in commit order. A <em>version</em> is
 * an index into that range, and names the state before that event. A read sees one version, so n
 * concurrent writes allow n + 1 answers instead of 2^n.
 */
class VertexVersions {
  final int[] starts;

  /** By event. */
  final int[] payments;

  /** The earliest tick at which this or a later event of the vertex was known to be saved. */
  private final int[] savedTicks;

  /** The earliest tick at which this and all earlier events of the vertex may have been sent. */
  private final int[] sentTicks;

  /** {@code vertexOfPayment} is negative for a payment of another kind. */
  VertexVersions(
      WriteHistory history, ChangeLog log, int vertexCount, IntUnaryOperator vertexOfPayment) {
    int[] ordered = log.listPaymentsInOrder(payment -> vertexOfPayment.applyAsInt(payment) >= 0);
    Grouping grouping =
        Grouping.groupItems(
            ordered.length, vertexCount, item -> vertexOfPayment.applyAsInt(ordered[item]));
    starts = grouping.starts();
    payments = Arrays.stream(grouping.items()).parallel().map(item -> ordered[item]).toArray();
    savedTicks =
        Arrays.stream(payments)
            .parallel()
            .map(payment -> history.getSavedTick(log, payment))
            .toArray();
    sentTicks = Arrays.stream(payments).parallel().map(history::getEarliestSendTick).toArray();
    for (int vertex = 0; vertex < vertexCount; vertex++) {
      for (int event = starts[vertex] + 1; event < starts[vertex + 1]; event++) {
        sentTicks[event] = Math.max(sentTicks[event], sentTicks[event - 1]);
      }
      for (int event = starts[vertex + 1] - 2; event >= starts[vertex]; event--) {
        savedTicks[event] = Math.min(savedTicks[event], savedTicks[event + 1]);
      }
    }
  }

  final int getVertexCount() {
    return starts.length - 1;
  }

  /**
   * Returns the first version of {@code vertex}, which equals the last one of {@code vertex - 1}.
   */
  final int getFirstVersion(int vertex) {
    return starts[vertex];
  }

  /** Returns the oldest version that a read sent at {@code sendTick} may see. */
  final int getOldestVersion(int vertex, int sendTick) {
    return SortedInts.findFirstAbove(savedTicks, starts[vertex], starts[vertex + 1], sendTick - 1);
  }

  /** Returns the newest version that a read answered at {@code receiveTick} may see. */
  final int getNewestVersion(int vertex, int receiveTick) {
    return SortedInts.findFirstAbove(sentTicks, starts[vertex], starts[vertex + 1], receiveTick);
  }
}
