package io.raftgraph.graph.store;

import io.raftgraph.protocol.wire.WireWriter;
import io.raftgraph.storage.file.ChecksummedFile;
import io.raftgraph.storage.file.ChecksummedFileWriter;
import io.raftgraph.storage.file.FileSystem;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Rewrites a snapshot of an earlier format, with the bytes that a checkpoint of the same state
 * would write now. Formats 1, 2 and 4 have delimited keys in their records, instead of those of
 * {@link KeyCodec}. Formats 1 and 2 also have block offsets of 64 bits and index entries of 32.
 * Format 7 has no form for UUIDs: its key headers below 63 are lengths, and 63 precedes delimited
 * bytes.
 */
public final class SnapshotConverter {
  private static final int FORMAT_7_DELIMITED_HEADER = 63;

  private final Snapshot source;
  private final SnapshotOutput output;
  private final VertexTableWriter table = new VertexTableWriter();
  private final VertexHeaderWriter headerWriter;
  private final ListIndexWriter indexWriter = new ListIndexWriter();
  private final VertexHeader header = new VertexHeader();
  private final ListLocation list = new ListLocation();
  private final SnapshotRecordReader reader = new SnapshotRecordReader(list);

  private final EdgeRecord convertedRecord = new EdgeRecord();
  private final Slice field = new Slice();
  private final WireWriter keyBuffer = new WireWriter();

  private SnapshotConverter(Snapshot source, OutputStream target) {
    this.source = source;
    output = new SnapshotOutput(target);
    headerWriter = new VertexHeaderWriter(output, table);
  }

  /**
   * Atomically replaces the snapshot at {@code path} unless it has the current format. Blocks.
   *
   * @throws CorruptFileException if the file is damaged
   */
  public static void convertFile(FileSystem fileSystem, String path) {
    try (Arena arena = Arena.ofConfined()) {
      ChecksummedFile file = ChecksummedFile.map(fileSystem, path, arena);
      SnapshotContent content = SnapshotContent.open(file);
      if (content.formatVersion == Snapshot.FORMAT_VERSION) {
        return;
      }
      try (var target =
          new ChecksummedFileWriter(fileSystem, path, ChecksummedFileWriter.DEFAULT_CHUNK_SIZE)) {
        new SnapshotConverter(new Snapshot(content, SnapshotFooter.readFrom(content)), target)
            .convertSnapshot();
        target.commit();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void convertSnapshot() throws IOException {
    VertexTable oldTable = new VertexTable().open(source);
    for (int slot = oldTable.skipEmptySlots(0);
        slot < oldTable.slotCount;
        slot = oldTable.skipEmptySlots(slot + 1)) {
      convertVertex(oldTable.getHash(slot), oldTable.getHeaderOffset(slot));
    }
    SortedMap<String, SnapshotSection> sections = new TreeMap<>();
    for (String name : source.footer.sections().keySet()) {
      sections.put(name, target -> source.openSection(name).transferTo(target));
    }
    SnapshotWriter.finishSnapshot(source, source.propertyPrefixes, table, sections, output);
  }

  private void convertVertex(int hash, long headerOffset) throws IOException {
    headerWriter.beginVertex();
    header.load(source, headerOffset).rewindLists();
    list.listOffset = header.startOffset;
    while (header.nextList()) {
      list.recordCount = header.recordCount;
      list.recordBytes = header.recordBytes;
      headerWriter.addList(header.listKey, list.recordCount, convertList());
      list.listOffset += list.recordBytes + getOldIndexBytes();
    }
    headerWriter.endVertex(
        header.id.copy(), hash, header.version, header.readProperties(source, field));
  }

  /** Returns the new size of the records. */
  private long convertList() throws IOException {
    long startOffset = output.getPosition();
    boolean isIndexed = indexWriter.beginList(list.recordCount);
    reader.open(source, list.recordCount);
    while (reader.next()) {
      long offset = output.getPosition() - startOffset;
      convertRecord(reader.record);
      if (isIndexed) {
        indexWriter.addRecord(convertedRecord.hashIdentity(), offset);
      }
      output.flushIfFull();
    }
    long recordBytes = output.getPosition() - startOffset;
    if (isIndexed) {
      indexWriter.writeIndex(recordBytes, output);
    }
    return recordBytes;
  }

  private void convertRecord(EdgeRecord record) {
    byte[] array = record.array;
    WireWriter buffer = output.buffer;
    int start = buffer.size();
    int bodyOffset = EdgeRecord.beginRecord(record.timestampMs, buffer);
    int keyOffset = record.neighborKeyOffset();
    buffer.writeRaw(array, record.identityOffset, keyOffset - record.identityOffset);
    int versionOffset = convertKey(array, convertKey(array, keyOffset));
    buffer.writeRaw(array, versionOffset, record.end - versionOffset).endDelimited(bodyOffset);
    convertedRecord.wrap(buffer.array(), start);
  }

  /** Appends the current form of the key at {@code offset}, and returns the offset after it. */
  private int convertKey(byte[] array, int offset) {
    int header = array[offset] & 0xFF;
    int end;
    if (source.content.hasDelimitedKeys() || header < FORMAT_7_DELIMITED_HEADER) {
      end = Varints.wrapDelimited(array, offset, field).end();
    } else if (header == FORMAT_7_DELIMITED_HEADER) {
      end = Varints.wrapDelimited(array, offset + 1, field).end();
    } else {
      KeyCodec.decodeKey(array, offset, keyBuffer, field);
      end = KeyCodec.skipKey(array, offset);
    }
    KeyCodec.encodeKey(field, output.buffer);
    return end;
  }

  private long getOldIndexBytes() {
    int recordCount = list.recordCount;
    return source.content.hasFixedWidthIndexes() && ListIndex.isPresent(recordCount)
        ? (long) ListIndex.getBlockCount(recordCount) * Long.BYTES
            + (long) ListIndex.getSlotCount(recordCount) * Integer.BYTES
        : ListIndex.getSizeBytes(recordCount, list.recordBytes);
  }
}
