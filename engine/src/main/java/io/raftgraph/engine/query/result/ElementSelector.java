package io.raftgraph.engine.query.result;

import io.raftgraph.graph.store.Slice;
import io.raftgraph.graph.store.Varints;
import io.raftgraph.protocol.v1.TraverseResponse;
import io.raftgraph.protocol.wire.WireWriter;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;

/**
 * Applies a {@link ResultSelection} to the elements of one response. It takes each element back out
 * of the response, and holds only the first {@code result_limit} in the requested order.
 */
public final class ElementSelector {
  /** The estimated heap size of a held element without its bytes, and of each of its sort keys. */
  private static final int OBJECT_BYTES = 128;

  private record Element(List<Slice> values, long sequence, byte[] field) {
    /** A sort key may be a copy of a part of the field. */
    long getMemoryBytes() {
      return OBJECT_BYTES * (1L + values.size()) + 2L * field.length;
    }
  }

  private final ResultSelection selection;
  private final SortedSet<Element> elements;
  private long matchCount;

  public ElementSelector(ResultSelection selection) {
    this.selection = selection;
    this.elements =
        new TreeSet<>(
            Comparator.comparing(Element::values, selection::compareElements)
                .thenComparingLong(Element::sequence));
  }

  /**
   * Removes the last field of {@code response}, which begins at {@code offset}, and returns the
   * growth of the held memory in bytes.
   */
  public long takeElement(WireWriter response, int offset) {
    byte[] field = Arrays.copyOfRange(response.array(), offset, response.size());
    response.truncate(offset);
    List<Slice> values = selection.readValues(Varints.wrapDelimited(field, 1, new Slice()));
    if (!selection.acceptsElement(values)) {
      return 0;
    }
    Element element = new Element(values, matchCount++, field);
    boolean isFull = elements.size() == selection.getLimit();
    if (isFull && selection.compareElements(values, elements.last().values()) >= 0) {
      return 0;
    }
    elements.add(element);
    return element.getMemoryBytes() - (isFull ? elements.removeLast().getMemoryBytes() : 0);
  }

  public int getHeldCount() {
    return elements.size();
  }

  public void writeResultCount(WireWriter response) {
    response.writeVarintField(TraverseResponse.RESULT_COUNT_FIELD_NUMBER, matchCount);
  }

  /** Moves the first held element to {@code response}, and returns the bytes that this frees. */
  public long writeFirstElement(WireWriter response) {
    Element element = elements.removeFirst();
    response.writeRaw(element.field);
    return element.getMemoryBytes();
  }
}
