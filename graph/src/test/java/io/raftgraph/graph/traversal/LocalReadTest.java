package io.raftgraph.graph.traversal;

import static org.assertj.core.api.Assertions.assertThat;

import io.raftgraph.graph.store.EdgeDirection;
import io.raftgraph.graph.store.GraphStore;
import io.raftgraph.graph.store.OffHeapCache;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.graph.store.StoreFixtures;
import io.raftgraph.protocol.v1.AggregateRequest;
import io.raftgraph.protocol.v1.Direction;
import io.raftgraph.protocol.v1.Property;
import io.raftgraph.protocol.v1.PropertyMap;
import io.raftgraph.protocol.v1.Step;
import io.raftgraph.protocol.v1.VertexId;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class LocalReadTest {
  private static final Slice HUB = createVertex(-1);
  private static final Step BOTH = Step.newBuilder().setDirection(Direction.BOTH).build();

  private final GraphStore store = new GraphStore();
  private final LocalRead read = new LocalRead();
  private long version;
  private Slice onlyNeighbor = new Slice();

  @AfterEach
  void closeStore() {
    store.close();
  }

  @ParameterizedTest(name = "seed {0}")
  @ValueSource(longs = {1, 2, 3, 4, 5})
  void slicedScanReturnsTheEdgesAsOfItsBeginningDespiteWrites(long seed) {
    Random random = new Random(seed);
    IntStream.range(0, 300).forEach(_ -> changeRandomEdge(random));
    for (int round = 0; round < 40; round++) {
      Step step =
          BOTH.toBuilder().setFromMs(random.nextInt(5)).setToMs(random.nextInt(15, 25)).build();
      beginExpansion(step, Long.MAX_VALUE, null, Integer.MAX_VALUE);
      assertThat(read.runSlice(store, Integer.MAX_VALUE)).isTrue();
      byte[] expected = read.getOutput().toByteArray();

      beginExpansion(step, Long.MAX_VALUE, null, Integer.MAX_VALUE);
      int sliceCount = 1;
      for (; !read.runSlice(store, random.nextInt(1, 8)); sliceCount++) {
        IntStream.range(0, random.nextInt(10)).forEach(_ -> changeRandomEdge(random));
      }

      assertThat(sliceCount).isGreaterThan(5);
      assertThat(read.getOutput().toByteArray()).isEqualTo(expected);
    }
  }

  @Test
  void anyPageOfAMillionEdgesExaminesOnlyThatPage() {
    Slice label = Slice.of("paid");
    Slice empty = new Slice();
    for (int index = 0; index < 1_000_000; index++) {
      store
          .getMutations()
          .insertEdge(
              HUB, EdgeDirection.IN, label, createVertex(index), empty, index, ++version, empty);
    }
    for (int previousIndex : new int[] {1_000_000, 500_000, 21}) {
      EdgePosition after =
          new EdgePosition(
              previousIndex, EdgeDirection.IN, label, createVertex(previousIndex), empty);
      beginExpansion(BOTH, 20, previousIndex == 1_000_000 ? null : after, Integer.MAX_VALUE);

      assertThat(read.runSlice(store, 64)).isTrue();

      assertThat(read.getExaminedEdgeCount()).isEqualTo(20);
      Slice record =
          new Slice()
              .wrap(
                  read.getOutput().array(), Integer.BYTES, read.getOutput().size() - Integer.BYTES);
      assertThat(EdgeListReader.getStatus(record)).isEqualTo(EdgeListReader.LIMITED);
      EdgeListReader edges = new EdgeListReader();
      edges.open(record);
      assertThat(edges.next()).isTrue();
      assertThat(edges.getNeighbor()).isEqualTo(createVertex(previousIndex - 1));
    }
  }

  @ParameterizedTest(name = "seed {0}")
  @ValueSource(longs = {1, 2, 3})
  void runsWriteWhatSingleEdgesDo(long seed) {
    Random random = new Random(seed);
    AggregateRequest sum = AggregateRequest.newBuilder().addSum("amount").build();
    List<ExpandOutput> outputs =
        List.of(
            new ExpandOutput.Neighbors(),
            new ExpandOutput.Edges(null),
            new ExpandOutput.Edges(List.of("age", "other")),
            new ExpandOutput.Timestamps(),
            new ExpandOutput.PartialAggregates(sum, true),
            new ExpandOutput.PartialAggregates(sum),
            new ExpandOutput.PartialAggregates(sum.toBuilder().addMax("amount").build()));
    for (int round = 0; round < 700; round++) {
      IntStream.range(0, 5).forEach(_ -> putIrregularEdge(random));
      changeRandomEdge(random);
      if (round % 70 == 30) {
        StoreFixtures.takeCheckpoint(store);
      }
      Step step = createRandomStep(random);
      long limit = random.nextInt(1, random.nextBoolean() ? 10 : 200);
      onlyNeighbor = round % 10 == 2 ? createVertex(3) : new Slice();
      List<Object> results = new ArrayList<>();
      // A slice of cost 1 leaves no room for a run.
      for (int sliceCost : List.of(1, Integer.MAX_VALUE)) {
        beginExpansion(step, limit, null, outputs.get(round % outputs.size()), Integer.MAX_VALUE);
        while (!read.runSlice(store, sliceCost)) {}
        results.add(List.of(Slice.of(read.getOutput().toByteArray()), read.getExaminedEdgeCount()));
      }
      assertThat(results.getLast()).isEqualTo(results.getFirst());
    }
  }

  private Step createRandomStep(Random random) {
    Step.Builder step = Step.newBuilder().setDirectionValue(random.nextInt(3));
    step.addAllLabels(List.of("paid", "used").subList(0, random.nextInt(3)));
    if (random.nextBoolean()) {
      step.setFromMs(random.nextLong(version));
    }
    if (random.nextInt(3) == 0) {
      step.setToMs(step.getFromMs() + random.nextLong(version));
    }
    if (random.nextInt(3) == 0) {
      step.getEdgeFilterBuilder().setProperty("amount").getGtBuilder().setIntegerValue(0);
    }
    if (random.nextInt(6) == 0) {
      step.addVertexLabels(random.nextBoolean() ? "account" : "L");
    }
    return step.build();
  }

  @ParameterizedTest(name = "cache of {0} bytes")
  @ValueSource(ints = {1 << 10, 1 << 13, 1 << 20})
  void listHeadsGiveTheResultsOfTheStore(int cacheBytes) {
    Random random = new Random(cacheBytes);
    int hitCount = 0;
    try (OffHeapCache cache = new OffHeapCache(cacheBytes, 1);
        StoreCache heads = new StoreCache(store, cache)) {
      CacheReader reader = new CacheReader(read, cache, 0);
      for (int round = 0; round < 6000; round++) {
        if (round % 20 == 19) {
          putIrregularEdge(random);
          changeRandomEdge(random);
        }
        if (round % 1500 == 700) {
          StoreFixtures.takeCheckpoint(store);
        }
        beginListHeadExpansion(random, round % 2 == 0);
        long lowerBoundMs = random.nextBoolean() ? Long.MIN_VALUE : random.nextLong(version + 2);
        WireWriter expected = new WireWriter();
        read.readItem(store, HUB, lowerBoundMs, Integer.MAX_VALUE, Integer.MAX_VALUE, expected);
        WireWriter actual = new WireWriter(0);
        if (reader.readCachedItem(heads, HUB, HUB.hash64(), lowerBoundMs, actual) >= 0) {
          hitCount++;
        } else {
          assertThat(reader.loadItem(heads, HUB, HUB.hash64(), lowerBoundMs, actual.clear()))
              .isNotNegative();
        }
        assertThat(decodeItem(actual, round % 2 == 0))
            .isEqualTo(decodeItem(expected, round % 2 == 0));
      }
    }
    assertThat(hitCount).isGreaterThan(500);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, ListHeadReader.MAX_LIMIT + 1})
  void replacedBoundsGiveTheParametersOfAStepWithThem(long limit) {
    Step step = Step.newBuilder().addLabels("paid").build();
    Step boundedStep = step.toBuilder().setFromMs(-1).setToMs(7).build();
    WireWriter original = new WireWriter();
    WireWriter expected = new WireWriter();
    ExpandParameters.write(step, 5, null, new ExpandOutput.Neighbors(), original);
    ExpandParameters.write(boundedStep, limit, null, new ExpandOutput.Neighbors(), expected);

    assertThat(
            ExpandParameters.replaceBounds(
                original.toByteArray(), limit, TimeWindow.of(boundedStep)))
        .isEqualTo(expected.toByteArray());
  }

  @Test
  void listHeadsOfAnEarlierLeadershipAreNotUsed() {
    beginExpansion(
        Step.newBuilder().addLabels("paid").build(), 5, null, new ExpandOutput.Neighbors(), 1000);
    try (OffHeapCache cache = new OffHeapCache(1 << 20, 1)) {
      CacheReader reader = new CacheReader(read, cache, 0);
      for (int term = 0; term < 2; term++) {
        try (StoreCache heads = new StoreCache(store, cache)) {
          assertThat(reader.readCachedItem(heads, HUB, HUB.hash64(), 0, new WireWriter()))
              .isNegative();
          reader.loadItem(heads, HUB, HUB.hash64(), 0, new WireWriter());
          assertThat(reader.readCachedItem(heads, HUB, HUB.hash64(), 0, new WireWriter())).isZero();
        }
      }
    }
  }

  private void beginListHeadExpansion(Random random, boolean hasTimestamps) {
    Step.Builder step =
        Step.newBuilder()
            .addLabels(random.nextBoolean() ? "paid" : "used")
            .setDirection(random.nextBoolean() ? Direction.IN : Direction.OUT);
    if (random.nextInt(4) == 0) {
      step.setFromMs(random.nextLong(version + 2));
    }
    if (random.nextInt(4) == 0) {
      step.setToMs(Math.max(step.getFromMs(), version + random.nextInt(-10, 3)));
    }
    if (random.nextInt(4) == 0) {
      step.setMaxDegree(random.nextInt(50));
    }
    onlyNeighbor = random.nextInt(5) == 0 ? createVertex(3) : new Slice();
    beginExpansion(
        step.build(),
        random.nextInt(1, random.nextBoolean() ? 8 : ListHeadReader.MAX_LIMIT + 1),
        null,
        hasTimestamps || !onlyNeighbor.isEmpty()
            ? new ExpandOutput.Timestamps()
            : new ExpandOutput.Neighbors(),
        Integer.MAX_VALUE);
    assertThat(read.readsCache()).isTrue();
  }

  /** Returns the examined edge count, the status, and the neighbors with their timestamps. */
  private static List<Object> decodeItem(WireWriter item, boolean hasTimestamps) {
    WireReader input = new WireReader(item.toByteArray());
    List<Object> values = new ArrayList<>(List.of(input.readInt()));
    Slice record = Slice.of(input.readRaw(input.readInt()));
    values.add(EdgeListReader.getStatus(record));
    EdgeListReader edges = new EdgeListReader();
    edges.open(record);
    while (edges.next()) {
      values.add(edges.getNeighbor().toUtf8String());
      values.add(hasTimestamps ? edges.getTimestampMs() : 0);
    }
    return values;
  }

  private void putIrregularEdge(Random random) {
    VertexId.Builder neighbor =
        VertexId.newBuilder().setLabel("account").setKey("a" + random.nextInt(20));
    PropertyMap.Builder properties = PropertyMap.newBuilder();
    Property.Builder amount =
        Property.newBuilder()
            .setName("amount")
            .setIntegerValue(random.nextLong() >> random.nextInt(64));
    switch (random.nextInt(30)) {
      case 0 -> neighbor.setLabel("L".repeat(random.nextInt(140)));
      case 1 -> neighbor.setKey("k".repeat(random.nextInt(140)));
      case 2 -> amount.setDoubleValue(0.5);
      case 3 -> amount.setName("other");
      case 4 ->
          properties
              .addPropertiesBuilder()
              .setName("age")
              .setStringValue("v".repeat(random.nextInt(140)));
      default -> {}
    }
    store
        .getMutations()
        .putEdge(
            HUB,
            random.nextBoolean() ? EdgeDirection.OUT : EdgeDirection.IN,
            Slice.of("paid"),
            Slice.of(neighbor.build().toByteArray()),
            Slice.of("k".repeat(random.nextInt(40))),
            ++version - random.nextInt(3),
            version,
            Slice.of(properties.addProperties(amount).build().toByteArray()));
  }

  @Test
  void recordThatExceedsTheByteLimitIsDroppedWhole() {
    Random random = new Random(1);
    IntStream.range(0, 100).forEach(_ -> changeRandomEdge(random));
    beginExpansion(BOTH, Long.MAX_VALUE, null, 200);

    assertThat(read.runSlice(store, Integer.MAX_VALUE)).isTrue();

    assertThat(read.getOutput().size()).isZero();
    assertThat(read.hasExceededEdgeLimit()).isFalse();
  }

  private void beginExpansion(Step step, long limit, @Nullable EdgePosition after, int maxBytes) {
    beginExpansion(step, limit, after, new ExpandOutput.Edges(null), maxBytes);
  }

  private void beginExpansion(
      Step step, long limit, @Nullable EdgePosition after, ExpandOutput output, int maxBytes) {
    WireWriter request = new WireWriter();
    LocalRead.writeLimits(Long.MAX_VALUE, maxBytes, request);
    WireWriter parameters = new WireWriter();
    ExpandParameters.write(step, limit, after, output, parameters);
    request.writeBytes(ExpandParameters.restrictToNeighbor(parameters.toByteArray(), onlyNeighbor));
    LocalRead.writeItem(HUB, Long.MIN_VALUE, request);
    read.close();
    read.begin(request.toByteArray());
  }

  private void changeRandomEdge(Random random) {
    Slice vertex = random.nextInt(10) == 0 ? createVertex(0) : HUB;
    EdgeDirection direction = random.nextBoolean() ? EdgeDirection.OUT : EdgeDirection.IN;
    Slice label = Slice.of(random.nextBoolean() ? "paid" : "used");
    Slice neighbor = createVertex(random.nextInt(20));
    Slice key = Slice.of(random.nextBoolean() ? "" : "k");
    if (random.nextInt(5) == 0) {
      store.getMutations().deleteEdge(vertex, direction, label, neighbor, key);
      return;
    }
    Property.Builder amount = Property.newBuilder().setName("amount").setIntegerValue(++version);
    Slice properties =
        Slice.of(PropertyMap.newBuilder().addProperties(amount).build().toByteArray());
    store
        .getMutations()
        .putEdge(vertex, direction, label, neighbor, key, random.nextInt(20), version, properties);
  }

  private static Slice createVertex(int index) {
    return Slice.of(
        VertexId.newBuilder().setLabel("account").setKey("a" + index).build().toByteArray());
  }
}
