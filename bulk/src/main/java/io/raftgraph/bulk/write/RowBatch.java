package io.raftgraph.bulk.write;

import io.raftgraph.bulk.conversion.ConvertedRow.Accepted;
import io.raftgraph.bulk.input.InputFile;
import io.raftgraph.protocol.v1.WriteRequest;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;
import org.agrona.collections.LongArrayList;
import org.agrona.collections.LongHashSet;

/** Rows of one file and one shard as an encoded {@link WriteRequest}, without an object per row. */
final class RowBatch {

  private final InputFile file;
  private final long vertexHash;
  private final int headerBytes;
  private final WireWriter request;
  private final LongArrayList lines = new LongArrayList();
  private final LongArrayList identityHashes = new LongArrayList();

  /** Creates an empty batch for the file and shard of {@code row}. */
  RowBatch(byte[] requestHeader, Accepted row, int capacityBytes) {
    headerBytes = requestHeader.length;
    file = row.file();
    vertexHash = row.vertexHash();
    request = new WireWriter(capacityBytes).writeRaw(requestHeader);
  }

  void addRow(Accepted row) {
    request.writeDelimitedTag(WriteRequest.MUTATIONS_FIELD_NUMBER).writeBytes(row.mutation());
    lines.addLong(row.line());
    identityHashes.addLong(row.identityHash());
  }

  int getRowCount() {
    return lines.size();
  }

  /** Returns a routing hash of the batch's shard. */
  long getVertexHash() {
    return vertexHash;
  }

  WireWriter getRequest() {
    return request;
  }

  void collectIdentities(LongHashSet identities) {
    identityHashes.forEachOrderedLong(identities::add);
  }

  boolean containsAnyIdentity(LongHashSet identities) {
    return identityHashes.longStream().anyMatch(identities::contains);
  }

  List<Accepted> decodeRows() {
    WireReader input = new WireReader(request.array(), 0, request.size());
    input.skip(headerBytes);
    List<Accepted> rows = new ArrayList<>();
    for (int index = 0; index < getRowCount(); index++) {
      input.readVarint32();
      rows.add(
          new Accepted(
              file,
              lines.getLong(index),
              input.readBytes(),
              vertexHash,
              identityHashes.getLong(index)));
    }
    return rows;
  }
}
