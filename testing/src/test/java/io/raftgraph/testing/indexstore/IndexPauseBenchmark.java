package io.raftgraph.testing.indexstore;

import com.google.protobuf.TextFormat;
import io.raftgraph.graph.log.ChangeView;
import io.raftgraph.graph.memory.BlockPool;
import io.raftgraph.graph.schema.IndexLayout;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.graph.store.VertexIds;
import io.raftgraph.index.PartWriter;
import io.raftgraph.index.TraversalIndex;
import io.raftgraph.protocol.ShardRouting;
import io.raftgraph.protocol.v1.Change.Operation;
import io.raftgraph.protocol.v1.Schema;
import io.raftgraph.protocol.wire.WireWriter;
import java.lang.management.ManagementFactory;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.UUID;
import org.HdrHistogram.Histogram;

/**
 * Measures the longest steps that an event loop takes while a traversal index grows and shrinks.
 * The arguments are the numbers of vertices and of shards. Each edge has a new source; every second
 * one has a new target, and the others go to hubs.
 */
public final class IndexPauseBenchmark {
  private static final String SCHEMA =
      "traversal_index { edges {key: 'used' value {directions: ['out', 'in']}} }";
  private static final Slice VERTEX_LABEL = Slice.of("account");
  private static final Slice EDGE_LABEL = Slice.of("used");
  private static final int HUB_COUNT = 100;
  private static final int EDGES_PER_BATCH = 8;
  private static final int BATCHES_PER_MAINTENANCE = 64;
  private static final int MAINTENANCE_WORK_LIMIT = 1000;
  private static final long LONG_STEP_US = 5000;

  private final TraversalIndex index;
  private final PartWriter[] parts;
  private final ChangeView change = new ChangeView();
  private final WireWriter source = new WireWriter();
  private final WireWriter target = new WireWriter();

  private IndexPauseBenchmark(IndexLayout layout, int shardCount) {
    index = new TraversalIndex(layout, shardCount, Long.MAX_VALUE);
    parts = new PartWriter[shardCount];
    Arrays.setAll(parts, index::createPart);
    Arrays.stream(parts).forEach(part -> part.publish(0, null));
    change.label.wrap(EDGE_LABEL);
  }

  public static void main(String[] arguments) throws TextFormat.ParseException {
    long edgeCount = Long.parseLong(arguments[0]) * 2 / 3;
    IndexPauseBenchmark benchmark =
        new IndexPauseBenchmark(
            new IndexLayout(TextFormat.parse(SCHEMA, Schema.class)),
            Integer.parseInt(arguments[1]));
    benchmark.runPhase(Operation.PUT_OUT_EDGE, edgeCount);
    benchmark.runPhase(Operation.DELETE_OUT_EDGE, edgeCount);
  }

  private void runPhase(Operation operation, long edgeCount) {
    Histogram applyTimesUs = new Histogram(2);
    Histogram maintenanceTimesUs = new Histogram(2);
    for (long batch = 0; batch * EDGES_PER_BATCH < edgeCount; batch++) {
      // A node does this on a background thread.
      BlockPool.SHARED.extendReserve();
      long startNs = getCpuTimeNs();
      for (int offset = 0; offset < EDGES_PER_BATCH; offset++) {
        applyEdge(operation, batch * EDGES_PER_BATCH + offset);
      }
      long appliedNs = getCpuTimeNs();
      applyTimesUs.recordValue((appliedNs - startNs) / 1000);
      if (batch % BATCHES_PER_MAINTENANCE == 0) {
        parts[(int) (batch / BATCHES_PER_MAINTENANCE % parts.length)].maintain(
            MAINTENANCE_WORK_LIMIT);
        maintenanceTimesUs.recordValue((getCpuTimeNs() - appliedNs) / 1000);
      }
    }
    System.out.printf(
        "after %s: %d vertices, %d MB%n",
        operation, index.getVertexCount(), index.getMemoryBytes() / 1_000_000);
    printTimes("apply", applyTimesUs);
    printTimes("maintenance", maintenanceTimesUs);
  }

  private void applyEdge(Operation operation, long edge) {
    change.operation = operation;
    change.source.wrap(encodeVertex(2 * edge + HUB_COUNT, source));
    change.target.wrap(
        encodeVertex(edge % 2 == 0 ? 2 * edge + HUB_COUNT + 1 : selectHub(edge), target));
    change.timestampMs = edge;
    applyHalf();
    change.convertToMirror();
    applyHalf();
  }

  /** Their degrees are skewed, so that no two lists get their identities in the same step. */
  private static long selectHub(long edge) {
    return (long) Math.pow(HUB_COUNT, new SplittableRandom(edge).nextDouble());
  }

  private void applyHalf() {
    PartWriter part = parts[ShardRouting.getShard(change.getOwner().hash64(), parts.length)];
    part.applyChange(change);
    part.publish(0, null);
  }

  private static WireWriter encodeVertex(long number, WireWriter output) {
    UUID key = new UUID(number * 0x9E3779B97F4A7C15L, number);
    VertexIds.write(VERTEX_LABEL, Slice.of(key.toString()), output.clear());
    return output;
  }

  private static void printTimes(String step, Histogram timesUs) {
    System.out.printf(
        "  %s: mean %.1f us, max %d us, %d steps above %d us%n",
        step,
        timesUs.getMean(),
        timesUs.getMaxValue(),
        timesUs.getCountBetweenValues(LONG_STEP_US, Math.max(LONG_STEP_US, timesUs.getMaxValue())),
        LONG_STEP_US);
  }

  private static long getCpuTimeNs() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
  }
}
