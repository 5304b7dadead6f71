package io.raftgraph.cli.bulk;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Throwables;
import io.raftgraph.cli.CommandException;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import java.util.zip.GZIPInputStream;

/** A UTF-8 text file that can be read repeatedly. A name that ends in {@code .gz} means gzip. */
record InputFile(Path path) {
  private static final int BUFFER_BYTES = 64 << 10;
  private static final int BYTE_ORDER_MARK = 0xFEFF;

  /** One pass over the text of a file. */
  @FunctionalInterface
  interface Pass<T> {
    T readText(BufferedReader text) throws IOException;
  }

  static boolean isCompressed(Path path) {
    return path.toString().toLowerCase(Locale.ROOT).endsWith(".gz");
  }

  /** Runs {@code pass}, and reports a failure to read as a {@link CommandException}. */
  <T> T runPass(Pass<T> pass) {
    if (!Files.isRegularFile(path)) {
      throw createError(
          Files.exists(path)
              ? "is not a regular file; an import reads each file more than once"
              : "no such file");
    }
    try (InputStream bytes = Files.newInputStream(path);
        InputStream content =
            isCompressed(path) ? new GZIPInputStream(bytes, BUFFER_BYTES) : bytes) {
      BufferedReader text =
          new BufferedReader(new InputStreamReader(content, UTF_8.newDecoder()), BUFFER_BYTES);
      text.mark(1);
      if (text.read() != BYTE_ORDER_MARK) {
        text.reset();
      }
      return pass.readText(text);
    } catch (IOException | UncheckedIOException e) {
      throw createError(describeFailure(e));
    }
  }

  /** Returns the first character that is not white space. */
  int readFirstCharacter() {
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

  CommandException createError(String problem) {
    return new CommandException(path + ": " + problem);
  }

  CommandException createError(long line, String problem) {
    return new CommandException(path + ":" + line + ": " + problem);
  }

  private static String describeFailure(Exception failure) {
    Throwable cause = Throwables.getRootCause(failure);
    if (cause instanceof CharacterCodingException) {
      return "the encoding is not UTF-8; save the file as UTF-8";
    }
    return "cannot be read: " + cause;
  }
}
