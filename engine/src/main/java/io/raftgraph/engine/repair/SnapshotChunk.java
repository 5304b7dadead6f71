package io.raftgraph.engine.repair;

import io.raftgraph.engine.wire.proto.ChunkRequest;
import io.raftgraph.storage.SnapshotId;
import io.raftgraph.storage.file.Buffers;
import io.raftgraph.storage.file.ChunkTable;
import io.raftgraph.storage.file.StorageFile;
import java.nio.ByteBuffer;

/** A range of a snapshot file and its expected checksum, by which any holder can check its copy. */
record SnapshotChunk(SnapshotId id, long offset, int length, int checksum) {
  static SnapshotChunk of(Manifest.SnapshotOffer snapshot, int chunkIndex) {
    ChunkTable table = snapshot.table();
    return new SnapshotChunk(
        snapshot.getId(),
        table.getChunkOffset(chunkIndex),
        table.getChunkLength(chunkIndex),
        table.getChunkChecksum(chunkIndex));
  }

  static SnapshotChunk fromRequest(ChunkRequest request) {
    return new SnapshotChunk(
        new SnapshotId(request.getSnapshotIndex(), request.getSnapshotTerm()),
        request.getOffset(),
        request.getLength(),
        request.getChecksum());
  }

  ChunkRequest toRequest(boolean mayCompress) {
    return ChunkRequest.newBuilder()
        .setSnapshotIndex(id.index())
        .setSnapshotTerm(id.term())
        .setOffset(offset)
        .setLength(length)
        .setChecksum(checksum)
        .setMayCompress(mayCompress)
        .build();
  }

  boolean matches(ByteBuffer content) {
    return content.limit() == length && Buffers.computeChecksum(content, 0, length) == checksum;
  }

  /** Returns the content, or no bytes if {@code file} does not hold it intact. Blocks. */
  byte[] readVerified(StorageFile file) {
    if (file.getSize() < offset + length) {
      return new byte[0];
    }
    byte[] content = new byte[length];
    file.read(offset, ByteBuffer.wrap(content));
    return matches(ByteBuffer.wrap(content)) ? content : new byte[0];
  }
}
