package io.raftgraph.engine.stream.fetch;

import io.raftgraph.graph.log.EntryCompression;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.raft.Entry;
import io.raftgraph.storage.segment.LogEntry;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Consecutive committed entries in reusable arrays of fixed size. An entry of Raft's own has no
 * payload. One thread appends; any thread may read the entries that {@link #contains} reports.
 */
final class EntryBlock {
  private static final int OVERHEAD_BYTES_PER_ENTRY = Integer.BYTES + Long.BYTES;

  private final byte[] payloads;
  private final int[] offsets;
  private final long[] terms;
  private final AtomicInteger entryCount = new AtomicInteger();
  private long firstIndex;

  EntryBlock(long firstIndex, int maxPayloadBytes, int maxEntryCount) {
    this.firstIndex = firstIndex;
    this.payloads = new byte[maxPayloadBytes];
    this.offsets = new int[maxEntryCount + 1];
    this.terms = new long[maxEntryCount];
  }

  /** Stops after the entry with which the decompressed payloads reach {@code maxBytes}. */
  static EntryBlock copyEntries(long firstIndex, List<LogEntry> entries, int maxBytes) {
    List<byte[]> plainPayloads = new ArrayList<>();
    int payloadBytes = 0;
    while (payloadBytes < maxBytes && plainPayloads.size() < entries.size()) {
      LogEntry entry = entries.get(plainPayloads.size());
      plainPayloads.add(
          entry.type() == Entry.COMMAND
              ? EntryCompression.toPlainPayload(entry.payload())
              : entry.payload());
      payloadBytes += plainPayloads.getLast().length;
    }
    EntryBlock block = new EntryBlock(firstIndex, payloadBytes, plainPayloads.size());
    for (int index = 0; index < plainPayloads.size(); index++) {
      LogEntry entry = entries.get(index);
      block.appendEntry(entry.term(), entry.type() == Entry.COMMAND, plainPayloads.get(index));
    }
    return block;
  }

  /** Empties this block, which no other thread may be reading. */
  EntryBlock reset(long newFirstIndex) {
    firstIndex = newFirstIndex;
    entryCount.set(0);
    return this;
  }

  boolean hasCapacityFor(byte[] payload) {
    int count = entryCount.getPlain();
    return count < terms.length && payload.length <= payloads.length - offsets[count];
  }

  void appendEntry(long term, boolean isData, byte[] payload) {
    int count = entryCount.getPlain();
    int length = isData ? payload.length : 0;
    System.arraycopy(payload, 0, payloads, offsets[count], length);
    offsets[count + 1] = offsets[count] + length;
    terms[count] = term;
    entryCount.setRelease(count + 1);
  }

  boolean contains(long index) {
    return index >= firstIndex && index < firstIndex + entryCount.getAcquire();
  }

  int getEntryCount() {
    return entryCount.getAcquire();
  }

  /** Returns the size of the arrays, whether or not they are full. */
  int getByteCount() {
    return payloads.length + OVERHEAD_BYTES_PER_ENTRY * terms.length;
  }

  long getTerm(long index) {
    return terms[(int) (index - firstIndex)];
  }

  Slice getPayload(long index, Slice target) {
    int slot = (int) (index - firstIndex);
    return target.wrap(payloads, offsets[slot], offsets[slot + 1] - offsets[slot]);
  }
}
