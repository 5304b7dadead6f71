package io.raftgraph.graph.store;

import io.raftgraph.protocol.wire.WireWriter;

/** Encodes records and positions into one buffer. A result is valid until the next call. */
final class EdgeRecordEncoder {
  /** The last result. */
  final EdgeRecord record = new EdgeRecord();

  private final WireWriter output = new WireWriter();
  private final Slice field = new Slice();
  private final PropertyCodec propertyCodec = new PropertyCodec();

  /** Returns the position before all records with {@code timestampMs}. */
  EdgeRecord encodeTimestamp(long timestampMs) {
    return finishRecord(EdgeRecord.beginRecord(timestampMs, output.clear()));
  }

  EdgeRecord encodePosition(GraphView view, long timestampMs, Slice neighbor, Slice key) {
    int bodyOffset = EdgeRecord.beginRecord(timestampMs, output.clear());
    SymbolTable.writeSymbol(view.labels.findId(VertexIds.getLabel(neighbor, field)), field, output);
    writeKeys(neighbor, key);
    return finishRecord(bodyOffset);
  }

  /** Adds new names to the dictionaries of {@code store}. */
  EdgeRecord encodeRecord(
      GraphStore store,
      long timestampMs,
      Slice neighbor,
      Slice key,
      long version,
      Slice properties) {
    int bodyOffset = EdgeRecord.beginRecord(timestampMs, output.clear());
    SymbolTable.writeSymbol(
        store.labels.intern(VertexIds.getLabel(neighbor, field)), field, output);
    writeKeys(neighbor, key);
    propertyCodec.compress(properties, store.propertyPrefixes, output.writeVarint(version));
    return finishRecord(bodyOffset);
  }

  /** Returns the stored form of {@code properties} alone, as a vertex row holds them. */
  WireWriter compressProperties(GraphStore store, Slice properties) {
    propertyCodec.compress(properties, store.propertyPrefixes, output.clear());
    return output;
  }

  private void writeKeys(Slice neighbor, Slice key) {
    VertexIds.getKey(neighbor, field).writeDelimited(output);
    key.writeDelimited(output);
  }

  private EdgeRecord finishRecord(int bodyOffset) {
    output.endDelimited(bodyOffset);
    return record.wrap(output.array(), 0);
  }
}
