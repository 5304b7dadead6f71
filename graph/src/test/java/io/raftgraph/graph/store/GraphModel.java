package io.raftgraph.graph.store;

import static io.raftgraph.graph.store.StoreFixtures.encodeMessage;

import com.google.protobuf.ByteString;
import io.raftgraph.protocol.v1.PropertyMap;
import io.raftgraph.protocol.v1.VertexId;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/** The expected content of a store, in plain collections. */
final class GraphModel {
  private static final Comparator<ByteString> BYTE_ORDER =
      ByteString.unsignedLexicographicalComparator();
  static final Comparator<Half> LIST_ORDER =
      Comparator.comparingLong(Half::timestampMs)
          .reversed()
          .thenComparing(half -> half.identity().neighbor().getLabelBytes(), BYTE_ORDER)
          .thenComparing(half -> half.identity().neighbor().getKeyBytes(), BYTE_ORDER)
          .thenComparing(half -> ByteString.copyFromUtf8(half.identity().key()), BYTE_ORDER);

  record ListName(VertexId vertex, EdgeDirection direction, String label) {
    Slice encodeVertex() {
      return encodeMessage(vertex);
    }

    Slice encodeLabel() {
      return Slice.of(label);
    }
  }

  record Identity(VertexId neighbor, String key) {
    Slice encodeNeighbor() {
      return encodeMessage(neighbor);
    }

    Slice encodeKey() {
      return Slice.of(key);
    }
  }

  record Half(
      ListName list, Identity identity, long timestampMs, long version, PropertyMap properties) {}

  record Row(VertexId vertex, long version, PropertyMap properties) {}

  final Map<VertexId, Row> vertices = new HashMap<>();
  private final Map<ListName, Map<Identity, Half>> lists = new LinkedHashMap<>();

  static Half readHalf(ListName list, EdgeCursor cursor) {
    Identity identity =
        new Identity(
            cursor.neighbor().parseMessage(VertexId.parser()), cursor.key().toUtf8String());
    return new Half(
        list,
        identity,
        cursor.timestampMs(),
        cursor.version(),
        cursor.properties().parseMessage(PropertyMap.parser()));
  }

  /** Returns a {@link Row} or a {@link Half}. */
  static Record readRow(RowCursor cursor) {
    VertexId vertex = cursor.vertex().parseMessage(VertexId.parser());
    PropertyMap properties = cursor.properties().parseMessage(PropertyMap.parser());
    if (cursor.isVertex()) {
      return new Row(vertex, cursor.version(), properties);
    }
    return new Half(
        new ListName(vertex, cursor.direction(), cursor.label().toUtf8String()),
        new Identity(
            cursor.neighbor().parseMessage(VertexId.parser()), cursor.key().toUtf8String()),
        cursor.timestampMs(),
        cursor.version(),
        properties);
  }

  Map<Identity, Half> getList(ListName name) {
    return lists.computeIfAbsent(name, _ -> new LinkedHashMap<>());
  }

  List<Half> getSortedHalves(ListName name, Predicate<Half> filter) {
    return getList(name).values().stream().filter(filter).sorted(LIST_ORDER).toList();
  }

  Set<Record> getAllRows() {
    Set<Record> rows = new HashSet<>(vertices.values());
    lists.values().forEach(list -> rows.addAll(list.values()));
    return rows;
  }
}
