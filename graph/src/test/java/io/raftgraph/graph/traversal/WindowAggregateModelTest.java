package io.raftgraph.graph.traversal;

import static org.assertj.core.api.Assertions.assertThat;

import io.raftgraph.graph.store.EdgeDirection;
import io.raftgraph.graph.store.GraphMutations;
import io.raftgraph.graph.store.GraphStore;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.graph.store.StoreFixtures;
import io.raftgraph.graph.store.WindowSummaries;
import io.raftgraph.protocol.RaftGraphException;
import io.raftgraph.protocol.v1.AggregateRequest;
import io.raftgraph.protocol.v1.Aggregates;
import io.raftgraph.protocol.v1.Direction;
import io.raftgraph.protocol.v1.Property;
import io.raftgraph.protocol.v1.PropertyMap;
import io.raftgraph.protocol.v1.Step;
import io.raftgraph.protocol.v1.VertexId;
import io.raftgraph.protocol.wire.WireWriter;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Compares a store with window aggregates to one that gets the same changes and scans. */
final class WindowAggregateModelTest {
  private static final Slice HUB = encodeVertex("merchant", "hub");
  private static final Slice LABEL = Slice.of("paid");
  private static final List<String> NAMES = List.of("amount", "fee", "undeclared");
  private static final double[] UNUSUAL_DOUBLES = {0.0, -0.0, 1e300, -1e300, 1e-300, 7.0, 0x1p63};

  @AutoClose private final GraphStore declared = new GraphStore();
  @AutoClose private final GraphStore scanned = new GraphStore();
  @AutoClose private final LocalRead read = new LocalRead();
  private final BitSet storedKeys = new BitSet();
  private SplittableRandom random = new SplittableRandom(0);
  private int timestampCount = 1 << 20;
  private double doubleProbability;
  private double unusualProbability;
  private boolean hasOnlyZeros;
  private long version;
  private long examinedCount;

