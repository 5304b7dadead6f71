package io.raftgraph.graph.store;

import io.raftgraph.protocol.wire.WireWriter;
import io.raftgraph.storage.file.Buffers;
import java.util.Arrays;

/**
 * Mutations that another thread encodes and partitions for {@link GraphStore#addToBacklog}, with
 * copies of the store's dictionaries. One thread at a time may use it.
 */
public final class MutationBatch extends MutationEncoder {
  private static final int INITIAL_CAPACITY = 256;

  private final int initialLabelCount;
  private boolean hasEdgeDeletion;

  /** The size of the batch when its symbols were last found to equal those of the store. */
  private int validatedBytes;

  /** The bounds of the mutations since the last {@link #takeMutations}. */
  private int[] offsets = new int[INITIAL_CAPACITY];

  private int count;

  /** Called by the owner of {@code store}. The batch overwrites {@code buffer}. */
  public MutationBatch(GraphStore store, WireWriter buffer) {
    super(store.labels.copy(), store.propertyPrefixes.copy());
    output = buffer.clear();
    initialLabelCount = labels.getEntryCount();
  }

  /** Returns the mutations since the last call, after a stable counting sort by partition. */
  @SuppressWarnings("ByteBufferBackingArray") // The scratch buffer is no slice.
  public PartitionedMutations takeMutations() {
    int startOffset = offsets[0];
    int length = output.size() - startOffset;
    byte[] array = output.array();
    byte[] unsorted = Buffers.getScratchBuffer(length).put(array, startOffset, length).array();
    int[] bounds = computePartitionEnds();
    for (int index = count - 1; index >= 0; index--) {
      int offset = offsets[index] - startOffset;
      int size = offsets[index + 1] - offsets[index];
      int partition = MutationBacklog.readPartition(unsorted, offset);
      bounds[partition] -= size;
      System.arraycopy(unsorted, offset, array, bounds[partition], size);
    }
    offsets[0] = output.size();
    count = 0;
    return new PartitionedMutations(this, bounds);
  }

  private int[] computePartitionEnds() {
    int[] ends = new int[MutationBacklog.PARTITION_COUNT + 1];
    ends[0] = offsets[0];
    for (int index = 0; index < count; index++) {
      ends[MutationBacklog.readPartition(output.array(), offsets[index])] +=
          offsets[index + 1] - offsets[index];
    }
    for (int partition = 1; partition < ends.length; partition++) {
      ends[partition] += ends[partition - 1];
    }
    return ends;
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
  void finishMutation(byte kind, int vertexHash) {
    hasEdgeDeletion |= kind == DELETE_EDGE;
    if (++count == offsets.length) {
      offsets = Arrays.copyOf(offsets, 4 * count);
    }
    offsets[count] = output.size();
  }
}
