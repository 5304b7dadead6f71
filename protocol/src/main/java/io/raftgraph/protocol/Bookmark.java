package io.raftgraph.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.wire.MalformedDataException;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;
import java.util.Base64;
import java.util.Collections;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * The log index that each shard must have applied for a read to see a write. The text form is
 * unpadded base64url of: format version, history id, then (shard, index) varint pairs. An index is
 * opaque here: the engine packs the history epoch into it, and a higher value is a later one.
 */
public record Bookmark(long historyId, SortedMap<Integer, Long> indexByShard) {
  private static final int FORMAT_VERSION = 2;
  private static final Base64.Encoder ENCODER = Base64.getUrlEncoder().withoutPadding();

  public Bookmark {
    indexByShard = Collections.unmodifiableSortedMap(new TreeMap<>(indexByShard));
  }

  /** Parses {@code text}, or throws {@link RaftGraphException} with {@code INVALID_ARGUMENT}. */
  public static Bookmark decode(String text) {
    try {
      WireReader reader = new WireReader(Base64.getUrlDecoder().decode(text));
      if (reader.readByte() != FORMAT_VERSION) {
        throw new MalformedDataException("unsupported bookmark format version");
      }
      long historyId = reader.readLong();
      SortedMap<Integer, Long> indexByShard = new TreeMap<>();
      while (reader.hasRemaining()) {
        indexByShard.merge(reader.readVarint32(), reader.readVarint(), Math::max);
      }
      return new Bookmark(historyId, indexByShard);
    } catch (IllegalArgumentException | MalformedDataException e) {
      throw new RaftGraphException(
          ErrorCode.INVALID_ARGUMENT,
          "bookmark is malformed; pass the bookmark of a write response unchanged");
    }
  }

  /** Returns the index that {@code shard} must have applied, or 0 if the write did not use it. */
  public long getIndex(int shard) {
    return indexByShard.getOrDefault(shard, 0L);
  }

  /** Returns a bookmark that covers both, or {@code later} alone if the history ids differ. */
  public Bookmark mergeWith(Bookmark later) {
    if (later.historyId != historyId) {
      return later;
    }
    SortedMap<Integer, Long> merged = new TreeMap<>(indexByShard);
    later.indexByShard.forEach((shard, index) -> merged.merge(shard, index, Math::max));
    return new Bookmark(historyId, merged);
  }

  public String encode() {
    Encoder encoder = new Encoder().begin(historyId);
    indexByShard.forEach(encoder::addIndex);
    return new String(encoder.toUtf8(), UTF_8);
  }

  /** Builds the text form without intermediate objects. Reusable; not thread-safe. */
  public static final class Encoder {
    private final WireWriter writer = new WireWriter();

    public Encoder begin(long historyId) {
      writer.clear().writeByte(FORMAT_VERSION).writeLong(historyId);
      return this;
    }

    /** A shard may be added more than once; the highest {@code index} counts. */
    public void addIndex(int shard, long index) {
      writer.writeVarint(shard).writeVarint(index);
    }

    public byte[] toUtf8() {
      return ENCODER.encode(writer.toByteArray());
    }
  }
}
