package io.raftgraph.engine.repair;

import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.runtime.Platform;
import io.raftgraph.engine.shard.AppliedState;
import io.raftgraph.engine.shard.FileTasks;
import io.raftgraph.engine.shard.Replicas;
import io.raftgraph.engine.shard.ShardSettings;
import io.raftgraph.raft.HardState;
import io.raftgraph.raft.HistoryEpochs;
import io.raftgraph.storage.ShardLog;
import io.raftgraph.storage.SnapshotId;
import io.raftgraph.storage.segment.LogPosition;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Copies a peer's snapshot before a replica opens, if that costs less than applying the replica's
 * own log and then the entries that it missed. Owned by the shard's loop.
 *
 * <p>The result equals that of a crash after a running replica installed the snapshot.
 */
final class StartupRepair {
  private static final long CONNECT_TIMEOUT_NS = TimeUnit.MILLISECONDS.toNanos(500);
  private static final long CONNECT_POLL_NS = TimeUnit.MILLISECONDS.toNanos(20);

  private final Receiver receiver;
  private final EngineLoop loop;
  private final ByteBudget budget;
  private final Consumer<Optional<AppliedState>> onFinished;

  private StartupRepair(
      Receiver receiver, ByteBudget budget, Consumer<Optional<AppliedState>> onFinished) {
    this.receiver = receiver;
    this.loop = receiver.loop();
    this.budget = budget;
    this.onFinished = onFinished;
  }

  static void start(
      EngineLoop loop,
      int shard,
      ShardLog log,
      ByteBudget budget,
      Consumer<Optional<AppliedState>> onFinished) {
    byte[] hardState = log.getHardState();
    int epoch = HistoryEpochs.getEpoch(log.getSegments().getEnd().term());
    if (hardState == null
        || HistoryEpochs.getEpoch(HardState.decode(hardState).term()) != epoch
        || !loop.getSettings().get(RepairSettings.AT_START)) {
      onFinished.accept(Optional.empty());
      return;
    }
    StartupRepair repair =
        new StartupRepair(
            new Receiver(loop, shard, log, epoch, new FileTasks(loop)), budget, onFinished);
    loop.runInBackground(
        Platform.Pool.IO,
        () -> measureUnappliedBytes(log),
        byteCount -> repair.queryPeers(byteCount, loop.getNowNs() + CONNECT_TIMEOUT_NS),
        _ -> onFinished.accept(Optional.empty()));
  }

  private static long measureUnappliedBytes(ShardLog log) {
    SnapshotId snapshot = log.getSnapshots().getLatest();
    LogPosition start =
        log.getSegments()
            .findPosition(
                position -> position.index() <= (snapshot == null ? 0 : snapshot.index()));
    return start == null ? 0 : log.getSegments().getEnd().offset() - start.offset();
  }

  private void queryPeers(long unappliedBytes, long connectDeadlineNs) {
    if (unappliedBytes <= loop.getSettings().get(ShardSettings.TAIL_SIZE)) {
      onFinished.accept(Optional.empty());
      return;
    }
    List<Integer> peers =
        receiver.selectPeers(loop.getTopology().getReplicaNodes(receiver.shard()));
    if (loop.getNowNs() < connectDeadlineNs
        && !peers.stream().allMatch(loop.getTopology()::isConnected)) {
      loop.schedule(CONNECT_POLL_NS, () -> queryPeers(unappliedBytes, connectDeadlineNs));
      return;
    }
    long lastIndex = receiver.log().getSegments().getLastIndex();
    ManifestQuery.start(
        receiver,
        peers,
        lastIndex,
        manifests -> {
          RepairPlan plan = RepairPlan.choose(manifests, lastIndex, unappliedBytes, false);
          // A shard without a leader may need this replica's vote, which a transfer must not delay.
          if (plan == null
              || plan.snapshot() == null
              || manifests.stream().noneMatch(Manifest::isLeader)) {
            onFinished.accept(Optional.empty());
          } else {
            new SnapshotTransfer(
                    receiver,
                    new SourceSet(receiver, manifests, budget),
                    plan.snapshot(),
                    Runnable::run,
                    this::finish)
                .start(_ -> {});
          }
        });
  }

  private void finish(Optional<AppliedState> state) {
    if (state.isPresent()) {
      receiver.log().recordRepairedPrefix(state.get().getIndex(), state.get().getTerm());
      loop.getServices().get(Replicas.class).requestWalFlush();
      loop.getMeterRegistry().counter("raftgraph.repair.startup.snapshots").increment();
    }
    onFinished.accept(state);
  }
}
