package io.raftgraph.engine.repair;

import io.raftgraph.engine.runtime.Platform;
import io.raftgraph.engine.shard.AppliedState;
import io.raftgraph.engine.shard.Replica;
import io.raftgraph.storage.ShardLog;
import io.raftgraph.storage.file.CorruptFileException;
import java.util.ArrayDeque;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies a snapshot and makes it the state of a replica. Owned by the replica's loop.
 *
 * <p>Renaming the file is the commit point: after a crash, recovery restarts the log at the latest
 * snapshot. Term and vote are in the WAL and stay as they are.
 */
final class SnapshotTransfer {
  private static final Logger LOG = LoggerFactory.getLogger(SnapshotTransfer.class);

  private final Replica replica;
  private final Platform platform;
  private final SourceSet sources;
  private final Manifest.SnapshotOffer snapshot;
  private final PartialSnapshot file;
  private final Consumer<Boolean> onFinished;
  private final ArrayDeque<SnapshotChunk> missingChunks = new ArrayDeque<>();
  private int pendingCount;
  private boolean hasFailed;

  /** {@code onFinished} is told whether the snapshot was installed. */
  SnapshotTransfer(
      Replica replica,
      SourceSet sources,
      Manifest.SnapshotOffer snapshot,
      Consumer<Boolean> onFinished) {
    this.replica = replica;
    this.platform = replica.getLoop().getNode().getPlatform();
    this.sources = sources;
    this.snapshot = snapshot;
    this.file =
        new PartialSnapshot(
            platform.getFileSystem(),
            replica.getShardLog().getSnapshots().getPath(snapshot.getId()),
            snapshot);
    this.onFinished = onFinished;
  }

  /** {@code onResumed} is told the bytes that an earlier attempt has already copied. */
  void start(LongConsumer onResumed) {
    replica
        .getFileTasks()
        .run(
            file::findMissingChunks,
            chunks -> {
              missingChunks.addAll(chunks);
              onResumed.accept(
                  snapshot.table().getContentLength()
                      - chunks.stream().mapToLong(SnapshotChunk::length).sum());
              advance();
            },
            this::fail);
  }

  private void advance() {
    while (!hasFailed && !missingChunks.isEmpty() && pendingCount < SourceSet.WINDOW_SIZE) {
      pendingCount++;
      copyChunk(missingChunks.remove());
    }
    if (pendingCount > 0) {
      return;
    }
    if (hasFailed) {
      onFinished.accept(false);
    } else {
      int shardCount = replica.getLoop().getTopology().getShardCount();
      replica.cancelCheckpoint(
          () ->
              replica
                  .getFileTasks()
                  .run(() -> installFiles(shardCount), this::installState, this::fail));
    }
  }

  private void copyChunk(SnapshotChunk chunk) {
    sources.fetch(
        new SourceSet.Request<byte[]>(
            RepairSource.READ_SNAPSHOT_CHUNK,
            chunk.length(),
            chunk::write,
            content -> {
              if (!chunk.matches(content)) {
                throw new CorruptFileException(
                    "of a peer", "checksum mismatch at offset " + chunk.offset());
              }
              return content;
            },
            content ->
                replica
                    .getFileTasks()
                    .execute(
                        () -> file.writeChunk(chunk, content),
                        () -> finishChunk(true),
                        _ -> finishChunk(false)),
            () -> finishChunk(false)));
  }

  private void finishChunk(boolean isWritten) {
    pendingCount--;
    hasFailed |= !isWritten;
    advance();
  }

  private AppliedState installFiles(int shardCount) {
    ShardLog log = replica.getShardLog();
    AppliedState state;
    try {
      file.commit();
      state =
          AppliedState.openSnapshot(
              platform, log, snapshot.getId(), replica.getShard(), shardCount);
    } catch (RuntimeException e) {
      log.getSnapshots().delete(snapshot.getId());
      throw e;
    }
    try {
      log.getSegments().reset(snapshot.position());
      log.getSnapshots().deleteBefore(snapshot.getId());
    } catch (RuntimeException e) {
      // The files no longer match the replica's state; recovery reconciles them.
      state.close();
      platform.halt(e);
      throw e;
    }
    return state;
  }

  private void installState(AppliedState state) {
    if (replica.isClosed()) {
      state.close();
    } else {
      replica.replaceState(state);
      replica.getLoop().getMeterRegistry().counter("raftgraph.repair.snapshots").increment();
    }
    onFinished.accept(!replica.isClosed());
  }

  private void fail(Exception cause) {
    LOG.warn("Cannot install a snapshot of shard {}: {}", replica.getShard(), cause.toString());
    onFinished.accept(false);
  }
}
