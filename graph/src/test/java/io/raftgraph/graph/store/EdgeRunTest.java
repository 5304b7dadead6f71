package io.raftgraph.graph.store;

import static io.raftgraph.graph.store.EdgeDirection.OUT;
import static io.raftgraph.graph.store.StoreFixtures.encodeAccount;
import static io.raftgraph.graph.store.StoreFixtures.encodeMessage;
import static org.assertj.core.api.Assertions.assertThat;

import io.raftgraph.protocol.v1.Property;
import io.raftgraph.protocol.v1.PropertyMap;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

class EdgeRunTest {
  private static final Slice SOURCE = encodeAccount("source");
  private static final Slice LABEL = Slice.of("transfer");
  private static final Slice AMOUNT = Slice.of("amount");

  private final GraphStore store = new GraphStore();
  private final EdgeCursor edges = new EdgeCursor();
  private final EdgeRun run = new EdgeRun();
  private long timestampMs = 1_700_000_000_000L;

  /** A run starts after the edge of its cursor. */
  @BeforeEach
  void appendFirstEdge() {
    appendEdge("first", "");
  }

  @AfterEach
  void closeStore() {
    store.close();
  }

  @ParameterizedTest
  @CsvSource({
    "a, 1",
    "a, 16",
    "a, 64",
    "Z, 17",
    "@, 64",
    "é, 8",
    "é, 40",
    "123e4567-e89b-42d3-a456-426614174000, 1"
  })
  void keysOfEachStoredFormAreWrittenUnchanged(String character, int count) {
    String key = character.repeat(count);
    appendEdge(key, "");
    appendEdge("neighbor", key);
    beginRun();
    byte[] target = new byte[2 * EdgeRun.MAX_FIELD_BYTES];

    assertThat(run.next()).isTrue();
    assertThat(run.writeNeighbor(target, 0)).isEqualTo(1 + encodeAccount(key).length());
    assertThat(Varints.wrapDelimited(target, 0, new Slice())).isEqualTo(encodeAccount(key));
    assertThat(run.next()).isTrue();
    assertThat(run.writeKey(target, 0)).isEqualTo(1 + Slice.of(key).length());
    assertThat(Varints.wrapDelimited(target, 0, new Slice())).isEqualTo(Slice.of(key));
  }

  static Stream<List<Property>> getUnsupportedProperties() {
    return Stream.of(
        List.of(),
        List.of(createInteger("fee", 1)),
        List.of(createInteger("amount", Long.MAX_VALUE)),
        List.of(Property.newBuilder().setName("amount").setDoubleValue(1).build()));
  }

  @ParameterizedTest
  @MethodSource("getUnsupportedProperties")
  void sumStopsBeforeAnEdgeWithoutASmallInteger(List<Property> properties) {
    appendEdge("a", "", createInteger("amount", -5));
    appendEdge("b", "key", createInteger("age", 100), createInteger("amount", 1L << 54));
    appendEdge("c", "", properties.toArray(Property[]::new));
    appendEdge("d", "", createInteger("amount", 7));
    beginRun();

    assertThat(run.sumIntegers(run.findIntegerSymbol(AMOUNT), 10)).isEqualTo(2);
    assertThat(run.getSum()).isEqualTo((1L << 54) - 5);
    edges.endRun(run);
    assertThat(edges.next()).isTrue();
    assertThat(edges.neighbor()).isEqualTo(encodeAccount("c"));
  }

  private void beginRun() {
    edges.open(store, SOURCE, OUT, LABEL).next();
    edges.beginRun(run, Long.MIN_VALUE);
  }

  private void appendEdge(String neighborKey, String key, Property... properties) {
    store
        .getMutations()
        .insertEdge(
            SOURCE,
            OUT,
            LABEL,
            encodeAccount(neighborKey),
            Slice.of(key),
            timestampMs--,
            1,
            encodeMessage(PropertyMap.newBuilder().addAllProperties(List.of(properties)).build()));
  }

  private static Property createInteger(String name, long value) {
    return Property.newBuilder().setName(name).setIntegerValue(value).build();
  }
}
