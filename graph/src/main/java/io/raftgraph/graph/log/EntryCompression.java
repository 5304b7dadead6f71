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
import org.jspecify.annotations.Nullable;

/**
 * Converts between plain payloads and the shorter forms of {@link EntryFormat}. Only a leader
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
  private final WireWriter bodyBuffer = new WireWriter();
  private final WireWriter frameBuffer = new WireWriter();
  private final EntryWriter plainWriter = new EntryWriter();

  private EntryCompression() {
    CLEANER.register(this, compressor::close);
    CLEANER.register(this, decompressor::close);
  }

  /** Loads the native library, so that neither its delay nor a failure occurs during an apply. */
  public static void loadLibrary() {
    Native.load();
  }

  /** Returns the packed form of the plain {@code payload}, or itself if that is not smaller. */
  public static byte[] pack(byte[] payload) {
    Slice body = INSTANCES.get().packRecords(payload);
    return body == null ? payload : createPayload(payload, EntryFormat.PACKED_VERSION, body);
  }

  /** Like {@link #pack}, but also applies zstd. */
  public static byte[] compress(byte[] payload) {
    EntryCompression instance = INSTANCES.get();
    Slice body = instance.packRecords(payload);
    if (body != null) {
      return createPayload(
          payload, EntryFormat.COMPRESSED_PACKED_VERSION, instance.compressFrame(body));
    }
    Slice records =
        new Slice()
            .wrap(payload, EntryFormat.HEADER_BYTES, payload.length - EntryFormat.HEADER_BYTES);
    return createPayload(payload, EntryFormat.COMPRESSED_VERSION, instance.compressFrame(records));
  }

  /** Returns the length of the plain form of a data entry's {@code payload}. */
  public static int getExpandedLength(byte[] payload) {
    return getExpandedLength(Slice.of(payload));
  }

  public static int getExpandedLength(Slice payload) {
    return EntryFormat.isShortened(getVersion(payload))
        ? readPlainLength(payload)
        : payload.length();
  }

  /** Returns the plain length of {@code payload} if {@link #compress} shortened it, or else 0. */
  public static int getBulkLength(Slice payload) {
    int version = getVersion(payload);
    return version == EntryFormat.COMPRESSED_VERSION
            || version == EntryFormat.COMPRESSED_PACKED_VERSION
        ? readPlainLength(payload)
        : 0;
  }

  /** Returns a data entry's {@code payload}, or a plain copy if it is not plain. */
  public static byte[] toPlainPayload(byte[] payload) {
    return EntryFormat.isShortened(payload[0]) ? copyPlainPayload(Slice.of(payload)) : payload;
  }

  /**
   * Points the data entry's {@code payload} at its plain form, which is valid until this thread
   * next compresses or expands a payload. Returns {@code payload}.
   */
  static Slice expand(Slice payload) {
    if (EntryFormat.isPacked(getVersion(payload))) {
      return payload.wrap(unpackRecords(payload));
    }
    if (getVersion(payload) != EntryFormat.COMPRESSED_VERSION) {
      return payload;
    }
    WireWriter plain = INSTANCES.get().decompressFrame(payload);
    checkPlainLength(payload, plain.size());
    return payload.wrap(plain);
  }

  static byte[] copyPlainPayload(Slice payload) {
    return EntryFormat.isPacked(getVersion(payload))
        ? unpackRecords(payload)
        : expand(payload).toByteArray();
  }

  /**
   * Returns the body of a packed {@code payload}, which is valid as long as a result of {@link
   * #expand}.
   */
  static Slice readPackedBody(Slice payload) {
    if (getVersion(payload) == EntryFormat.PACKED_VERSION) {
      return readContent(payload);
    }
    WireWriter output = INSTANCES.get().decompressFrame(payload);
    return new Slice()
        .wrap(output.array(), EntryFormat.HEADER_BYTES, output.size() - EntryFormat.HEADER_BYTES);
  }

  private static byte[] unpackRecords(Slice payload) {
    EntryReader header =
        new EntryReader().wrap(payload.array(), payload.offset(), payload.length());
    byte[] plain =
        PackedRecords.unpackRecords(header, readPackedBody(payload), INSTANCES.get().plainWriter);
    checkPlainLength(payload, plain.length);
    return plain;
  }

  /** Returns {@code plain} unless the payload with {@code content} is smaller. */
  private static byte[] createPayload(byte[] plain, int version, Slice content) {
    int length = EntryFormat.CONTENT_OFFSET + content.length();
    if (length >= plain.length) {
      return plain;
    }
    WireWriter output = new WireWriter(Math.max(length, Math.ceilDiv(plain.length, MAX_RATIO)));
    copyHeader(Slice.of(plain), version, output).writeInt(plain.length).writeInt(content.length());
    content.writeTo(output);
    return output.array();
  }

  private static WireWriter copyHeader(Slice payload, int version, WireWriter output) {
    return output
        .writeByte(version)
        .writeRaw(payload.array(), payload.offset() + 1, EntryFormat.HEADER_BYTES - 1);
  }

  private static int getVersion(Slice payload) {
    return payload.array()[payload.offset()];
  }

  private static WireReader openAt(Slice payload, int offset) {
    return new WireReader(payload.array(), payload.offset() + offset, payload.length() - offset);
  }

  private static int readPlainLength(Slice payload) {
    int plainLength = openAt(payload, EntryFormat.HEADER_BYTES).readInt();
    if (plainLength < EntryFormat.HEADER_BYTES || plainLength / MAX_RATIO > payload.length()) {
      throw new MalformedDataException(
          "a compressed entry of " + payload.length() + " bytes states the length " + plainLength);
    }
    return plainLength;
  }

  private static Slice readContent(Slice payload) {
    WireReader input = openAt(payload, EntryFormat.HEADER_BYTES + Integer.BYTES);
    int length = input.readInt();
    return new Slice().wrap(payload.array(), input.skip(length), length);
  }

  private static void checkPlainLength(Slice payload, int actualLength) {
    if (actualLength != readPlainLength(payload)) {
      throw new MalformedDataException(
          "a compressed entry expands to "
              + actualLength
              + " bytes; expected "
              + readPlainLength(payload));
    }
  }

  private static WireWriter selectBuffer(WireWriter retained, int length) {
    return length > MAX_RETAINED_BUFFER_BYTES ? new WireWriter(length) : retained.clear();
  }

  /** Returns null unless {@code payload} has a packed body that is shorter than its records. */
  private @Nullable Slice packRecords(byte[] payload) {
    WireWriter body = selectBuffer(bodyBuffer, payload.length);
    boolean isPacked =
        PackedRecords.packRecords(payload, selectBuffer(frameBuffer, payload.length), body);
    return isPacked && body.size() < payload.length - EntryFormat.HEADER_BYTES
        ? new Slice().wrap(body)
        : null;
  }

  private Slice compressFrame(Slice input) {
    int capacity = (int) Zstd.compressBound(input.length());
    WireWriter frame = selectBuffer(frameBuffer, capacity);
    frame.reserve(capacity);
    frame.truncate(
        compressor.compressByteArray(
            frame.array(), 0, capacity, input.array(), input.offset(), input.length()));
    return new Slice().wrap(frame);
  }

  /** Returns a plain header, followed by the content of the frame of {@code payload}. */
  private WireWriter decompressFrame(Slice payload) {
    int capacity = readPlainLength(payload) - EntryFormat.HEADER_BYTES;
    Slice frame = readContent(payload);
    WireWriter output =
        copyHeader(payload, EntryFormat.VERSION, selectBuffer(bodyBuffer, capacity));
    int offset = output.reserve(capacity);
    try {
      output.truncate(
          offset
              + decompressor.decompressByteArray(
                  output.array(), offset, capacity, frame.array(), frame.offset(), frame.length()));
    } catch (ZstdException e) {
      throw new MalformedDataException("a compressed entry has an invalid frame", e);
    }
    return output;
  }
}
