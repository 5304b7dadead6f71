package io.raftgraph.bench.check;

import io.raftgraph.bench.workload.DataSet;
import io.raftgraph.bench.workload.SortedInts;
import io.raftgraph.bench.workload.VertexLabel;
import io.raftgraph.client.Elements;
import io.raftgraph.protocol.ShardRouting;
import java.util.Arrays;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;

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

  /** By vertex. Empty unless reads may lag. */
  private final short[] shards;

  /** {@code vertexOfPayment} is negative for a payment of another kind. */
  VertexVersions(
      DataSet dataSet,
      WriteHistory history,
      ChangeLog log,
      VertexLabel label,
      IntUnaryOperator vertexOfPayment) {
    int vertexCount = dataSet.getVertexCount(label);
    boolean isRelaxed = dataSet.getVariant().isRelaxed();
    shards = new short[isRelaxed ? vertexCount : 0];
    IntStream.range(0, shards.length)
        .parallel()
        .forEach(
            vertex ->
                shards[vertex] =
                    (short)
                        ShardRouting.getShard(
                            Elements.createVertexId(
                                label.getText(), dataSet.getKeys().formatVertexKey(label, vertex)),
                            history.getShardCount()));
    // With wait_for: SOURCE, an acknowledgement says nothing about the in half.
    boolean isAcknowledged = !isRelaxed || log == history.decidedChanges;
    int[] ordered = log.listPaymentsInOrder(payment -> vertexOfPayment.applyAsInt(payment) >= 0);
    Grouping grouping =
        Grouping.groupItems(
            ordered.length, vertexCount, item -> vertexOfPayment.applyAsInt(ordered[item]));
    starts = grouping.starts();
    payments = Arrays.stream(grouping.items()).parallel().map(item -> ordered[item]).toArray();
    savedTicks =
        Arrays.stream(payments)
            .parallel()
            .map(
                payment ->
                    isAcknowledged ? history.getSavedTick(log, payment) : log.receiveTicks[payment])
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

  /** Returns the oldest version that {@code answer} may have seen. */
  final int getOldestVersion(int vertex, RecordedAnswer answer) {
    int lagMs = answer.lags.getMaxLagMs() == 0 ? 0 : answer.lags.getLagMs(shards[vertex]);
    // The changes of earlier runs have tick 0, and are older than any lag.
    int tick = Math.max(1, answer.sendTick - lagMs * Ticks.PER_MS);
    return SortedInts.findFirstAbove(savedTicks, starts[vertex], starts[vertex + 1], tick - 1);
  }

  /** Returns the newest version that a read answered at {@code receiveTick} may see. */
  final int getNewestVersion(int vertex, int receiveTick) {
    return SortedInts.findFirstAbove(sentTicks, starts[vertex], starts[vertex + 1], receiveTick);
  }
}
