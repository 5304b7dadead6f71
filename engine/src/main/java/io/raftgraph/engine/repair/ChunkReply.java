package io.raftgraph.engine.repair;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdException;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;
import io.raftgraph.storage.file.CorruptFileException;

/**
 * A piece of a file as a source sends it.
 *
 * @param plainLength differs from the length of {@code bytes} if they are compressed
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
record ChunkReply(byte[] bytes, int plainLength) {
  private static final int COMPRESSION_LEVEL = 1;

  static ChunkReply of(byte[] content, boolean mayCompress) {
    byte[] compressed = mayCompress ? Zstd.compress(content, COMPRESSION_LEVEL) : content;
    return new ChunkReply(
        compressed.length < content.length ? compressed : content, content.length);
  }

  /** A release without compression sends no length. */
  static ChunkReply read(WireReader input) {
    byte[] bytes = input.readBytes();
    return new ChunkReply(bytes, input.hasRemaining() ? input.readVarint32() : bytes.length);
  }

  void write(WireWriter output) {
    output.writeBytes(bytes).writeVarint(plainLength);
  }

  byte[] decodeContent() {
    try {
      return plainLength == bytes.length ? bytes : Zstd.decompress(bytes, plainLength);
    } catch (ZstdException e) {
      throw new CorruptFileException("of a peer", "invalid compressed chunk: " + e.getMessage());
    }
  }
}
