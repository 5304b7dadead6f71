package io.raftgraph.bulk.backup;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.github.luben.zstd.ZstdInputStream;
import com.github.luben.zstd.ZstdOutputStream;
import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import com.google.common.io.MoreFiles;
import io.raftgraph.bulk.BulkException;
import io.raftgraph.bulk.ParallelTasks;
import io.raftgraph.bulk.backup.Manifest.ShardFile;
import io.raftgraph.protocol.v1.SnapshotRow;
import io.raftgraph.storage.file.PrivateFiles;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * The files of a backup. Each shard has a zstd stream of length-prefixed {@link SnapshotRow}s: its
 * vertices and out halves. The manifest's checksum is written last, so it also marks completion.
 */
public record BackupDirectory(Path path) {
  private static final String MANIFEST = "manifest.json";
  private static final String MANIFEST_CHECKSUM = "manifest.sha256";
  private static final int BUFFER_BYTES = 128 << 10;
  private static final ObjectMapper MAPPER =
      new ObjectMapper().setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE);

  /** Prepares {@code path}, which must be missing or empty, for access by its owner only. */
  public static BackupDirectory create(Path path) throws IOException {
    try (Stream<Path> files = Files.list(PrivateFiles.createDurableDirectories(path))) {
      if (files.findAny().isPresent()) {
        throw new BulkException(path + " is not empty; give each backup a new directory");
      }
    }
    PrivateFiles.restrictAccess(path);
    return new BackupDirectory(path);
  }

  OutputStream createShardFile(int shard) throws IOException {
    return new BufferedOutputStream(
        new ZstdOutputStream(
            Channels.newOutputStream(
                PrivateFiles.openFile(
                    getShardPath(shard), StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE))),
        BUFFER_BYTES);
  }

  /** Makes the closed file of {@code shard} durable, and returns its checksum. */
  String sealShardFile(int shard) throws IOException {
    PrivateFiles.syncPath(getShardPath(shard));
    return computeChecksum(getShardPath(shard));
  }

  void writeManifest(Manifest manifest) throws IOException {
    Path file = path.resolve(MANIFEST);
    PrivateFiles.replaceFile(
        file, MAPPER.writerWithDefaultPrettyPrinter().writeValueAsBytes(manifest));
    PrivateFiles.replaceFile(
        path.resolve(MANIFEST_CHECKSUM), computeChecksum(file).getBytes(UTF_8));
    PrivateFiles.syncPath(path.resolve(".."));
  }

  /** Checks every checksum, decodes every row, and returns the manifest. */
  public Manifest verifyFiles() throws Exception {
    Manifest manifest = readManifest();
    ParallelTasks.runForEach(
        manifest.shards(), Runtime.getRuntime().availableProcessors(), this::verifyShardFile);
    return manifest;
  }

  /** Passes each row of {@code shard} to {@code handler}, and returns the row count. */
  long readRows(int shard, Consumer<SnapshotRow> handler) throws IOException {
    try (InputStream input =
        new BufferedInputStream(
            new ZstdInputStream(Files.newInputStream(getShardPath(shard))), BUFFER_BYTES)) {
      for (long rowCount = 0; ; rowCount++) {
        SnapshotRow row = SnapshotRow.parseDelimitedFrom(input);
        if (row == null) {
          return rowCount;
        }
        handler.accept(row);
      }
    }
  }

  /** Returns a number other than 0 that identifies this backup, also in a copy of the directory. */
  long computeBackupId() throws IOException {
    return HashCode.fromString(computeChecksum(path.resolve(MANIFEST))).asLong() | 1;
  }

  private Manifest readManifest() throws IOException {
    Path checksumFile = path.resolve(MANIFEST_CHECKSUM);
    if (!Files.exists(checksumFile)) {
      throw new BulkException(path + " is not a complete backup: it has no " + MANIFEST_CHECKSUM);
    }
    verifyChecksum(path.resolve(MANIFEST), new String(Files.readAllBytes(checksumFile), UTF_8));
    JsonNode json = MAPPER.readTree(path.resolve(MANIFEST).toFile());
    int version = json.path("format_version").asInt();
    if (version < 1 || version > Manifest.FORMAT_VERSION) {
      throw new BulkException("backup format version " + version + " needs a later release");
    }
    return MAPPER.treeToValue(json, Manifest.class);
  }

  private void verifyShardFile(ShardFile file) throws IOException {
    verifyChecksum(getShardPath(file.shard()), file.sha256());
    long rowCount = readRows(file.shard(), _ -> {});
    long expectedCount = file.vertexCount() + file.edgeCount();
    if (rowCount != expectedCount) {
      throw new BulkException(
          getShardPath(file.shard()) + " has " + rowCount + " rows; expected " + expectedCount);
    }
  }

  private Path getShardPath(int shard) {
    return path.resolve("shard-" + shard + ".zst");
  }

  private static void verifyChecksum(Path file, String expectedChecksum) throws IOException {
    if (!Files.exists(file)) {
      throw new BulkException(file + " is missing; use another copy of the backup");
    }
    if (!computeChecksum(file).equals(expectedChecksum)) {
      throw new BulkException(
          file + " does not match its SHA-256 checksum; use another copy of the backup");
    }
  }

  private static String computeChecksum(Path file) throws IOException {
    return MoreFiles.asByteSource(file).hash(Hashing.sha256()).toString();
  }
}
