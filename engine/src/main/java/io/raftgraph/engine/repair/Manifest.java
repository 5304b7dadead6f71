package io.raftgraph.engine.repair;

import static java.util.Objects.requireNonNull;

import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;
import io.raftgraph.storage.SnapshotId;
import io.raftgraph.storage.file.Buffers;
import io.raftgraph.storage.file.ChunkTable;
import io.raftgraph.storage.segment.LogEntry;
import io.raftgraph.storage.segment.LogPosition;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What one replica can serve to a replica that asked about an index.
 *
 * @param end the end of the source's committed log
 * @param requested the position after the requested index, if the source holds the log from there
 * @param segmentStarts the starts of the source's intact segment that holds the requested index and
 *     of the small segments before it, newest first
 * @param writeRate the log bytes per second on the source's node
 * @param nextSequence the sequence of the source's next change
 * @param hasQuarantinedEntry whether the source's backfill will restore the requested index from a
 *     quarantined segment
 * @param termBoundaries for each term after the requested index, its last segment boundary
 */
record Manifest(
    int nodeId,
    boolean isLeader,
    long writeRate,
    LogPosition end,
    @Nullable LogPosition requested,
    List<LogPosition> segmentStarts,
    @Nullable SnapshotOffer snapshot,
    long nextSequence,
    boolean hasQuarantinedEntry,
    List<LogPosition> termBoundaries) {
  private static final String SOURCE = "manifest";

  /** A snapshot of the state at {@code position}, whose source also holds the log from there. */
  record SnapshotOffer(LogPosition position, ChunkTable table) {
    SnapshotId getId() {
      return new SnapshotId(position.index(), position.term());
    }
  }

  /** An entry is committed if the same or a later entry of its term is. */
  boolean provesCommitted(LogEntry entry) {
    return precedesInTerm(entry, end)
        || termBoundaries.stream().anyMatch(boundary -> precedesInTerm(entry, boundary))
        || (snapshot != null && precedesInTerm(entry, snapshot.position()));
  }

  private static boolean precedesInTerm(LogEntry entry, LogPosition position) {
    return entry.term() == position.term() && entry.index() <= position.index();
  }

  void write(WireWriter output) {
    output.writeVarint(nodeId).writeBoolean(isLeader).writeVarint(writeRate);
    writePosition(end, output);
    writePosition(requested, output);
    writePositions(segmentStarts, output);
    writeSnapshot(snapshot, output);
    output.writeVarint(nextSequence).writeBoolean(hasQuarantinedEntry);
    writePositions(termBoundaries, output);
  }

  static Manifest read(WireReader input) {
    return new Manifest(
        input.readVarint32(),
        input.readBoolean(),
        input.readVarint(),
        requireNonNull(readPosition(input)),
        readPosition(input),
        readPositions(input),
        readSnapshot(input),
        input.readVarint(),
        input.readBoolean(),
        readPositions(input));
  }

  private static void writePositions(List<LogPosition> positions, WireWriter output) {
    output.writeVarint(positions.size());
    positions.forEach(position -> writePosition(position, output));
  }

  private static List<LogPosition> readPositions(WireReader input) {
    List<LogPosition> positions = new ArrayList<>();
    for (int count = input.readVarint32(); count > 0; count--) {
      positions.add(requireNonNull(readPosition(input)));
    }
    return positions;
  }

  static void writeSnapshot(@Nullable SnapshotOffer snapshot, WireWriter output) {
    writePosition(snapshot == null ? null : snapshot.position(), output);
    if (snapshot != null) {
      output.writeBytes(snapshot.table().getEncoded());
    }
  }

  static @Nullable SnapshotOffer readSnapshot(WireReader input) {
    LogPosition position = readPosition(input);
    return position == null
        ? null
        : new SnapshotOffer(position, ChunkTable.decode(SOURCE, input.readBytes()));
  }

  private static void writePosition(@Nullable LogPosition position, WireWriter output) {
    output.writeBytes(position == null ? new byte[0] : position.encode());
  }

  private static @Nullable LogPosition readPosition(WireReader input) {
    byte[] encoded = input.readBytes();
    return encoded.length == 0 ? null : LogPosition.decode(SOURCE, Buffers.wrap(encoded));
  }
}