  /** {@code -DseedCount} adds seeds. */
  static LongStream listSeeds() {
    return LongStream.range(0, Long.getLong("seedCount", 5));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void answersEqualThoseOfAScan(long seed) {
    random = new SplittableRandom(seed);
    timestampCount = List.of(3, 200, 1 << 20).get((int) (seed % 3));
    doubleProbability = seed % 2 == 0 ? 0 : 0.3;
    unusualProbability = seed % 4 < 2 ? 0 : 0.002;
    hasOnlyZeros = seed % 8 == 4;
    int keyCount = random.nextInt(4_000, 15_000);
    putEdges(0, keyCount);
    declareProperties("amount", "fee");
    int summarizedCount = 0;
    for (int round = 0; round < 60; round++) {
      changeStores(keyCount);
      for (int query = 0; query < 5; query++) {
        Step step = drawStep();
        AggregateRequest request = drawRequest();
        String expected = aggregate(scanned, step, request);
        long scannedCount = examinedCount;
        assertThat(aggregate(declared, step, request))
            .as("%s%s", step, request)
            .isEqualTo(expected);
        summarizedCount += examinedCount < scannedCount ? 1 : 0;
      }
    }
    assertThat(summarizedCount).isGreaterThan(5);
    assertThat(StoreFixtures.takeCheckpoint(declared))
        .isEqualTo(StoreFixtures.takeCheckpoint(scanned));
  }

  @Test
  void writesKeepALongListSummarizedWithoutAnyRead() {
    declareProperties("amount");
    putEdges(0, WindowSummaries.MAX_SCANNED_EDGE_COUNT);
    assertThat(declared.getWindowSummaries().getCoveredEdgeCount()).isZero();
    putEdges(0, 20_000);
    assertThat(declared.getWindowSummaries().getCoveredEdgeCount()).isGreaterThan(19_800);
    deleteEdges(0, 19_000);
    assertThat(declared.getWindowSummaries().getCoveredEdgeCount()).isZero();
  }

  @Test
  void readBuildsTheSummariesInSlicesWhileEdgesChange() {
    putEdges(0, 20_000);
    declareProperties("amount");
    Step step = Step.newBuilder().setDirection(Direction.IN).addLabels("paid").build();
    AggregateRequest request = AggregateRequest.newBuilder().addSum("amount").build();
    beginRead(step, request, 10);
    int sliceCount = 0;
    while (!read.runSlice(declared, 512)) {
      putEdge(random.nextInt(20_000));
      sliceCount++;
    }
    assertThat(sliceCount).isGreaterThan(5);
    assertThat(read.hasExceededEdgeLimit()).isFalse();
    assertThat(finishRead(request)).isEqualTo(aggregate(scanned, step, request));
  }

  private void changeStores(int keyCount) {
    int firstKey = random.nextInt(keyCount);
    switch (random.nextInt(12)) {
      case 0 -> assertThat(StoreFixtures.takeCheckpoint(declared)).isNotEmpty();
      case 1 -> declared.freeze().close();
      case 2 -> deleteEdges(firstKey, firstKey + random.nextInt(keyCount));
      case 3, 4 -> putEdges(firstKey / 2, firstKey / 2 + random.nextInt(keyCount / 2));
      case 5 -> {
        declareProperties("fee");
        putEdge(firstKey);
        declareProperties("amount", "fee");
      }
      default -> {
        for (int count = random.nextInt(100); count > 0; count--) {
          putEdge(random.nextInt(keyCount));
          int key = random.nextInt(keyCount);
          deleteEdges(key, key + 1);
        }
      }
    }
  }

  private void declareProperties(String... names) {
    List<Slice> slices = List.of(names).stream().map(Slice::of).toList();
    declared
        .getWindowSummaries()
        .setSummarizers(PropertySummaries.createSummarizers(Map.of(LABEL, slices)));
  }

  private void putEdges(int firstKey, int endKey) {
    for (int key = firstKey; key < endKey; key++) {
      putEdge(key);
    }
  }

  /** The timestamp mostly follows the key, so that a range of deletes empties whole leaves. */
  private void putEdge(int key) {
    long timestampMs =
        random.nextInt(4) == 0
            ? random.nextInt(timestampCount)
            : (long) key * timestampCount / 15_000;
    PropertyMap.Builder properties = PropertyMap.newBuilder();
    for (String name : NAMES) {
      if (random.nextInt(10) > 0) {
        properties.addProperties(drawValue().setName(name));
      }
    }
    if (random.nextInt(500) == 0) {
      properties.addPropertiesBuilder().setName("~note").setStringValue("n".repeat(20_000));
    }
    Slice encoded = Slice.of(properties.build().toByteArray());
    long edgeVersion = ++version;
    Slice neighbor = getNeighbor(key);
    Slice edgeKey = Slice.of("k" + key);
    boolean isInsertion = !storedKeys.get(key) && random.nextInt(100) > 0;
    storedKeys.set(key);
    changeBoth(
        graph -> {
          if (isInsertion) {
            graph.insertEdge(
                HUB, EdgeDirection.IN, LABEL, neighbor, edgeKey, timestampMs, edgeVersion, encoded);
          } else {
            graph.putEdge(
                HUB, EdgeDirection.IN, LABEL, neighbor, edgeKey, timestampMs, edgeVersion, encoded);
          }
        });
  }

  private void deleteEdges(int firstKey, int endKey) {
    storedKeys.clear(firstKey, endKey);
    changeBoth(
        graph -> {
          for (int key = firstKey; key < endKey; key++) {
            graph.deleteEdge(HUB, EdgeDirection.IN, LABEL, getNeighbor(key), Slice.of("k" + key));
          }
        });
  }

  private void changeBoth(Consumer<GraphMutations> change) {
    change.accept(declared.getMutations());
    change.accept(scanned.getMutations());
  }

  private Property.Builder drawValue() {
    Property.Builder value = Property.newBuilder();
    if (random.nextDouble() < unusualProbability) {
      return switch (random.nextInt(20)) {
        case 0 -> random.nextBoolean() ? value.setStringValue("7") : value.setBooleanValue(true);
        case 1, 2 -> value.setIntegerValue(random.nextLong());
        default -> value.setDoubleValue(UNUSUAL_DOUBLES[random.nextInt(UNUSUAL_DOUBLES.length)]);
      };
    }
    if (hasOnlyZeros) {
      return value.setDoubleValue(random.nextBoolean() ? 0.0 : -0.0);
    }
    return random.nextDouble() < doubleProbability
        ? value.setDoubleValue(random.nextDouble(0, 1e6))
        : value.setIntegerValue(random.nextLong(1, 1_000_000));
  }

  private Step drawStep() {
    Step.Builder step = Step.newBuilder().setDirection(Direction.IN).addLabels("paid");
    if (random.nextInt(4) > 0) {
      step.setFromMs(random.nextInt(timestampCount / 2 + 1));
    }
    if (random.nextBoolean()) {
      step.setToMs(step.getFromMs() + random.nextInt(timestampCount));
    }
    if (random.nextInt(10) == 0) {
      step.setMaxDegree(random.nextInt(30_000));
    }
    if (random.nextInt(10) == 0) {
      step.setLimit(random.nextInt(1, 30_000));
    }
    return step.build();
  }

  private AggregateRequest drawRequest() {
    AggregateRequest.Builder request = AggregateRequest.newBuilder();
    for (String name : NAMES.subList(0, random.nextInt(10) == 0 ? 3 : 2)) {
      List<Consumer<String>> adders = List.of(request::addSum, request::addMin, request::addMax);
      adders.stream().filter(_ -> random.nextBoolean()).forEach(adder -> adder.accept(name));
    }
    return request.build();
  }

  /** Returns the status and the aggregates, or the error. */
  private String aggregate(GraphStore store, Step step, AggregateRequest request) {
    beginRead(step, request, Long.MAX_VALUE);
    assertThat(read.runSlice(store, Integer.MAX_VALUE)).isTrue();
    return finishRead(request);
  }

  private void beginRead(Step step, AggregateRequest request, long maxEdgeCount) {
    WireWriter parameters = new WireWriter();
    ExpandParameters.write(
        step,
        step.hasLimit() ? step.getLimit() : Long.MAX_VALUE,
        null,
        new ExpandOutput.PartialAggregates(request),
        parameters);
    WireWriter encoded = new WireWriter();
    LocalRead.writeLimits(maxEdgeCount, Integer.MAX_VALUE, encoded);
    LocalRead.writeItem(HUB, Long.MIN_VALUE, encoded.writeBytes(parameters.toByteArray()));
    read.begin(encoded.toByteArray());
  }

  private String finishRead(AggregateRequest request) {
    examinedCount = read.getExaminedEdgeCount();
    byte[] output = read.getOutput().toByteArray();
    read.close();
    Slice record = new Slice().wrap(output, Integer.BYTES, output.length - Integer.BYTES);
    Aggregator total = Aggregator.create(request, "edge");
    WireWriter result = new WireWriter();
    try {
      total.mergePartial(0, new Slice().readDelimited(AggregateRecords.getPartials(record)));
      total.writeResult(0, result);
    } catch (RaftGraphException e) {
      return e.getDetail().toString();
    }
    return EdgeListReader.getStatus(record)
        + " "
        + new Slice().wrap(result).parseMessage(Aggregates.parser());
  }

  private static Slice getNeighbor(int key) {
    return encodeVertex(key % 3 == 0 ? "card" : "account", "a" + key % 1000);
  }

  private static Slice encodeVertex(String label, String key) {
    return Slice.of(VertexId.newBuilder().setLabel(label).setKey(key).build().toByteArray());
  }
}
