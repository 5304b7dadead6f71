package io.raftgraph.bulk.archive;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.raftgraph.engine.archive.proto.Increment;
import io.raftgraph.graph.log.EntryDecoder;
import io.raftgraph.graph.log.EntryReader;
import io.raftgraph.protocol.v1.LogPoint;
import io.raftgraph.raft.Entry;
import io.raftgraph.storage.file.CorruptFileException;
import io.raftgraph.storage.segment.EncodedRecords;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Advances a cut of all groups' logs, one entry at a time, and never past an entry whose {@link
 * EntryDependencies} it lacks. Such a cut is a state that the cluster could have had at one
 * instant, so the outboxes hold exactly the missing in halves. An entry depends only on entries
 * that committed before it, so the cut never deadlocks. Not thread-safe.
 */
public final class CutBuilder {
  /**
   * @param loggedTimeMs 0 if the entry has none
   */
  @SuppressWarnings("ArrayRecordComponent")
  private record PendingEntry(
      byte[] array,
      int offset,
      int endOffset,
      LogPoint end,
      long loggedTimeMs,
      @Nullable EntryDependencies dependencies) {}

  /**
   * The time of an entry.
   *
   * @param heldBackSinceMs the start of the held-back period that it belongs to or ends, or 0
   */
  public record EntryTime(long loggedTimeMs, long heldBackSinceMs, boolean endsHeldBackPeriod) {}

  private static final class Group {
    final ArrayDeque<PendingEntry> pendingEntries = new ArrayDeque<>();
    final List<PendingEntry> passedEntries = new ArrayList<>();
    LogPoint cut;

    Group(LogPoint cut) {
      this.cut = cut;
    }
  }

  private final List<Group> groups;
  private final EntryReader header = new EntryReader();
  private final EntryDecoder decoder = new EntryDecoder();

  /** {@code start} has an element for each shard, and then one for the metadata group. */
  public CutBuilder(List<LogPoint> start) {
    groups = start.stream().map(Group::new).toList();
  }

  public LogPoint getCut(int shard) {
    return groups.get(shard).cut;
  }

  /** Returns the end of the added records. */
  public LogPoint getEnd(int shard) {
    PendingEntry last = groups.get(shard).pendingEntries.peekLast();
    return last == null ? getCut(shard) : last.end();
  }

  /**
   * Adds the segment records that follow {@link #getEnd}, and returns their logged times.
   *
   * @throws CorruptFileException if they are damaged or do not continue the log; none is added
   */
  @CanIgnoreReturnValue
  public List<EntryTime> addRecords(int shard, ByteString records) {
    if (records.isEmpty()) {
      return List.of();
    }
    String source = "of shard " + shard;
    byte[] array = records.toByteArray();
    LogPoint end = getEnd(shard);
    EncodedRecords.Cursor cursor =
        EncodedRecords.verify(source, ByteBuffer.wrap(array), end.getIndex() + 1).openCursor(0);
    List<PendingEntry> entries = new ArrayList<>();
    List<EntryTime> times = new ArrayList<>();
    while (cursor.nextRecord()) {
      LogPoint.Builder next =
          end.toBuilder()
              .setIndex(cursor.getIndex())
              .setTerm(cursor.getTerm())
              .setOffset(end.getOffset() + cursor.getEndOffset() - cursor.getOffset());
      long loggedTimeMs = 0;
      EntryDependencies dependencies = null;
      if (cursor.getType() == Entry.COMMAND) {
        int length = cursor.getEndOffset() - cursor.getPayloadOffset();
        header.wrap(array, cursor.getPayloadOffset(), length);
        if (header.firstSequence() != end.getNextSequence()) {
          throw new CorruptFileException(
              source,
              "entry %d starts at sequence %d; expected %d"
                  .formatted(cursor.getIndex(), header.firstSequence(), end.getNextSequence()));
        }
        loggedTimeMs = header.loggedTimeMs();
        next.setNextSequence(header.nextSequence())
            .setTimeMs(Math.max(end.getTimeMs(), loggedTimeMs));
        dependencies =
            new EntryDependencies(
                decoder.wrap(array, cursor.getPayloadOffset(), length),
                shard,
                groups.size() - 1,
                next);
      }
      if (loggedTimeMs != 0) {
        boolean isHeldBack = next.getHeldBackSinceMs() != 0;
        long sinceMs = isHeldBack ? next.getHeldBackSinceMs() : end.getHeldBackSinceMs();
        times.add(new EntryTime(loggedTimeMs, sinceMs, sinceMs != 0 && !isHeldBack));
      }
      end = next.build();
      entries.add(
          new PendingEntry(
              array, cursor.getOffset(), cursor.getEndOffset(), end, loggedTimeMs, dependencies));
    }
    groups.get(shard).pendingEntries.addAll(entries);
    return times;
  }

  /**
   * Moves the cut as far as possible without an entry that is later than {@code maxTimeMs}, and
   * returns the latest time of the passed entries, or 0.
   */
  @CanIgnoreReturnValue
  public long advanceCut(long maxTimeMs) {
    long latestTimeMs = 0;
    for (boolean hasMoved = true; hasMoved; ) {
      hasMoved = false;
      for (Group group : groups) {
        while (!group.pendingEntries.isEmpty()
            && canPass(group.pendingEntries.element(), maxTimeMs)) {
          PendingEntry entry = group.pendingEntries.remove();
          group.passedEntries.add(entry);
          group.cut = entry.end();
          latestTimeMs = Math.max(latestTimeMs, entry.loggedTimeMs());
          hasMoved = true;
        }
      }
    }
    return latestTimeMs;
  }

  private boolean canPass(PendingEntry entry, long maxTimeMs) {
    return entry.loggedTimeMs() <= maxTimeMs
        && (entry.dependencies() == null || entry.dependencies().areMetBy(this::getCut));
  }

  /** Returns, for each group, the cut and the records that it has passed since the last call. */
  public List<Increment.Range> takeRanges() {
    return groups.stream().map(CutBuilder::takeRange).toList();
  }

  private static Increment.Range takeRange(Group group) {
    ByteBuffer records =
        ByteBuffer.allocate(
            group.passedEntries.stream().mapToInt(entry -> entry.endOffset - entry.offset).sum());
    group.passedEntries.forEach(
        entry -> records.put(entry.array, entry.offset, entry.endOffset - entry.offset));
    group.passedEntries.clear();
    return Increment.Range.newBuilder()
        .setRecords(UnsafeByteOperations.unsafeWrap(records.flip()))
        .setEnd(group.cut)
        .build();
  }
}
