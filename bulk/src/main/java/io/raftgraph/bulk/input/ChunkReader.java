package io.raftgraph.bulk.input;

import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/** Cuts text between records without parsing them, so that several threads can parse one file. */
public final class ChunkReader {
  /** The bytes of a {@link TextChunk}. */
  @SuppressWarnings("ArrayRecordComponent")
  record EncodedChunk(byte[] bytes, long firstLine) {}

  /** The rows of this much text fit the second-level cache. */
  public static final int CHUNK_BYTES = 128 << 10;

  private static final int MAX_RECORD_BYTES = 16 << 20;

  private final InputFile file;
  private final InputStream input;
  private final ToIntFunction<String> recordEndFinder;
  private byte[] buffer = new byte[CHUNK_BYTES];
  private int length;
  private long nextLine;

  /**
   * Reads {@code input}, which is at the start of a record in line {@code firstLine}.
   *
   * @param recordEndFinder returns the offset after the last complete record of a text, or 0. The
   *     text has one character per byte, which leaves quotes, delimiters and line ends unchanged
   */
  public ChunkReader(
      InputFile file, InputStream input, long firstLine, ToIntFunction<String> recordEndFinder) {
    this.file = file;
    this.input = input;
    this.nextLine = firstLine;
    this.recordEndFinder = recordEndFinder;
  }

  /** Returns the offset after the last line terminator from {@code start} to {@code end}, or 0. */
  public static int findLastLineEnd(String text, int start, int end) {
    for (int offset = end; offset > start; offset--) {
      char character = text.charAt(offset - 1);
      // A line feed may follow a final carriage return.
      if (character == '\n' || (character == '\r' && offset < text.length())) {
        return offset;
      }
    }
    return 0;
  }

  /** Returns the next chunk, or null at the end. */
  @Nullable EncodedChunk readChunk() throws IOException {
    while (true) {
      boolean isAtEnd = fillBuffer();
      String text = new String(buffer, 0, length, StandardCharsets.ISO_8859_1);
      int end = isAtEnd ? length : recordEndFinder.applyAsInt(text);
      if (end > 0) {
        EncodedChunk chunk = new EncodedChunk(Arrays.copyOf(buffer, end), nextLine);
        length -= end;
        System.arraycopy(buffer, end, buffer, 0, length);
        nextLine += countLineEnds(text, end);
        return chunk;
      } else if (isAtEnd) {
        return null;
      } else if (length >= MAX_RECORD_BYTES) {
        throw file.createError(
            nextLine,
            "the record has more than "
                + MAX_RECORD_BYTES
                + " bytes; check for an unclosed quote, or set --quoting");
      }
      buffer = Arrays.copyOf(buffer, 2 * length);
    }
  }

  /** Returns whether the input has ended. */
  private boolean fillBuffer() throws IOException {
    while (length < buffer.length) {
      int count = input.read(buffer, length, buffer.length - length);
      if (count < 0) {
        return true;
      }
      length += count;
    }
    return false;
  }

  private static int countLineEnds(String text, int end) {
    int count = 0;
    for (int index = text.indexOf('\n', 0, end);
        index >= 0;
        index = text.indexOf('\n', index + 1, end)) {
      count++;
    }
    for (int index = text.indexOf('\r', 0, end);
        index >= 0;
        index = text.indexOf('\r', index + 1, end)) {
      count += text.startsWith("\n", index + 1) ? 0 : 1;
    }
    return count;
  }
}
