package io.raftgraph.bulk.input;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Throwables;
import io.raftgraph.bulk.BulkException;
import java.io.BufferedInputStream;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Locale;

/** A UTF-8 text file that can be read repeatedly. A name that ends in {@code .gz} means gzip. */
public record InputFile(Path path) {
  public static final String BYTE_ORDER_MARK = "\uFEFF";

  /** One pass over the content of a file, after its byte order mark. */
  @FunctionalInterface
  public interface Pass<I, T> {
    T readContent(I content) throws IOException;
  }

  public static boolean isCompressed(Path path) {
    return path.toString().toLowerCase(Locale.ROOT).endsWith(".gz");
  }

  /** Runs {@code pass}, and reports a failure to read as a {@link BulkException}. */
  public <T> T runPass(Pass<BufferedReader, T> pass) {
    return runBytePass(
        content ->
            pass.readContent(
                new BufferedReader(new InputStreamReader(content, UTF_8.newDecoder()))));
  }

  /** Like {@link #runPass}, for a {@code pass} that uses {@link #decodeText}. */
  <T> T runBytePass(Pass<BufferedInputStream, T> pass) {
    if (!Files.isRegularFile(path)) {
      throw createError(
          Files.exists(path)
              ? "is not a regular file; an import reads each file more than once"
              : "no such file");
    }
    try (InputStream bytes = Files.newInputStream(path);
        BufferedInputStream content =
            new BufferedInputStream(isCompressed(path) ? new GzipMemberStream(bytes) : bytes)) {
      skipPrefix(content, BYTE_ORDER_MARK);
      return pass.readContent(content);
    } catch (IOException | UncheckedIOException e) {
      throw createError(describeFailure(e));
    }
  }

  String decodeText(byte[] bytes) {
    try {
      return UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes)).toString();
    } catch (CharacterCodingException e) {
      throw createError(describeFailure(e));
    }
  }

  /** Skips what {@link BufferedReader#readLine} would. */
  public static void skipLine(BufferedInputStream content) throws IOException {
    int next;
    do {
      next = content.read();
    } while (next >= 0 && next != '\n' && next != '\r');
    if (next == '\r') {
      skipPrefix(content, "\n");
    }
  }

  private static void skipPrefix(BufferedInputStream content, String prefix) throws IOException {
    byte[] expected = prefix.getBytes(UTF_8);
    content.mark(expected.length);
    if (!Arrays.equals(content.readNBytes(expected.length), expected)) {
      content.reset();
    }
  }

  /** Returns the first character that is not white space. */
  public int readFirstCharacter() {
    return runPass(
        text -> {
          int character = text.read();
          while (Character.isWhitespace(character)) {
            character = text.read();
          }
          if (character < 0) {
            throw createError("the file is empty");
          }
          return character;
        });
  }

  public BulkException createError(String problem) {
    return new BulkException(path + ": " + problem);
  }

  public BulkException createError(long line, String problem) {
    return new BulkException(path + ":" + line + ": " + problem);
  }

  private static String describeFailure(Exception failure) {
    Throwable cause = Throwables.getRootCause(failure);
    if (cause instanceof CharacterCodingException) {
      return "the encoding is not UTF-8; save the file as UTF-8";
    }
    return "cannot be read: " + cause;
  }
}
