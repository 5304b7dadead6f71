package io.raftgraph.engine.repair;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdException;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;
import io.raftgraph.storage.file.CorruptFileException;
import java.nio.ByteBuffer;
import java.util.function.IntFunction;

/**
 * A piece of a file as a source sends it.
 *
 * @param content an array up to a limit. If the receiver got it compressed, {@link #decodeContent}
 *     fills it
 * @param compressed empty if the content is sent as it is
 */
@SuppressWarnings({"ArrayRecordComponent", "ByteBufferBackingArray"}) // Never compared or sliced.
record ChunkReply(ByteBuffer content, byte[] compressed) {
  private static final int COMPRESSION_LEVEL = 1;

  static ChunkReply of(byte[] content, boolean mayCompress) {
    byte[] compressed = mayCompress ? Zstd.compress(content, COMPRESSION_LEVEL) : content;
    return new ChunkReply(
        ByteBuffer.wrap(content), compressed.length < content.length ? compressed : new byte[0]);
  }

  static ChunkReply read(WireReader input, IntFunction<byte[]> allocator) {
    int length = input.readVarint32();
    ChunkReply reply =
        new ChunkReply(ByteBuffer.wrap(allocator.apply(length), 0, length), input.readBytes());
    if (!reply.isCompressed()) {
      reply.content.put(0, input.array(), input.skip(length), length);
    }
    return reply;
  }

  void write(WireWriter output) {
    output.writeVarint(content.limit()).writeBytes(compressed);
    if (!isCompressed()) {
      output.writeRaw(content.array(), 0, content.limit());
    }
  }

  int getSentBytes() {
    return isCompressed() ? compressed.length : content.limit();
  }

  /** The caller verifies the result by its checksums. */
  ByteBuffer decodeContent() {
    try {
      if (isCompressed()) {
        Zstd.decompressByteArray(
            content.array(), 0, content.limit(), compressed, 0, compressed.length);
      }
      return content;
    } catch (ZstdException e) {
      throw new CorruptFileException("of a peer", "invalid compressed chunk: " + e.getMessage());
    }
  }

  private boolean isCompressed() {
    return compressed.length > 0;
  }
}
