package io.raftgraph.graph.traversal;

import io.raftgraph.graph.store.PropertyReader;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.graph.store.Varints;
import io.raftgraph.protocol.v1.PropertyMap;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Selects the properties that a result contains. */
public final class Projection {
  private final SliceList names = new SliceList();
  private final PropertyReader reader = new PropertyReader();
  private final Predicate<Slice> nameFilter = names::contains;
  private boolean selectsAll;

  /** Returns the projection of {@code names}, or of all properties if it is null. */
  public static Projection of(@Nullable List<String> names) {
    WireWriter encoded = new WireWriter();
    write(names, encoded);
    Projection projection = new Projection();
    projection.read(new WireReader(encoded.array(), 0, encoded.size()));
    return projection;
  }

  /** Appends the entries of the encoded {@code propertyMap} as field {@code fieldNumber} (1-15). */
  public static void writeAsField(Slice propertyMap, int fieldNumber, WireWriter output) {
    int offset = output.size();
    propertyMap.writeTo(output);
    setFieldNumber(output.array(), offset, output.size(), fieldNumber);
  }

  /**
   * Makes the entries of the encoded {@code PropertyMap} from {@code start} to {@code end} field
   * {@code fieldNumber} (1-15).
   */
  static void setFieldNumber(byte[] array, int start, int end, int fieldNumber) {
    for (int offset = start; offset < end; offset = Varints.skipDelimited(array, offset + 1)) {
      array[offset] = Varints.getDelimitedTag(fieldNumber);
    }
  }

  /** Converts a request's list of names, in which empty means all, to one in which null does. */
  public static @Nullable List<String> selectNamedOrAll(List<String> requestedNames) {
    return requestedNames.isEmpty() ? null : requestedNames;
  }

  /** Writes the projection of {@code names}, or of all properties if it is null. */
  static void write(@Nullable List<String> names, WireWriter output) {
    output.writeBoolean(names == null);
    if (names != null) {
      SliceList.write(names, output);
    }
  }

  void read(WireReader input) {
    selectsAll = input.readBoolean();
    if (!selectsAll) {
      names.read(input);
    }
  }

  /** Returns null if all names are selected. */
  public @Nullable Predicate<Slice> getNameFilter() {
    return selectsAll ? null : nameFilter;
  }

  boolean selectsNone() {
    return !selectsAll && names.isEmpty();
  }

  /** Appends the selected entries of the encoded {@code propertyMap}. */
  void writeSelected(Slice propertyMap, WireWriter output) {
    if (selectsAll) {
      propertyMap.writeTo(output);
      return;
    }
    reader.wrap(propertyMap);
    while (reader.next()) {
      if (names.contains(reader.name())) {
        reader.encoded().writeField(output, PropertyMap.PROPERTIES_FIELD_NUMBER);
      }
    }
  }
}
