package io.raftgraph.engine.index.feed;

import static java.util.Objects.requireNonNull;

import io.raftgraph.engine.index.coverage.PartCoverage;
import io.raftgraph.engine.index.message.PartPosition;
import io.raftgraph.index.LoadStatus;
import io.raftgraph.index.PartWriter;
import io.raftgraph.index.TraversalIndex;
import io.raftgraph.index.checkpoint.CheckpointLoader;
import io.raftgraph.index.checkpoint.PartCheckpoint;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;
import io.raftgraph.storage.file.ChecksummedFileWriter;
import io.raftgraph.storage.file.CorruptFileException;
import io.raftgraph.storage.file.FileSystem;
import io.raftgraph.storage.file.Truncation;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The checkpoint file of one shard's part. It holds only committed data and names its history, so
 * an old or missing file costs time, but no right answer. Thread-safe.
 */
final class PartFile {
  /** {@code updateUptimeMs} is a {@link PartSupplier#getUpdateUptimeMs} of the stored part. */
  record Metadata(PartPosition position, long updateUptimeMs) {}

  enum WriteResult {
    WRITTEN,
    /** The part was discarded, or the index is no longer fed. */
    CANCELLED,
    /** No file remains. */
    NO_SPACE
  }

  static final String DIRECTORY = "traversal-index";
  private static final Logger LOG = LoggerFactory.getLogger(PartFile.class);
  private static final int ITEMS_PER_STEP = 256;
  private static final long NO_INDEX = -1;

  /** A write measures the free space whenever the file has grown by this much. */
  private static final long SPACE_CHECK_INTERVAL_BYTES = 1 << 20;

  /** Covers that interval, and what {@link ChecksummedFileWriter} has buffered. */
  private static final long SPACE_MARGIN_BYTES = 4 << 20;

  private final FileSystem fileSystem;
  private final TraversalIndex index;
  private final BooleanSupplier isFed;
  private final int shard;
  private final long historyId;
  private final String path;
  private final AtomicBoolean isObsolete = new AtomicBoolean();

  /** The applied index in the file, if that holds the present part. */
  private volatile long appliedIndex = NO_INDEX;

  /** The size that the last write had, or at least needed. */
  private volatile long expectedBytes;

  /** Loads and writes end early once {@code isFed} is false. */
  PartFile(
      FileSystem fileSystem,
      TraversalIndex index,
      int shard,
      long historyId,
      BooleanSupplier isFed) {
    this.index = index;
    this.isFed = isFed;
    this.fileSystem = fileSystem;
    this.shard = shard;
    this.historyId = historyId;
    path = DIRECTORY + "/shard-" + shard;
  }

  /** Returns -1 if there is no file of the present part. */
  long getAppliedIndex() {
    return appliedIndex;
  }

  /** Requests the deletion of the file, and of one that is being written. */
  void markObsolete() {
    isObsolete.set(true);
  }

  boolean isObsolete() {
    return isObsolete.get();
  }

  /** Blocks. */
  boolean exists() {
    return fileSystem.exists(path);
  }

  /** Returns the metadata of the loaded part, or null if the file is unusable. Blocks. */
  @Nullable Metadata load(PartWriter writer, int minEpoch) {
    if (!fileSystem.exists(path)) {
      return null;
    }
    try (CheckpointLoader loader = new CheckpointLoader(fileSystem, path)) {
      WireReader metadata = new WireReader(loader.getMetadata());
      if (!loader.matches(index, shard)
          || metadata.readLong() != historyId
          || metadata.readVarint32() != minEpoch) {
        return null;
      }
      LoadStatus status = LoadStatus.IN_PROGRESS;
      while (isFed.getAsBoolean() && status == LoadStatus.IN_PROGRESS) {
        status = loader.loadItems(writer, ITEMS_PER_STEP);
      }
      if (status != LoadStatus.COMPLETE) {
        return null;
      }
      appliedIndex = loader.getAppliedIndex();
      return new Metadata(PartPosition.readFrom(metadata), metadata.readVarint());
    } catch (CorruptFileException | UncheckedIOException e) {
      LOG.warn("Cannot load {}, so the shard's snapshot is copied: {}", path, e.getMessage());
      return null;
    }
  }

  /**
   * Replaces the file by the published part. If {@code measureSpareBytes} does not allow for both
   * files, the former one is deleted first. Blocks.
   */
  WriteResult write(
      long updateUptimeMs,
      ChecksummedFileWriter.SyncRunner syncRunner,
      LongConsumer throttleBytes,
      LongSupplier measureSpareBytes)
      throws IOException {
    if (appliedIndex == NO_INDEX
        && measureSpareBytes.getAsLong() < expectedBytes + SPACE_MARGIN_BYTES) {
      return WriteResult.NO_SPACE;
    }
    fileSystem.createDirectories(DIRECTORY);
    try (PartCheckpoint checkpoint = new PartCheckpoint(index, shard);
        ChecksummedFileWriter output =
            new ChecksummedFileWriter(
                fileSystem, path, ChecksummedFileWriter.DEFAULT_CHUNK_SIZE, syncRunner)) {
      if (!checkpoint.hasPart()) {
        return WriteResult.CANCELLED;
      }
      PartCoverage state = (PartCoverage) requireNonNull(checkpoint.getAttachment());
      WireWriter metadata = new WireWriter().writeLong(historyId).writeVarint(state.getMinEpoch());
      state.getPosition().writeTo(metadata);
      checkpoint.writeHeader(output, metadata.writeVarint(updateUptimeMs).toByteArray());
      long chargedBytes = 0;
      long spaceCheckPosition = 0;
      boolean isComplete = false;
      while (!isComplete) {
        if (!isFed.getAsBoolean()) {
          return WriteResult.CANCELLED;
        }
        if (output.getPosition() >= spaceCheckPosition) {
          spaceCheckPosition = output.getPosition() + SPACE_CHECK_INTERVAL_BYTES;
          if (!ensureSpace(measureSpareBytes)) {
            expectedBytes = Math.max(expectedBytes, output.getPosition() * 5 / 4);
            return WriteResult.NO_SPACE;
          }
        }
        throttleBytes.accept(output.getPosition() - chargedBytes);
        chargedBytes = output.getPosition();
        isComplete = checkpoint.writeBlock(output);
      }
      expectedBytes = output.getPosition();
      Truncation.replaceDurably(fileSystem, path, output::commit);
      appliedIndex = checkpoint.getAppliedIndex();
      return WriteResult.WRITTEN;
    }
  }

  /** Blocks. */
  void delete() {
    isObsolete.set(false);
    appliedIndex = NO_INDEX;
    try {
      if (fileSystem.exists(DIRECTORY)) {
        fileSystem.delete(path + ChecksummedFileWriter.TEMPORARY_SUFFIX);
        deleteCommittedFile();
      }
    } catch (UncheckedIOException e) {
      markObsolete();
      throw e;
    }
  }

  /** Returns whether a write may continue, for which it may delete the former file. */
  private boolean ensureSpace(LongSupplier measureSpareBytes) {
    if (measureSpareBytes.getAsLong() >= SPACE_MARGIN_BYTES) {
      return true;
    }
    deleteCommittedFile();
    return measureSpareBytes.getAsLong() >= SPACE_MARGIN_BYTES;
  }

  private void deleteCommittedFile() {
    appliedIndex = NO_INDEX;
    if (fileSystem.exists(DIRECTORY)) {
      fileSystem.delete(path);
      fileSystem.syncDirectory(DIRECTORY);
    }
  }
}
