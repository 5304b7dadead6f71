package io.raftgraph.graph.traversal;

import static io.raftgraph.graph.store.EdgeDirection.IN;
import static org.assertj.core.api.Assertions.assertThat;

import io.raftgraph.graph.store.EdgeCursor;
import io.raftgraph.graph.store.GraphStore;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.graph.store.StoreFixtures;
import io.raftgraph.graph.store.WindowReader;
import io.raftgraph.protocol.v1.PropertyMap;
import io.raftgraph.protocol.v1.VertexId;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Real threads compare summaries with a scan, while the owner changes and rebuilds them. */
final class WindowReadRaceTest {
  private static final Slice HUB = encodeVertex("hub");
  private static final Slice LABEL = Slice.of("paid");
  private static final List<Slice> NAMES = List.of(Slice.of("amount"));
  private static final int KEY_COUNT = 3000;
  private static final int TIMESTAMP_COUNT = 500;
  private static final int READ_COUNT = Integer.getInteger("readCount", 2000);

  @AutoClose private final GraphStore store = new GraphStore();
  private final Random random = new Random(1);
  private final AtomicInteger summarizedCount = new AtomicInteger();
  private volatile boolean isFinished;
  private long version;

  @Test
  void summariesEqualAScanInEverySharedRead() {
    IntStream.range(0, KEY_COUNT).forEach(this::putEdge);
    declareAggregates();
    store.startSharing();
    try (ExecutorService threads = Executors.newCachedThreadPool()) {
      List<CompletableFuture<Void>> readers =
          IntStream.range(0, 2)
              .mapToObj(seed -> CompletableFuture.runAsync(() -> readWindows(seed), threads))
              .toList();
      try {
        while (summarizedCount.get() < READ_COUNT
            && readers.stream().noneMatch(CompletableFuture::isDone)) {
          changeStore();
          LockSupport.parkNanos(1);
        }
      } finally {
        isFinished = true;
      }
      readers.forEach(CompletableFuture::join);
    }
  }

  private void changeStore() {
    switch (random.nextInt(50)) {
      case 0 -> assertThat(StoreFixtures.takeCheckpoint(store)).isNotEmpty();
      case 1 -> {
        store.getWindowSummaries().setSummarizers(Map.of());
        declareAggregates();
      }
      case 2, 3, 4 -> store.getWindowSummaries().extendSummaries(HUB, IN, LABEL);
      default ->
          store.runUpdate(
              () -> {
                random.ints(3, 0, KEY_COUNT).forEach(this::putEdge);
                Slice neighbor = encodeVertex("n" + random.nextInt(KEY_COUNT));
                store.getMutations().deleteEdge(HUB, IN, LABEL, neighbor, new Slice());
              });
    }
  }

  private void declareAggregates() {
    store
        .getWindowSummaries()
        .setSummarizers(PropertySummaries.createSummarizers(Map.of(LABEL, NAMES)));
  }

  private void putEdge(int key) {
    PropertyMap.Builder properties = PropertyMap.newBuilder();
    properties.addPropertiesBuilder().setName("amount").setIntegerValue(random.nextInt());
    store
        .getMutations()
        .putEdge(
            HUB,
            IN,
            LABEL,
            encodeVertex("n" + key),
            new Slice(),
            random.nextInt(TIMESTAMP_COUNT),
            ++version,
            Slice.of(properties.build().toByteArray()));
  }

  private void readWindows(int seed) {
    Random windows = new Random(seed);
    WindowReader reader = new WindowReader();
    EdgeCursor cursor = new EdgeCursor();
    PropertySummaries total = new PropertySummaries(NAMES);
    while (!isFinished) {
      int fromMs = windows.nextInt(TIMESTAMP_COUNT);
      int toMs = fromMs + windows.nextInt(TIMESTAMP_COUNT);
      if (!store.tryBeginSharedRead()) {
        LockSupport.parkNanos(1);
        continue;
      }
      try {
        if (reader.readWindow(store, HUB, IN, LABEL, fromMs, toMs, total)) {
          byte[] summarized = total.takeSummary();
          cursor.open(store, HUB, IN, LABEL, fromMs, toMs);
          while (cursor.next()) {
            total.addEdge(cursor);
          }
          assertThat(summarized).isEqualTo(total.takeSummary());
          summarizedCount.incrementAndGet();
        }
      } finally {
        store.endSharedRead();
      }
    }
  }

  private static Slice encodeVertex(String key) {
    return Slice.of(VertexId.newBuilder().setLabel("account").setKey(key).build().toByteArray());
  }
}
