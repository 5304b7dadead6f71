package io.raftgraph.cli.stream;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.raftgraph.cli.common.CommandException;
import io.raftgraph.storage.file.PrivateFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.TreeMap;

/** The content of a {@code --resume-file}: one token per shard. */
record TokenFile(int version, Map<Integer, String> tokens) {
  private static final int VERSION = 1;
  private static final ObjectMapper MAPPER =
      new ObjectMapper().enable(DeserializationFeature.FAIL_ON_NULL_CREATOR_PROPERTIES);

  /** Returns the tokens in {@code file}, or none if it does not exist. */
  static Map<Integer, String> loadTokens(Path file) throws IOException {
    if (Files.notExists(file)) {
      return Map.of();
    }
    try {
      TokenFile content = MAPPER.readValue(file.toFile(), TokenFile.class);
      if (content != null && content.version == VERSION && !content.tokens.containsValue(null)) {
        return content.tokens;
      }
    } catch (JacksonException e) {
      throw createFormatError(file);
    }
    throw createFormatError(file);
  }

  /** Replaces {@code file} atomically, so a crash leaves either the old or the new tokens. */
  static synchronized void saveTokens(Path file, Map<Integer, String> tokens) throws IOException {
    PrivateFiles.replaceFile(
        PrivateFiles.resolveLinks(file),
        MAPPER.writeValueAsBytes(new TokenFile(VERSION, new TreeMap<>(tokens))));
  }

  private static CommandException createFormatError(Path file) {
    return new CommandException(
        file + " is not a token file of version " + VERSION + "; name another file");
  }
}
