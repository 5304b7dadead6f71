package io.raftgraph.graph.store;

import io.raftgraph.protocol.wire.WireWriter;

/**
 * Mutations that another thread encodes for {@link GraphStore#addToBacklog}, with copies of the
 * store's dictionaries. One thread at a time may use it.
 */
public final class MutationBatch implements GraphMutations {
  final WireWriter output = new WireWriter(0);

  private final SymbolTable labels;
  private final SymbolTable propertyPrefixes;
  private final int initialLabelCount;
  private final MutationEncoder encoder;
  private boolean hasEdgeDeletion;

  /** The size of the batch when its symbols were last found to equal those of the store. */
  private int validatedBytes;

  /** Called by the owner of {@code store}. */
  public MutationBatch(GraphStore store) {
    labels = store.labels.copy();
    propertyPrefixes = store.propertyPrefixes.copy();
    initialLabelCount = labels.getEntryCount();

    encoder = new MutationEncoder(labels, propertyPrefixes);
  }

  /** Allocates {@code byteCount} bytes for an empty batch. */
  public void reserveCapacity(int byteCount) {
    output.reserve(byteCount);
    output.clear();
  }

  public int getSizeBytes() {
    return output.size();
  }

  /**
   * Returns whether {@code store} would produce the same bytes now. Only the store may number a new
   * symbol, and a deletion names a label inline until that label has a number.
   */
  boolean isValidFor(GraphStore store) {
    if (validatedBytes != output.size()
        && store.labels.startsWith(labels)
        && store.propertyPrefixes.startsWith(propertyPrefixes)) {
      validatedBytes = output.size();
    }
    return validatedBytes == output.size()
        && (!hasEdgeDeletion || store.labels.getEntryCount() == initialLabelCount);
  }

  @Override
  public void putVertex(Slice vertex, long version, Slice properties) {
    encoder.writeVertex(vertex, version, properties, output);
  }

  @Override
  public void deleteVertex(Slice vertex) {
    encoder.writeVertex(vertex, 0, new Slice(), output);
  }

  @Override
  public void insertEdge(
      Slice vertex,
      EdgeDirection direction,
      Slice label,
      Slice neighbor,
      Slice key,
      long timestampMs,
      long version,
      Slice properties) {
    encoder.writeEdge(
        MutationEncoder.INSERT_EDGE,
        vertex,
        direction,
        label,
        neighbor,
        key,
        timestampMs,
        version,
        properties,
        output);
  }

  @Override
  public void putEdge(
      Slice vertex,
      EdgeDirection direction,
      Slice label,
      Slice neighbor,
      Slice key,
      long timestampMs,
      long version,
      Slice properties) {
    encoder.writeEdge(
        MutationEncoder.PUT_EDGE,
        vertex,
        direction,
        label,
        neighbor,
        key,
        timestampMs,
        version,
        properties,
        output);
  }

  @Override
  public void deleteEdge(
      Slice vertex, EdgeDirection direction, Slice label, Slice neighbor, Slice key) {
    hasEdgeDeletion = true;
    encoder.writeEdgeDeletion(vertex, direction, label, neighbor, key, output);
  }
}
