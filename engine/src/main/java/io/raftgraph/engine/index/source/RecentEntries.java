package io.raftgraph.engine.index.source;

import io.raftgraph.engine.index.message.EntryRun;
import io.raftgraph.engine.index.message.ProjectedChanges;
import io.raftgraph.graph.log.EntryCompression;
import io.raftgraph.protocol.wire.WireWriter;
import io.raftgraph.raft.Entry;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * The newest committed entries of one replica, each projected at most once for all index nodes. The
 * replica's loop appends; any loop reads.
 */
final class RecentEntries {
  private static final int SLOT_COUNT = 256;
  private static final int MAX_TOTAL_BYTES = 1 << 20;

  /** A larger entry, as of an import, is projected only on a background thread. */
  private static final int MAX_ENTRY_BYTES = 64 << 10;

  private record Projection(long layoutFingerprint, byte[] bytes) {}

  private static final class Slot {
    final Entry entry;
    final long previousTerm;
    volatile @Nullable Projection projection;

    Slot(Entry entry, long previousTerm) {
      this.entry = entry;
      this.previousTerm = previousTerm;
    }
  }

  /** By index, modulo the length. */
  private final AtomicReferenceArray<@Nullable Slot> slots = new AtomicReferenceArray<>(SLOT_COUNT);

  private volatile long floorIndex;

  // Confined to the replica's loop.
  /** Like {@link #slots}, whose oldest entry has left the processor's cache when it is removed. */
  private final long[] entrySizes = new long[SLOT_COUNT];

  private long lastIndex;
  private long lastTerm;
  private long firstIndex;
  private long byteCount;

  /** Forgets all entries, and continues after ({@code index}, {@code term}). */
  void restartAfter(long index, long term) {
    while (firstIndex <= lastIndex) {
      removeFirstEntry();
    }
    firstIndex = index + 1;
    lastTerm = term;
    lastIndex = index;
  }

  void appendEntry(Entry entry) {
    if (entry.index() != lastIndex + 1
        || (entry.type() == Entry.COMMAND
            && EntryCompression.getExpandedLength(entry.payload()) > MAX_ENTRY_BYTES)) {
      restartAfter(entry.index(), entry.term());
      return;
    }
    byteCount += entry.sizeBytes();
    while (byteCount > MAX_TOTAL_BYTES || entry.index() - firstIndex >= SLOT_COUNT) {
      removeFirstEntry();
    }
    entrySizes[getSlotIndex(entry.index())] = entry.sizeBytes();
    slots.setRelease(getSlotIndex(entry.index()), new Slot(entry, lastTerm));
    lastTerm = entry.term();
    lastIndex = entry.index();
  }

  long getFloorIndex() {
    return floorIndex;
  }

  void setFloorIndex(long index) {
    floorIndex = index;
  }

  /**
   * Appends an {@link EntryRun} of the entries after {@code previousIndex} and through {@code
   * endIndex}, if there are any, and stops once {@code output} has {@code maxBytes}. Returns the
   * index at which the run ends, or {@code previousIndex} without one.
   */
  long writeRun(
      FeedSource.Declaration declaration,
      long previousIndex,
      long endIndex,
      int maxBytes,
      ProjectedChanges changes,
      WireWriter output) {
    for (long index = previousIndex + 1; index <= endIndex; index++) {
      Slot slot = slots.get(getSlotIndex(index));
      if (slot == null || slot.entry.index() != index || output.size() >= maxBytes) {
        return index - 1;
      }
      if (index == previousIndex + 1) {
        EntryRun.writeHeader(previousIndex, slot.previousTerm, output);
      }
      Projection projection = slot.projection;
      if (projection != null && projection.layoutFingerprint() == declaration.fingerprint()) {
        output.writeRaw(projection.bytes());
      } else {
        int start = output.size();
        EntryRun.writeEntry(declaration.layout(), slot.entry, changes, output);
        slot.projection =
            new Projection(
                declaration.fingerprint(),
                Arrays.copyOfRange(output.array(), start, output.size()));
      }
    }
    return Math.max(previousIndex, endIndex);
  }

  private void removeFirstEntry() {
    int slotIndex = getSlotIndex(firstIndex++);
    slots.setRelease(slotIndex, null);
    byteCount -= entrySizes[slotIndex];
    entrySizes[slotIndex] = 0;
  }

  private static int getSlotIndex(long index) {
    return (int) (index % SLOT_COUNT);
  }
}
