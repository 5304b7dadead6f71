package io.raftgraph.graph.traversal;

import static org.assertj.core.api.Assertions.assertThat;

import io.raftgraph.graph.store.GraphStore;
import io.raftgraph.graph.store.OffHeapCache;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.graph.store.StoreFixtures;
import io.raftgraph.protocol.v1.Filter;
import io.raftgraph.protocol.v1.PropertyMap;
import io.raftgraph.protocol.v1.Value;
import io.raftgraph.protocol.v1.VertexId;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;
import java.util.List;
import java.util.Random;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class VertexRowReaderTest {
  private static final Slice VERTEX = createVertex(0);

  @AutoClose private final GraphStore store = new GraphStore();
  private final LocalRead read = new LocalRead();

  @ParameterizedTest(name = "cache of {0} bytes")
  @ValueSource(ints = {1 << 10, 1 << 20})
  void cachedRowsGiveTheResultsOfTheStoreWhileVerticesChange(int cacheBytes) {
    Random random = new Random(cacheBytes);
    int hitCount = 0;
    try (OffHeapCache cache = new OffHeapCache(cacheBytes, 1);
        StoreCache rows = new StoreCache(store, cache)) {
      CacheReader reader = new CacheReader(read, cache, 0);
      for (int version = 1; version < 6000; version++) {
        if (version % 5 == 0) {
          changeRandomVertex(random, version);
        }
        if (version % 1500 == 700) {
          StoreFixtures.takeCheckpoint(store);
        }
        configureLookup(
            random.nextBoolean() ? null : createRiskFilter(random.nextInt(10)),
            random.nextBoolean() ? null : List.of("risk", "name").subList(0, random.nextInt(3)),
            false);
        Slice vertex = createVertex(random.nextInt(12));
        WireWriter expected = new WireWriter();
        read.readItem(store, vertex, 0, Integer.MAX_VALUE, Integer.MAX_VALUE, expected);
        WireWriter actual = new WireWriter(0);
        if (reader.readCachedItem(rows, vertex, vertex.hash64(), 0, actual) >= 0) {
          hitCount++;
        } else {
          reader.loadItem(rows, vertex, vertex.hash64(), 0, actual.clear());
        }
        assertThat(actual.toByteArray()).isEqualTo(expected.toByteArray());
      }
    }
    assertThat(hitCount).isGreaterThan(500);
  }

  @Test
  void rowIsNotUsedForAnotherVertexWithItsHashOrForAnotherView() {
    configureLookup(null, null, false);
    long hash = VERTEX.hash64();
    try (OffHeapCache cache = new OffHeapCache(1 << 20, 1);
        StoreCache rows = new StoreCache(store, cache);
        StoreCache otherRows = new StoreCache(store, cache)) {
      CacheReader reader = new CacheReader(read, cache, 0);
      reader.loadItem(rows, VERTEX, hash, 0, new WireWriter());

      assertThat(reader.readCachedItem(rows, VERTEX, hash, 0, new WireWriter())).isPositive();
      assertThat(reader.readCachedItem(otherRows, VERTEX, hash, 0, new WireWriter())).isNegative();
      assertThat(reader.readCachedItem(rows, createVertex(1), hash, 0, new WireWriter()))
          .isNegative();
    }
  }

  @Test
  void lookupOfDegreesBypassesTheCache() {
    configureLookup(null, null, true);
    assertThat(read.readsCache()).isFalse();
  }

  private void configureLookup(
      @Nullable Filter filter, @Nullable List<String> propertyNames, boolean includesDegrees) {
    WireWriter parameters = new WireWriter();
    GetVertexOperator.writeParameters(filter, propertyNames, includesDegrees, parameters);
    read.configureOperator(
        new WireReader(new WireWriter().writeBytes(parameters.toByteArray()).toByteArray()));
  }

  private void changeRandomVertex(Random random, long version) {
    Slice vertex = createVertex(random.nextInt(12));
    if (random.nextInt(4) == 0) {
      store.getMutations().deleteVertex(vertex);
      return;
    }
    PropertyMap.Builder properties = PropertyMap.newBuilder();
    properties
        .addPropertiesBuilder()
        .setName("name")
        .setStringValue("n".repeat(random.nextInt(350)));
    properties.addPropertiesBuilder().setName("risk").setIntegerValue(random.nextInt(10));
    store.getMutations().putVertex(vertex, version, Slice.of(properties.build().toByteArray()));
  }

  private static Filter createRiskFilter(int minRisk) {
    return Filter.newBuilder()
        .setProperty("risk")
        .setGte(Value.newBuilder().setIntegerValue(minRisk))
        .build();
  }

  private static Slice createVertex(int index) {
    return Slice.of(
        VertexId.newBuilder().setLabel("account").setKey("a" + index).build().toByteArray());
  }
}
