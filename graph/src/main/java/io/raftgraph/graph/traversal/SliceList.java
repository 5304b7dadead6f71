package io.raftgraph.graph.traversal;

import io.raftgraph.graph.store.Slice;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;

/**
 * A reusable list of labels, property names or ids, viewed in place in an operator's parameters.
 */
final class SliceList {
  private final List<Slice> slices = new ArrayList<>();
  private int size;

  /** Writes {@code texts} without duplicates, sorted by their UTF-8 bytes. */
  static void write(List<String> texts, WireWriter output) {
    if (texts.size() > 1) {
      writeSorted(texts.stream().map(Slice::of), output);
    } else if (texts.isEmpty()) {
      output.writeVarint(0);
    } else {
      output.writeVarint(1).writeString(texts.getFirst());
    }
  }

  static void writeSorted(Stream<Slice> elements, WireWriter output) {
    List<Slice> sorted = elements.distinct().sorted().toList();
    output.writeVarint(sorted.size());
    sorted.forEach(element -> element.writeDelimited(output));
  }

  void read(WireReader input) {
    size = input.readVarint32();
    for (int index = 0; index < size; index++) {
      if (index == slices.size()) {
        slices.add(new Slice());
      }
      slices.get(index).readDelimited(input);
    }
  }

  int size() {
    return size;
  }

  boolean isEmpty() {
    return size == 0;
  }

  Slice get(int index) {
    return slices.get(index);
  }

  boolean contains(Slice text) {
    return size == 1
        ? slices.getFirst().equals(text)
        : Collections.binarySearch(slices.subList(0, size), text) >= 0;
  }
}
