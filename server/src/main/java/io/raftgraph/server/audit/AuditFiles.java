package io.raftgraph.server.audit;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;

/**
 * The numbered files of one category. A file is only appended to and never renamed, which suits log
 * shippers. No state is kept between calls, so an operator may delete files at any time.
 */
record AuditFiles(Path directory, String prefix, long maxBytes) {
  private static final int FILE_COUNT = 8;
  private static final int NUMBER_DIGITS = 8;

  /** Durably appends whole {@code lines}, and then deletes the oldest files beyond the limit. */
  void appendLines(byte[] lines) throws IOException {
    createDirectory(directory);
    List<Path> files = listFiles();
    if (files.isEmpty() || Files.size(files.getLast()) >= maxBytes / FILE_COUNT) {
      int number = files.isEmpty() ? 1 : parseNumber(files.getLast()) + 1;
      files.add(directory.resolve(String.format(Locale.ROOT, "%s-%08d.jsonl", prefix, number)));
    }
    try (FileChannel file = FileChannel.open(files.getLast(), CREATE, READ, WRITE)) {
      long size = file.size();
      file.position(size);
      if (size == 0) {
        syncDirectory(directory);
      } else if (!endsWithLineFeed(file)) {
        // A crash or a full disk has left a partial line.
        writeFully(file, new byte[] {'\n'});
      }
      writeFully(file, lines);
      file.force(false);
    }
    long totalBytes = Files.size(files.removeLast());
    for (Path older : files.reversed()) {
      totalBytes += Files.size(older);
      if (totalBytes > maxBytes) {
        Files.delete(older);
      }
    }
  }

  /** Durably creates {@code directory} for its owner alone, unless it exists. */
  static void createDirectory(Path directory) throws IOException {
    if (!Files.isDirectory(directory)) {
      Files.createDirectories(
          directory,
          PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
      syncDirectory(directory.resolve(".."));
    }
  }

  static void syncDirectory(Path directory) throws IOException {
    try (FileChannel channel = FileChannel.open(directory)) {
      channel.force(true);
    }
  }

  private List<Path> listFiles() throws IOException {
    List<Path> files = new ArrayList<>();
    String pattern = prefix + "-" + "[0-9]".repeat(NUMBER_DIGITS) + ".jsonl";
    try (var matches = Files.newDirectoryStream(directory, pattern)) {
      matches.forEach(files::add);
    }
    Collections.sort(files);
    return files;
  }

  private int parseNumber(Path file) {
    int start = prefix.length() + 1;
    return Integer.parseInt(file.getFileName().toString(), start, start + NUMBER_DIGITS, 10);
  }

  private static boolean endsWithLineFeed(FileChannel file) throws IOException {
    ByteBuffer last = ByteBuffer.allocate(1);
    file.read(last, file.size() - 1);
    return last.get(0) == '\n';
  }

  private static void writeFully(FileChannel file, byte[] bytes) throws IOException {
    for (ByteBuffer buffer = ByteBuffer.wrap(bytes); buffer.hasRemaining(); ) {
      file.write(buffer);
    }
  }
}
