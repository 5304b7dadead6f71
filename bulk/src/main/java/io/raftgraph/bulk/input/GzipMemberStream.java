package io.raftgraph.bulk.input;

import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import org.apache.commons.compress.compressors.gzip.GzipCompressorInputStream;

/**
 * Decompresses all members of a gzip file. Only zero padding may follow the last one. The JDK's
 * decoder ignores a damaged header of a later member, and Commons Compress refuses padding.
 */
final class GzipMemberStream extends InputStream {
  private static final int BUFFER_BYTES = 64 << 10;

  /** Supports marks, so a member's decoder leaves it at the first byte after that member. */
  private final BufferedInputStream compressed;

  private InputStream member;

  GzipMemberStream(InputStream bytes) throws IOException {
    compressed = new BufferedInputStream(bytes, BUFFER_BYTES);
    member = new GzipCompressorInputStream(compressed);
  }

  @Override
  public int read() throws IOException {
    byte[] buffer = new byte[1];
    return read(buffer, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(buffer[0]);
  }

  @Override
  public int read(byte[] buffer, int offset, int length) throws IOException {
    int byteCount = member.read(buffer, offset, length);
    while (byteCount < 0 && hasNextMember()) {
      member = new GzipCompressorInputStream(compressed);
      byteCount = member.read(buffer, offset, length);
    }
    return byteCount;
  }

  @Override
  public void close() throws IOException {
    member.close();
  }

  private boolean hasNextMember() throws IOException {
    compressed.mark(1);
    int next = compressed.read();
    if (next > 0) {
      compressed.reset();
      return true;
    }
    while (next == 0) {
      next = compressed.read();
    }
    if (next > 0) {
      throw new IOException("data follows the zero padding after a gzip member");
    }
    return false;
  }
}
