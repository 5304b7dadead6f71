package io.raftgraph.engine.repair;

import io.raftgraph.engine.runtime.Platform;
import io.raftgraph.engine.shard.AppliedState;
import io.raftgraph.engine.shard.PinnedCheckpoints;
import io.raftgraph.engine.wire.MessageType;
import io.raftgraph.storage.ShardLog;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies a snapshot and restarts the log at it. Owned by the shard's loop.
 *
 * <p>Renaming the file is the commit point: after a crash, recovery restarts the log at the latest
 * snapshot. Term and vote are in the WAL and stay as they are.
 */
final class SnapshotTransfer implements SnapshotCopy.Listener {
  private static final Logger LOG = LoggerFactory.getLogger(SnapshotTransfer.class);

  private final Receiver receiver;
  private final Executor afterCheckpoint;
  private final long startNs;
  private final Platform platform;
  private final SourceSet sources;
  private final Manifest.SnapshotOffer snapshot;
  private final PartialSnapshot file;
  private final Consumer<Optional<AppliedState>> onFinished;
  private final Consumer<Exception> onLocalFailure;

  /**
   * Prepares the transfer.
   *
   * @param afterCheckpoint runs a task once no checkpoint writes to the shard's directory
   * @param onLocalFailure runs before {@code onFinished} if this node caused the failure
   * @param onFinished receives the state of the installed snapshot, or nothing after a failure
   */
  SnapshotTransfer(
      Receiver receiver,
      SourceSet sources,
      Manifest.SnapshotOffer snapshot,
      Executor afterCheckpoint,
      Consumer<Exception> onLocalFailure,
      Consumer<Optional<AppliedState>> onFinished) {
    this.receiver = receiver;
    this.afterCheckpoint = afterCheckpoint;
    this.startNs = receiver.loop().getNowNs();
    this.platform = receiver.loop().getNode().getPlatform();
    this.sources = sources;
    this.snapshot = snapshot;
    this.file =
        new PartialSnapshot(
            platform.getFileSystem(),
            receiver.log().getSnapshots().getPath(snapshot.getId()),
            PartialSnapshot.INSTALL_SUFFIX,
            snapshot);
    this.onLocalFailure = onLocalFailure;
    this.onFinished = onFinished;
  }

  /** {@code onResumed} is told the bytes that an earlier attempt has already copied. */
  void start(LongConsumer onResumed) {
    new SnapshotCopy(receiver.tasks(), sources, MessageType.READ_SNAPSHOT_CHUNK, file, this)
        .start(
            missingChunks ->
                onResumed.accept(
                    snapshot.table().getContentLength()
                        - missingChunks.stream().mapToLong(SnapshotChunk::length).sum()));
  }

  @Override
  public void onCopied() {
    int shardCount = receiver.loop().getTopology().getShardCount();
    afterCheckpoint.execute(
        () ->
            receiver
                .tasks()
                .run(() -> installFiles(shardCount), this::completeTransfer, this::onLocalFailure));
  }

  @Override
  public void onSourcesUnavailable() {
    onFinished.accept(Optional.empty());
  }

  private AppliedState installFiles(int shardCount) {
    ShardLog log = receiver.log();
    AppliedState state;
    try {
      // Buffered entries may be the only intact copy, and the reset keeps only files.
      log.getSegments().sync();
      log.getSnapshots().beginInstall();
      file.commit();
      state =
          AppliedState.openSnapshot(platform, log, snapshot.getId(), receiver.shard(), shardCount);
    } catch (RuntimeException e) {
      log.getSnapshots().delete(snapshot.getId());
      log.getSnapshots().finishInstall();
      throw e;
    }
    try {
      log.getSegments().reset(snapshot.position());
      log.getSnapshots().finishInstall();
      log.getSnapshots()
          .deleteBefore(snapshot.getId(), PinnedCheckpoints.listIndexes(state.getState()));
    } catch (RuntimeException e) {
      // The files no longer match the replica's state; recovery reconciles them.
      state.close();
      platform.halt(e);
      throw e;
    }
    return state;
  }

  private void completeTransfer(AppliedState state) {
    LOG.info(
        "Installed a snapshot of shard {}: {} bytes in {} ms",
        receiver.shard(),
        snapshot.table().getContentLength(),
        TimeUnit.NANOSECONDS.toMillis(receiver.loop().getNowNs() - startNs));
    receiver.loop().getMeterRegistry().counter("raftgraph.repair.snapshots").increment();
    onFinished.accept(Optional.of(state));
  }

  @Override
  public void onLocalFailure(Exception cause) {
    onLocalFailure.accept(cause);
    onFinished.accept(Optional.empty());
  }
}
