package io.raftgraph.index.checkpoint;

import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;
import io.raftgraph.storage.file.ChunkTable;
import io.raftgraph.storage.file.CorruptFileException;
import io.raftgraph.storage.file.StorageFile;
import java.nio.ByteBuffer;

/** Reads the blocks of a checkpoint file in order. It returns no byte that it has not verified. */
final class BlockReader {
  /** {@code KeyCodec} reads whole words after the end of a key. */
  private static final int READ_PADDING_BYTES = 2 * Long.BYTES;

  private final String path;
  private final StorageFile file;
  private final ChunkTable table;
  private final ByteBuffer chunk;
  private final WireWriter buffer = new WireWriter();
  private int nextChunkIndex;

  BlockReader(String path, StorageFile file) {
    this.path = path;
    this.file = file;
    table = ChunkTable.read(path, file);
    chunk = ByteBuffer.allocate(table.getChunkLength(0)).limit(0);
  }

  /** Points {@code result} at the next block, until the next call. */
  void readBlock(WireReader result) {
    readBytes(Integer.BYTES);
    int length = result.wrap(buffer.array(), 0, Integer.BYTES).readInt();
    if (length < 0 || length > table.getContentLength()) {
      throw new CorruptFileException(path, "a block has the length " + length);
    }
    readBytes(length);
    result.wrap(buffer.array(), 0, length);
  }

  private void readBytes(int length) {
    buffer.clear().reserve(length + READ_PADDING_BYTES);
    for (int offset = 0; offset < length; ) {
      if (!chunk.hasRemaining()) {
        readChunk();
      }
      int count = Math.min(length - offset, chunk.remaining());
      chunk.get(buffer.array(), offset, count);
      offset += count;
    }
  }

  private void readChunk() {
    if (nextChunkIndex == table.getChunkCount()) {
      throw new CorruptFileException(path, "the content ends before its last item");
    }
    chunk.clear().limit(table.getChunkLength(nextChunkIndex));
    file.read(table.getChunkOffset(nextChunkIndex), chunk);
    table.verifyChunk(path, nextChunkIndex++, chunk.flip());
  }
}
