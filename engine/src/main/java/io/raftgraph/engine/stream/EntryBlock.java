package io.raftgraph.engine.stream;

import io.raftgraph.graph.store.Slice;
import io.raftgraph.protocol.wire.WireWriter;
import org.agrona.collections.IntArrayList;
import org.agrona.collections.LongArrayList;

/** Consecutive committed entries in one reusable array. An entry of Raft's own has no payload. */
final class EntryBlock {
  private static final int OVERHEAD_BYTES_PER_ENTRY = Integer.BYTES + Long.BYTES;

  private final WireWriter payloads = new WireWriter();
  private final IntArrayList endOffsets = new IntArrayList();
  private final LongArrayList terms = new LongArrayList();
  private long firstIndex;

  EntryBlock reset(long newFirstIndex) {
    firstIndex = newFirstIndex;
    payloads.clear();
    endOffsets.clear();
    terms.clear();
    return this;
  }

  void appendEntry(long term, boolean isData, byte[] payload) {
    endOffsets.addInt(payloads.writeRaw(payload, 0, isData ? payload.length : 0).size());
    terms.addLong(term);
  }

  /** Returns the index after the last entry. */
  long getEndIndex() {
    return firstIndex + terms.size();
  }

  boolean contains(long index) {
    return index >= firstIndex && index < getEndIndex();
  }

  int getByteCount() {
    return payloads.size() + OVERHEAD_BYTES_PER_ENTRY * terms.size();
  }

  long getTerm(long index) {
    return terms.getLong((int) (index - firstIndex));
  }

  Slice getPayload(long index, Slice target) {
    int slot = (int) (index - firstIndex);
    int offset = slot == 0 ? 0 : endOffsets.getInt(slot - 1);
    return target.wrap(payloads.array(), offset, endOffsets.getInt(slot) - offset);
  }
}
