package io.raftgraph.bulk.lookup;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.node.TextNode;
import com.google.common.primitives.Bytes;
import com.google.common.primitives.Longs;
import io.raftgraph.bulk.BulkException;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.protocol.v1.Value;
import io.raftgraph.protocol.v1.ValueList;
import java.io.Closeable;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Unites the values of Neptune rows that repeat a vertex id, because a Neptune vertex property is a
 * set unless its header says {@code (single)}. The last row that has a property writes all its
 * values.
 */
public final class PropertySets implements Closeable {
  /** Each value is a row id followed by an encoded {@link Value}. */
  private final MappedMultimap values = new MappedMultimap();

  /** The value that one row gives a property. */
  public record Member(String vertexKey, String property, long rowId, Value value) {
    /** Identifies the set, and describes it in a message. */
    private String getSetName() {
      return "property " + new TextNode(property) + " of the vertex " + new TextNode(vertexKey);
    }
  }

  PropertySets() throws IOException {}

  public void addMember(Member member) {
    values.addEntry(
        member.getSetName(),
        Bytes.concat(Longs.toByteArray(member.rowId), member.value.toByteArray()));
  }

  /** Throws if a property that is not an array has different values. */
  public void buildTable() throws IOException {
    values.buildTable();
    values.forEachEntry(
        (name, entry) -> {
          Value value = decodeValue(entry);
          Value first = decodeValue(requireNonNull(values.findFirstValue(name)));
          if (!value.equals(first) && !(value.hasListValue() && first.hasListValue())) {
            throw new BulkException(
                "several rows give the "
                    + name
                    + " different values; --type COLUMN:TYPE[] keeps all of them, and --type COLUMN:TYPE the last");
          }
        });
  }

  /**
   * Returns all values of the set of {@code member}, or null if a later row writes them.
   * Thread-safe.
   */
  public @Nullable Value findUnion(Member member) {
    byte[] last = values.findLastValue(member.getSetName());
    if (last == null || !member.value.hasListValue()) {
      return member.value;
    } else if (Longs.fromByteArray(last) != member.rowId) {
      return null;
    }
    List<Value> union =
        values
            .streamValues(member.getSetName())
            .flatMap(entry -> decodeValue(entry).getListValue().getValuesList().stream())
            .distinct()
            .toList();
    return Value.newBuilder().setListValue(ValueList.newBuilder().addAllValues(union)).build();
  }

  @Override
  public void close() throws IOException {
    values.close();
  }

  private static Value decodeValue(byte[] entry) {
    return Slice.of(Arrays.copyOfRange(entry, Long.BYTES, entry.length))
        .parseMessage(Value.parser());
  }
}
