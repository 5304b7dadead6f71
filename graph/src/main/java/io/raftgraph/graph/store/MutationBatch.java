package io.raftgraph.graph.store;

import io.raftgraph.protocol.wire.WireWriter;

/**
 * Mutations that another thread encodes for {@link GraphStore#tryApplyBatch}, with copies of the
 * store's dictionaries. One thread at a time may use it.
 */
public final class MutationBatch extends MutationEncoder {
  /** Consecutive mutations of {@code batch}. */
  public record Range(MutationBatch batch, int offset, int length) {}

  private final int initialLabelCount;
  private boolean hasEdgeDeletion;

  /** The size of the batch when its symbols were last found to equal those of the store. */
  private int validatedBytes;

  /** The size of the batch at the last {@link #takeMutations}. */
  private int takenBytes;

  /** Called by the owner of {@code store}. The batch overwrites {@code buffer}. */
  public MutationBatch(GraphStore store, WireWriter buffer) {
    super(store.labels.copy(), store.propertyPrefixes.copy());
    output = buffer.clear();
    initialLabelCount = labels.getEntryCount();
  }

  /** Returns the mutations since the last call. */
  public Range takeMutations() {
    Range range = new Range(this, takenBytes, output.size() - takenBytes);
    takenBytes = output.size();
    return range;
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
        && store.propertyPrefixes.hasEqualRetiredIds(propertyPrefixes)
        && (!hasEdgeDeletion || store.labels.getEntryCount() == initialLabelCount);
  }

  @Override
  void finishMutation(byte kind, int vertexHash) {
    hasEdgeDeletion |= kind == DELETE_EDGE;
  }
}
