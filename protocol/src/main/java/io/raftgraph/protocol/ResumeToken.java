package io.raftgraph.protocol;

import com.google.protobuf.ByteString;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.wire.MalformedDataException;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;
import java.util.Base64;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The content of a stream token. Applications treat tokens as opaque strings.
 *
 * <p>The encoding is URL-safe Base64 of: format version, length, fields, and CRC32C.
 *
 * @param historyId identifies the cluster's history; a restore from backup replaces it
 * @param index a log entry such that no earlier entry holds a change after {@code sequence}
 * @param term the term of the entry at {@code index}, or 0 if it is not known
 * @param sequence the last change that the token covers; this is the token's position
 * @param snapshotCursor while rows of the snapshot at {@code index} remain, the position of the
 *     next row; otherwise null
 * @param catchUpPinId after the rows of a snapshot and until the stream has caught up, the pin that
 *     retains the log; otherwise 0
 * @param run in a consumer group, the number of the snapshot that the shard's owner opened before
 *     this position; otherwise 0. With a filter, the high bits have its digest
 */
public record ResumeToken(
    long historyId,
    int shard,
    long index,
    long term,
    long sequence,
    @Nullable ByteString snapshotCursor,
    long catchUpPinId,
    long run) {
  private static final int FORMAT_VERSION = 1;

  /** Precedes a run in the last field. A cursor begins with a pin id, which is never 0. */
  private static final ByteString RUN_MARKER = ByteString.copyFrom(new byte[Long.BYTES]);

  private static final int MIN_BYTES = 19;
  private static final int MAX_CHARACTERS = 6000;

  public ResumeToken(long historyId, int shard, long index, long term, long sequence) {
    this(historyId, shard, index, term, sequence, null, 0, 0);
  }

  /** Returns the token that resumes after {@code laterSequence}, or this one if it is not later. */
  public ResumeToken advanceTo(long laterSequence) {
    return laterSequence <= sequence
        ? this
        : new ResumeToken(historyId, shard, index, term, laterSequence, null, catchUpPinId, run);
  }

  public ResumeToken withSnapshotCursor(@Nullable ByteString cursor) {
    return new ResumeToken(historyId, shard, index, term, sequence, cursor, 0, run);
  }

  /** Returns this token with {@code pinId}, unless it is in a snapshot. */
  public ResumeToken withCatchUpPin(long pinId) {
    return isInSnapshot()
        ? this
        : new ResumeToken(historyId, shard, index, term, sequence, null, pinId, run);
  }

  public ResumeToken withRun(long newRun) {
    return newRun == run
        ? this
        : new ResumeToken(
            historyId, shard, index, term, sequence, snapshotCursor, catchUpPinId, newRun);
  }

  public boolean isInSnapshot() {
    return snapshotCursor != null;
  }

  public String encode() {
    WireWriter writer = new WireWriter(64).writeByte(FORMAT_VERSION);
    int start = writer.beginDelimited();
    writeTo(writer);
    writer.endDelimited(start);
    writer.writeInt(computeChecksum(writer.array(), writer.size()));
    return Base64.getUrlEncoder().withoutPadding().encodeToString(writer.toByteArray());
  }

  /**
   * Parses the result of {@link #encode}.
   *
   * @throws RaftGraphException with {@code TOKEN_INVALID} if {@code token} is anything else
   */
  public static ResumeToken decode(String token) {
    if (token.length() > MAX_CHARACTERS) {
      throw createInvalidError("is longer than " + MAX_CHARACTERS + " characters");
    }
    if (token.length() % 4 == 1) {
      throw createInvalidError("is truncated");
    }
    byte[] bytes;
    try {
      bytes = Base64.getUrlDecoder().decode(token);
    } catch (IllegalArgumentException e) {
      throw createInvalidError("is not URL-safe Base64");
    }
    if (bytes.length > 0 && bytes[0] != FORMAT_VERSION) {
      throw createInvalidError("has the unsupported format version " + (bytes[0] & 0xFF));
    }
    if (bytes.length < MIN_BYTES) {
      throw createInvalidError("is truncated");
    }
    try {
      WireReader reader = new WireReader(bytes, 1, bytes.length - 1);
      if (reader.readVarint32() > reader.remaining() - Integer.BYTES) {
        throw createInvalidError("is truncated");
      }
      ResumeToken decoded = readFrom(reader);
      // Encoding again verifies the checksum, and also the unused bits of the last character.
      if (decoded.encode().equals(token)) {
        return decoded;
      }
    } catch (MalformedDataException e) {
      throw createInvalidError("is corrupt");
    }
    throw createInvalidError("fails its checksum");
  }

  /** Writes the fields without version and checksum, for use inside another message. */
  public void writeTo(WireWriter writer) {
    writer.writeLong(historyId).writeVarint(shard).writeVarint(index).writeVarint(term);
    // Java clients of earlier releases decode tokens, and accept any last field as a cursor.
    boolean hasLastField = run != 0 || snapshotCursor != null || catchUpPinId != 0;
    writer.writeVarint(sequence).writeBoolean(hasLastField);
    if (hasLastField) {
      WireWriter field = new WireWriter(32);
      if (run != 0) {
        field.writeRaw(RUN_MARKER.toByteArray()).writeVarint(run);
      }
      if (snapshotCursor != null) {
        field.writeRaw(snapshotCursor.toByteArray());
      } else if (catchUpPinId != 0) {
        // Every cursor is longer.
        field.writeLong(catchUpPinId);
      }
      writer.writeBytes(field.toByteArray());
    }
  }

  public static ResumeToken readFrom(WireReader reader) {
    long historyId = reader.readLong();
    int shard = reader.readVarint32();
    long index = reader.readVarint();
    long term = reader.readVarint();
    long sequence = reader.readVarint();
    if ((index | term | sequence) < 0) {
      throw new MalformedDataException("index, term or sequence is negative");
    }
    ByteString cursor = reader.readBoolean() ? ByteString.copyFrom(reader.readBytes()) : null;
    long run = 0;
    if (cursor != null && cursor.startsWith(RUN_MARKER)) {
      WireReader field = new WireReader(cursor.toByteArray());
      field.skip(RUN_MARKER.size());
      run = field.readVarint();
      cursor = field.hasRemaining() ? cursor.substring(field.position()) : null;
    }
    if (cursor != null && cursor.size() == Long.BYTES) {
      long pinId = new WireReader(cursor.toByteArray()).readLong();
      return new ResumeToken(historyId, shard, index, term, sequence, null, pinId, run);
    }
    return new ResumeToken(historyId, shard, index, term, sequence, cursor, 0, run);
  }

  private static int computeChecksum(byte[] bytes, int length) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes, 0, length);
    return (int) checksum.getValue();
  }

  private static RaftGraphException createInvalidError(String problem) {
    return new RaftGraphException(
        ErrorCode.TOKEN_INVALID,
        "token " + problem + "; pass a token exactly as the stream delivered it");
  }
}
