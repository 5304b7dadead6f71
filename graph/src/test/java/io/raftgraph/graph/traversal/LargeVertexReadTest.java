package io.raftgraph.graph.traversal;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.raftgraph.graph.store.EdgeCursor;
import io.raftgraph.graph.store.EdgeDirection;
import io.raftgraph.graph.store.GraphStore;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.graph.store.StoreFixtures;
import io.raftgraph.protocol.v1.Direction;
import io.raftgraph.protocol.v1.Filter;
import io.raftgraph.protocol.v1.PropertyMap;
import io.raftgraph.protocol.v1.Step;
import io.raftgraph.protocol.v1.VertexId;
import io.raftgraph.protocol.wire.WireWriter;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Reads vertices with very many labels or properties. */
final class LargeVertexReadTest {
  private static final int LABEL_COUNT = 4000;
  private static final Slice EMPTY = new Slice();
  private static final Slice HUB =
      Slice.of(VertexId.newBuilder().setLabel("account").setKey("hub").build().toByteArray());

  @AutoClose private final GraphStore store = new GraphStore();
  @AutoClose private final LocalRead read = new LocalRead();

  @Test
  void everyListOfALargeHeaderIsFoundAfterEachCheckpoint() {
    for (int parity = 0; parity < 2; parity++) {
      putLabels(parity);
      EdgeCursor edges = new EdgeCursor();
      for (int number = 0; number < LABEL_COUNT; number++) {
        boolean exists =
            edges.find(store, HUB, EdgeDirection.OUT, Slice.of(getLabel(number)), HUB, EMPTY);
        assertThat(exists ? edges.timestampMs() : -1).isEqualTo(number % 2 <= parity ? number : -1);
      }
    }
  }

  @Test
  void cursorsDoNotCopyALargeHeader() {
    putLabels(0);
    List<String> labels = IntStream.range(0, 256).mapToObj(LargeVertexReadTest::getLabel).toList();
    WireWriter parameters = new WireWriter();
    ExpandParameters.write(
        Step.newBuilder().setDirection(Direction.BOTH).addAllLabels(labels).build(),
        1,
        null,
        new ExpandOutput.Neighbors(),
        parameters);
    beginRead(parameters, 1);
    ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
    long startBytes = threads.getCurrentThreadAllocatedBytes();
    assertThat(read.runSlice(store, Integer.MAX_VALUE)).isTrue();
    assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes).isLessThan(32 << 20);
  }

  @Test
  void sliceEndsAfterOneLargeRow() {
    PropertyMap.Builder properties = PropertyMap.newBuilder();
    IntStream.range(10_000, 60_000)
        .forEach(
            number ->
                properties.addPropertiesBuilder().setName("p" + number).setIntegerValue(number));
    store.getMutations().putVertex(HUB, 1, Slice.of(properties.build().toByteArray()));
    Filter.Builder filter = Filter.newBuilder();
    IntStream.range(59_999, 60_100)
        .forEach(
            number ->
                filter
                    .getOrBuilder()
                    .addFiltersBuilder()
                    .setProperty("p" + number)
                    .getEqBuilder()
                    .setIntegerValue(number));
    WireWriter parameters = new WireWriter();
    GetVertexOperator.writeParameters(filter.build(), List.of(), false, parameters);
    beginRead(parameters, 8);
    int sliceCount = 1;
    while (!read.runSlice(store, 512)) {
      sliceCount++;
    }
    assertThat(sliceCount).isEqualTo(8);
    assertThat(read.getOutput().size()).as("the filter accepts").isGreaterThan(8 * Integer.BYTES);
  }

  private void beginRead(WireWriter parameters, int itemCount) {
    WireWriter request = new WireWriter();
    LocalRead.writeLimits(Long.MAX_VALUE, Integer.MAX_VALUE, request);
    request.writeBytes(parameters.toByteArray());
    IntStream.range(0, itemCount).forEach(_ -> LocalRead.writeItem(HUB, Long.MIN_VALUE, request));
    read.begin(request.toByteArray());
  }

  private void putLabels(int parity) {
    for (int number = parity; number < LABEL_COUNT; number += 2) {
      store
          .getMutations()
          .insertEdge(
              HUB,
              EdgeDirection.OUT,
              Slice.of(getLabel(number)),
              HUB,
              EMPTY,
              number,
              1 + number,
              EMPTY);
    }
    StoreFixtures.takeCheckpoint(store);
  }

  private static String getLabel(int number) {
    return number + "x".repeat(250 - number % 7);
  }
}
