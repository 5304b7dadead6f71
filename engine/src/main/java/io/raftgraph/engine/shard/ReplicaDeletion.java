package io.raftgraph.engine.shard;

import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.runtime.Platform;
import io.raftgraph.raft.Configuration;
import io.raftgraph.raft.HardState;
import io.raftgraph.raft.HistoryEpochs;
import io.raftgraph.storage.LoopStorage;
import io.raftgraph.storage.ShardLog;
import java.util.concurrent.Executors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Deletes the stored state of closed replicas. Owned by one loop.
 *
 * <p>A rebuilt shard first gets a durable {@link HardState.Stage#DISCARDED} hard state, and keeps
 * it until the deletion is durable and the shard is assigned here. So no crash returns a replica to
 * a replaced history, or combines the files of that history with the new term.
 */
final class ReplicaDeletion {
  private static final Logger LOG = LoggerFactory.getLogger(ReplicaDeletion.class);

  private final EngineLoop loop;
  private final LoopStorage storage;
  private final Runnable walFlushRequest;
  private final WaiterQueue durabilityWaiters = new WaiterQueue();

  ReplicaDeletion(EngineLoop loop, LoopStorage storage, Runnable walFlushRequest) {
    this.loop = loop;
    this.storage = storage;
    this.walFlushRequest = walFlushRequest;
  }

  /** Deletes everything of {@code shard} except the epoch of {@code term}. */
  void deleteShard(int shard, long term, Runnable onDeleted) {
    LOG.info("Deleting the replica of shard {}", shard);
    long clearPosition = storage.getShard(shard).clear();
    ShardLog log = storage.removeShard(shard);
    Runnable deletion =
        () ->
            loop.runInBackground(
                Platform.Pool.BULK,
                Executors.callable(log::deleteFiles, shard),
                _ -> onDeleted.run(),
                loop.getNode().getPlatform()::halt);
    if (HistoryEpochs.getEpoch(term) > 0) {
      persistStage(shard, term, HardState.Stage.DISCARDED, deletion);
    } else if (loop.getTopology().getClusterMap().getReplicaCount() == 1) {
      // Without replicas, a node refuses to start if its WAL names files that are missing.
      awaitDurable(clearPosition, deletion);
    } else {
      deletion.run();
      walFlushRequest.run();
    }
  }

  /**
   * Lets an empty replica of {@code shard} start in the epoch of {@code term}, after {@link
   * #deleteShard}.
   */
  void markJoining(int shard, long term, Runnable onDurable) {
    persistStage(shard, term, HardState.Stage.JOINING, onDurable);
  }

  void onDurable(long position) {
    durabilityWaiters.releaseThrough(position);
  }

  private void persistStage(int shard, long term, HardState.Stage stage, Runnable onDurable) {
    HardState hardState =
        new HardState(term, Configuration.NO_NODE, HardState.RecoveryReason.SUSPECT_DISK, stage);
    awaitDurable(storage.getShard(shard).appendHardState(hardState.encode()), onDurable);
  }

  private void awaitDurable(long position, Runnable onDurable) {
    durabilityWaiters.add(position, Long.MAX_VALUE, Waiter.of(onDurable, () -> {}));
    walFlushRequest.run();
  }
}
