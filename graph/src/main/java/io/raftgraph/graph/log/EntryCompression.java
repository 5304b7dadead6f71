package io.raftgraph.graph.log;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdException;
import com.github.luben.zstd.util.Native;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.protocol.wire.MalformedDataException;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;
import java.lang.ref.Cleaner;

/**
 * Converts between plain and compressed payloads; see {@link EntryFormat}. Only a leader
 * compresses, so replicas store equal bytes whatever their version of the library.
 */
public final class EntryCompression {
  /**
   * Padding keeps a payload within this ratio, so limits on log bytes still bound memory and work.
   */
  private static final int MAX_RATIO = 8;

  private static final int LEVEL = 1;
  private static final int MAX_RETAINED_BUFFER_BYTES = 2 << 20;
  private static final Cleaner CLEANER = Cleaner.create();
  private static final ThreadLocal<EntryCompression> INSTANCES =
      ThreadLocal.withInitial(EntryCompression::new);

  private final ZstdCompressCtx compressor = new ZstdCompressCtx().setLevel(LEVEL);
  private final ZstdDecompressCtx decompressor = new ZstdDecompressCtx();
  private final WireWriter buffer = new WireWriter();

  private EntryCompression() {
    CLEANER.register(this, compressor::close);
    CLEANER.register(this, decompressor::close);
  }

  /** Loads the native library, so that neither its delay nor a failure occurs during an apply. */
  public static void loadLibrary() {
    Native.load();
  }

  /** Returns the compressed form of the plain {@code payload}, or itself if that is not smaller. */
  public static byte[] compress(byte[] payload) {
    EntryCompression instance = INSTANCES.get();
    int recordBytes = payload.length - EntryFormat.HEADER_BYTES;
    int capacity = (int) Zstd.compressBound(recordBytes);
    WireWriter output =
        instance.reserveBuffer(
            EntryFormat.FRAME_OFFSET + capacity, payload, 0, EntryFormat.COMPRESSED_VERSION);
    int frameBytes =
        instance.compressor.compressByteArray(
            output.array(),
            EntryFormat.FRAME_OFFSET,
            capacity,
            payload,
            EntryFormat.HEADER_BYTES,
            recordBytes);
    int length = EntryFormat.FRAME_OFFSET + frameBytes;
    if (length >= payload.length) {
      return payload;
    }
    output.setInt(EntryFormat.HEADER_BYTES, payload.length);
    output.setInt(EntryFormat.HEADER_BYTES + Integer.BYTES, frameBytes);
    byte[] compressed = new byte[Math.max(length, Math.ceilDiv(payload.length, MAX_RATIO))];
    System.arraycopy(output.array(), 0, compressed, 0, length);
    return compressed;
  }

  /** Returns the length of the plain form of a data entry's {@code payload}. */
  public static int getExpandedLength(byte[] payload) {
    return payload[0] == EntryFormat.COMPRESSED_VERSION
        ? new WireReader(payload, EntryFormat.HEADER_BYTES, Integer.BYTES).readInt()
        : payload.length;
  }

  /** Returns a data entry's {@code payload}, or a plain copy if it is compressed. */
  public static byte[] toPlainPayload(byte[] payload) {
    return payload[0] == EntryFormat.COMPRESSED_VERSION
        ? expand(Slice.of(payload)).toByteArray()
        : payload;
  }

  /**
   * If the data entry's {@code payload} is compressed, points it at its plain form, which is valid
   * until this thread next compresses or expands a payload. Returns {@code payload}.
   */
  public static Slice expand(Slice payload) {
    return payload.array()[payload.offset()] == EntryFormat.COMPRESSED_VERSION
        ? payload.wrap(INSTANCES.get().decompress(payload))
        : payload;
  }

  private WireWriter decompress(Slice payload) {
    WireReader input = new WireReader(payload.array(), payload.offset(), payload.length());
    input.skip(EntryFormat.HEADER_BYTES);
    int plainLength = input.readInt();
    int frameBytes = input.readInt();
    int recordBytes = plainLength - EntryFormat.HEADER_BYTES;
    if (plainLength < EntryFormat.HEADER_BYTES || plainLength / MAX_RATIO > payload.length()) {
      throw new MalformedDataException(
          "a compressed entry of " + payload.length() + " bytes states the length " + plainLength);
    }
    WireWriter output =
        reserveBuffer(plainLength, payload.array(), payload.offset(), EntryFormat.VERSION);
    try {
      int actualBytes =
          decompressor.decompressByteArray(
              output.array(),
              EntryFormat.HEADER_BYTES,
              recordBytes,
              payload.array(),
              input.skip(frameBytes),
              frameBytes);
      if (actualBytes != recordBytes) {
        throw new MalformedDataException(
            "a compressed entry holds "
                + actualBytes
                + " bytes of records; expected "
                + recordBytes);
      }
    } catch (ZstdException e) {
      throw new MalformedDataException("a compressed entry has an invalid frame", e);
    }
    return output;
  }

  /** Returns a buffer of {@code length} bytes that starts with the header of a payload. */
  private WireWriter reserveBuffer(int length, byte[] payload, int offset, int version) {
    WireWriter output =
        length > MAX_RETAINED_BUFFER_BYTES ? new WireWriter(length) : buffer.clear();
    output.writeByte(version).writeRaw(payload, offset + 1, EntryFormat.HEADER_BYTES - 1);
    output.reserve(length - EntryFormat.HEADER_BYTES);
    return output;
  }
}
