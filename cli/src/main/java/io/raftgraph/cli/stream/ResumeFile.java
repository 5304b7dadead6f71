package io.raftgraph.cli.stream;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.raftgraph.cli.common.CommandException;
import io.raftgraph.storage.file.PrivateFiles;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A {@code --resume-file}: one token per shard, and the filter whose changes those tokens cover.
 * One process owns it until {@link #close}.
 */
final class ResumeFile implements Closeable {
  private static final int VERSION = 2;
  private static final ObjectMapper MAPPER = new ObjectMapper();

  /** An empty set selects everything. */
  record Filter(SortedSet<String> operations, SortedSet<String> labels) {
    String describeOptions() {
      return describeOption("--operations", operations)
          + " and "
          + describeOption("--labels", labels);
    }

    private static String describeOption(String name, @Nullable SortedSet<String> values) {
      return values == null || values.isEmpty()
          ? "no " + name
          : name + " " + String.join(",", values);
    }
  }

  /** Version 1 has no {@code filter}, and adopts that of its next run. */
  record Content(int version, @Nullable Filter filter, @Nullable Map<Integer, String> tokens) {}

  private final Path path;
  private final Filter filter;
  private final FileChannel lockFile;

  private ResumeFile(Path path, Filter filter, FileChannel lockFile) {
    this.path = path;
    this.filter = filter;
    this.lockFile = lockFile;
  }

  /** Locks {@code file}, which need not exist. Each save replaces it, so the lock is a sibling. */
  static ResumeFile open(Path file, Filter filter) throws IOException {
    Path path = PrivateFiles.resolveLinks(file);
    FileChannel lockFile =
        PrivateFiles.openFile(
            path.resolveSibling("." + path.getFileName() + ".lock"), CREATE, WRITE);
    if (!tryLock(lockFile)) {
      lockFile.close();
      throw new CommandException(
          "another process is using "
              + file
              + "; give each process its own --resume-file, or share the shards with --group");
    }
    return new ResumeFile(path, filter, lockFile);
  }

  private static boolean tryLock(FileChannel lockFile) throws IOException {
    try {
      return lockFile.tryLock() != null;
    } catch (OverlappingFileLockException _) {
      return false;
    }
  }

  /** Returns the stored tokens, or none if the file does not exist. */
  Map<Integer, String> loadTokens(boolean acceptsOtherFilter) throws IOException {
    if (Files.notExists(path)) {
      return Map.of();
    }
    Content content;
    try {
      content = MAPPER.readValue(path.toFile(), Content.class);
    } catch (JacksonException _) {
      throw createFormatError();
    }
    if (content == null
        || content.version() != (content.filter() == null ? 1 : VERSION)
        || content.tokens() == null
        || content.tokens().containsValue(null)) {
      throw createFormatError();
    }
    if (content.filter() != null && !content.filter().equals(filter) && !acceptsOtherFilter) {
      throw new CommandException(
          "%s belongs to %s, but this command has %s; name another --resume-file, or add --update-filter to continue from its tokens with the new filter"
              .formatted(path, content.filter().describeOptions(), filter.describeOptions()));
    }
    return content.tokens();
  }

  /** Replaces the file atomically, so a crash leaves either the old or the new tokens. */
  void saveTokens(Map<Integer, String> tokens) throws IOException {
    PrivateFiles.replaceFile(
        path, MAPPER.writeValueAsBytes(new Content(VERSION, filter, new TreeMap<>(tokens))));
  }

  @Override
  public void close() throws IOException {
    lockFile.close();
  }

  private CommandException createFormatError() {
    return new CommandException(
        path + " is not a token file of version 1 to " + VERSION + "; name another file");
  }
}
