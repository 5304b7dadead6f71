package io.raftgraph.graph.store;

import static io.raftgraph.graph.store.StoreFixtures.createVertexId;
import static io.raftgraph.graph.store.StoreFixtures.encodeMessage;

import io.raftgraph.graph.store.GraphModel.Identity;
import io.raftgraph.graph.store.GraphModel.ListName;
import io.raftgraph.protocol.v1.Property;
import io.raftgraph.protocol.v1.PropertyMap;
import io.raftgraph.protocol.v1.VertexId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SortedSet;
import java.util.TreeSet;

/**
 * Draws graph elements: a few long lists, many short ones, and the extremes of each field. New
 * labels and property names appear throughout a run, so older layers lack their symbols.
 */
final class GraphGenerator {
  /** Includes labels that are too long for the dictionary. */
  private static final List<String> LABELS =
      List.of("b", "a", "ab", "é", "", "L".repeat(200), "K".repeat(129));

  private static final List<String> PROPERTY_NAMES =
      List.of("", "amount", "channel", "n".repeat(150), "risk");

  /** One for each stored form of a key. */
  private static final List<String> KEY_SUFFIXES =
      List.of(
          "",
          "0123456789abcdef",
          "_Card-x",
          "123e4567-e89b-42d3-a456-426614174000",
          "@example.com",
          "é",
          "123E4567-E89B-42D3-A456-426614174000");

  private static final List<VertexId> COLLIDING_VERTICES = findHashCollisions();

  private static final int MEAN_DRAWS_PER_NAME = 120;

  private final Random random;
  private final int timestampMode;
  private long clockMs = 1_700_000_000_000L;
  private String newestName = "m";

  GraphGenerator(Random random, int timestampMode) {
    this.random = random;
    this.timestampMode = timestampMode;
  }

  <T> T pickElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }

  VertexId nextVertex() {
    return random.nextInt(8) == 0
        ? pickElement(COLLIDING_VERTICES)
        : createVertexId(nextLabel(), nextKey(60));
  }

  ListName nextList() {
    EdgeDirection direction = pickElement(List.of(EdgeDirection.values()));
    return random.nextInt(3) == 0
        ? new ListName(nextVertex(), direction, nextLabel())
        : new ListName(COLLIDING_VERTICES.getFirst(), direction, "paid");
  }

  Identity nextIdentity() {
    return new Identity(nextVertex(), nextKey(4));
  }

  long nextTimestamp() {
    if (random.nextInt(200) == 0 && timestampMode > 1) {
      return pickElement(List.of(Long.MIN_VALUE, -1L, Long.MAX_VALUE - 1));
    }
    return switch (timestampMode) {
      case 0 -> ++clockMs - (random.nextInt(20) == 0 ? random.nextInt(500) : 0);
      case 1 -> --clockMs;
      case 2 -> 0;
      default -> random.nextInt(300);
    };
  }

  PropertyMap nextProperties() {
    PropertyMap.Builder properties = PropertyMap.newBuilder();
    SortedSet<String> names = new TreeSet<>(PROPERTY_NAMES);
    names.add(nextRecentName());
    for (String name : names) {
      Property.Builder property = Property.newBuilder().setName(name);
      switch (random.nextInt(name.length() > 100 ? 100 : 12)) {
        case 0 -> property.setIntegerValue(random.nextLong() >> random.nextInt(64));
        case 1 -> property.setDoubleValue(random.nextGaussian());
        case 2 -> property.setBooleanValue(random.nextBoolean());
        case 3 ->
            property.setStringValue(
                "v".repeat(random.nextInt(random.nextInt(40) == 0 ? 20_000 : 9)));
        case 4 -> property.getListValueBuilder().addValuesBuilder().setIntegerValue(7);
        default -> {
          continue;
        }
      }
      properties.addProperties(property);
    }
    return properties.build();
  }

  private String nextLabel() {
    return random.nextInt(3) == 0 ? nextRecentName() : pickElement(LABELS);
  }

  /** Returns the newest name, or sometimes a new one that sorts anywhere among the others. */
  private String nextRecentName() {
    if (random.nextInt(MEAN_DRAWS_PER_NAME) == 0) {
      newestName = Integer.toString(random.nextInt(1 << 30), Character.MAX_RADIX);
    }
    return newestName;
  }

  private String nextKey(int distinctCount) {
    int number = random.nextInt(distinctCount);
    return number == 0
        ? ""
        : Integer.toString(number).repeat(number == 7 ? 300 : 1)
            + KEY_SUFFIXES.get(number % KEY_SUFFIXES.size());
  }

  /** Returns pairs of vertices whose scan hashes are equal. */
  private static List<VertexId> findHashCollisions() {
    Map<Integer, VertexId> verticesByHash = new HashMap<>();
    List<VertexId> collisions = new ArrayList<>();
    for (int number = 0; collisions.size() < 6; number++) {
      VertexId vertex = createVertexId("a", "c" + number);
      VertexId previous = verticesByHash.put(VertexIds.hash(encodeMessage(vertex)), vertex);
      if (previous != null) {
        collisions.addAll(List.of(previous, vertex));
      }
    }
    return collisions;
  }
}
