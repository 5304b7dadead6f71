package io.raftgraph.graph.store;

import com.google.protobuf.CodedOutputStream;
import io.raftgraph.protocol.wire.WireWriter;

/** Writes the elements of one log entry in the form that {@link PackedElement} reads. */
public final class ElementPacker {
  private final SymbolTable symbols = new SymbolTable();
  private final Slice part = new Slice();
  private final WireWriter output;
  private long previousTimestampMs;
  private long previousVersion;
  private boolean hasRefusedLabel;

  public ElementPacker(WireWriter output) {
    this.output = output;
  }

  /** Starts an element. {@code vertex} must be a canonical id with a label and a key. */
  public void writeVertex(Slice vertex) {
    int keyOffset = VertexIds.getLabel(vertex, part).end() + 1;
    writeLabel(part.wrap(vertex.array(), vertex.offset(), keyOffset - vertex.offset()));
    output.writeRaw(vertex.array(), keyOffset, vertex.end() - keyOffset);
  }

  /** Follows {@link #writeVertex} if the element is an edge half. */
  public void writeEdge(Slice label, Slice neighbor, Slice key, long timestampMs, long version) {
    writeLabel(label);
    writeVertex(neighbor);
    key.writeDelimited(output);
    Varints.writeLong(output, CodedOutputStream.encodeZigZag64(timestampMs - previousTimestampMs));
    Varints.writeLong(output, CodedOutputStream.encodeZigZag64(version - previousVersion));
    previousTimestampMs = timestampMs;
    previousVersion = version;
  }

  /** Appends an encoded {@code PropertyMap}. */
  public void writeImage(Slice properties) {
    int start = output.beginDelimited();
    PropertyCodec.compress(properties, symbols, output);
    output.endDelimited(start);
  }

  /**
   * Returns false if the output is unusable, because a label was too long or the dictionary is
   * full.
   */
  public boolean isOutputValid() {
    return !hasRefusedLabel && symbols.getEntryCount() < SymbolTable.MAX_ENTRY_COUNT;
  }

  public void writeDictionary(WireWriter target) {
    symbols.writeTo(target);
  }

  private void writeLabel(Slice text) {
    int id = symbols.intern(text);
    hasRefusedLabel |= id == SymbolTable.ABSENT;
    output.writeVarint(id);
  }
}
