package io.raftgraph.engine.repair;

import io.raftgraph.engine.background.BackgroundQueue;
import io.raftgraph.engine.background.BackgroundScheduler;
import io.raftgraph.engine.retention.DiskSpace;
import io.raftgraph.engine.retention.HistoryLosses;
import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.runtime.Node;
import io.raftgraph.engine.shard.NodeReplicas;
import io.raftgraph.engine.shard.RepairTarget;
import io.raftgraph.engine.shard.Replica;
import io.raftgraph.engine.shard.ReplicaListener;
import io.raftgraph.engine.shard.Replicas;
import io.raftgraph.engine.shard.ShardSettings;
import io.raftgraph.raft.Configuration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/** Queues and runs the repairs of one loop's replicas. */
public final class RepairService implements ReplicaListener {
  /** A second repair fills the pauses of the first. */
  private static final int MAX_RUNNING_COUNT = 2;

  private static final long PROGRESS_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(100);

  private static final long PINNED_FILE_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(500);

  private final EngineLoop loop;
  private final RepairBudgets budgets;
  private final CopyBackoff backoff;
  private final Map<Integer, SourceWindow> windowsByNode = new HashMap<>();
  private final Map<Integer, PinnedFileRestorer> restorersByShard = new TreeMap<>();
  private final List<RepairSession> waiting = new ArrayList<>();
  private final List<RepairSession> running = new ArrayList<>();

  private RepairService(EngineLoop loop, RepairBudgets budgets) {
    this.loop = loop;
    this.budgets = budgets;
    this.backoff = new CopyBackoff(loop);
    loop.scheduleRepeating(
        PROGRESS_INTERVAL_NS, () -> running.forEach(RepairSession::publishProgress));
    loop.scheduleRepeating(
        PINNED_FILE_INTERVAL_NS,
        () -> restorersByShard.values().forEach(PinnedFileRestorer::reconcileFiles));
  }

  /**
   * Installs repair, backfill and scrub on all loops of {@code node}.
   *
   * @return the {@link RepairSource#getPinnedIndex} of a replica, to be called on its loop
   */
  public static ToLongFunction<Replica> install(
      Node node, NodeReplicas nodeReplicas, BackgroundScheduler scheduler, DiskSpace diskSpace) {
    BackfillSpace space =
        new BackfillSpace(
            diskSpace::measureSpareBytes,
            2 * node.getConfig().settings().get(ShardSettings.SEGMENT_SIZE));
    diskSpace.setBackfillPauseSource(space::isPaused);
    List<RepairSource> sourcesByLoop = new ArrayList<>();
    RepairBudgets budgets = new RepairBudgets(node.getConfig().settings(), scheduler);
    node.getPlatform()
        .getMeterRegistry()
        .gauge("raftgraph.repair.sending.limit", budgets.sending, BackgroundQueue::getRate);

    for (EngineLoop loop : node.getLoops()) {
      Replicas replicas = nodeReplicas.get(loop);
      RepairService service = new RepairService(loop, budgets);
      budgets.monitor(loop, replicas);
      replicas.addListener(service);
      replicas.addListener(service.backoff);

      Scrubber scrubber = new Scrubber(loop, replicas, budgets.scrub);
      sourcesByLoop.add(
          new RepairSource(loop, replicas, budgets, scrubber, nodeReplicas.getPinnedFiles()));
      new SegmentRestorer(
              loop,
              replicas,
              budgets.backfill,
              service::getWindow,
              service.running::isEmpty,
              space,
              service.backoff,
              new HistoryLosses(loop, replicas))
          .start();
    }
    return replica -> sourcesByLoop.get(replica.getLoop().getIndex()).getPinnedIndex(replica);
  }

  @Override
  public void onOpened(Replica replica) {
    restorersByShard.put(
        replica.getShard(),
        new PinnedFileRestorer(
            replica,
            () ->
                new SourceSet(Receiver.of(replica), List.of(), budgets.backfill, this::getWindow)));
  }

  @Override
  public void onClosed(Replica replica) {
    restorersByShard.remove(replica.getShard());
  }

  @Override
  public void onRepairRequired(RepairTarget target, int leaderId, Configuration configuration) {
    if (backoff.isDelayed(target.getReplica())) {
      // The leader's next heartbeat requests the repair again.
      loop.runNextCycle(target.getReplica().getRaft()::finishRepair);
      return;
    }
    List<Integer> peers =
        loop.getSettings().get(RepairSettings.SOURCES) == RepairSettings.SourcePolicy.LEADER
            ? List.of(leaderId)
            : Receiver.of(target.getReplica())
                .selectPeers(
                    Stream.concat(configuration.members().stream(), Stream.of(leaderId)).toList());
    RepairSession session =
        new RepairSession(
            target,
            peers,
            budgets,
            backoff,
            this::getWindow,
            finished -> {
              running.remove(finished);
              startWaitingRepairs();
            });
    session.publishProgress();
    waiting.add(session);
    loop.runNextCycle(this::startWaitingRepairs);
  }

  private SourceWindow getWindow(int nodeId) {
    return windowsByNode.computeIfAbsent(nodeId, _ -> new SourceWindow());
  }

  /** Such shards tend to share their follower too, whose rate would then limit both repairs. */
  private boolean sharesLeaderWithRunningRepair(RepairSession session) {
    return running.stream().anyMatch(other -> other.getLeaderId() == session.getLeaderId());
  }

  private void startWaitingRepairs() {
    while (running.size() < MAX_RUNNING_COUNT && !waiting.isEmpty()) {
      RepairSession session =
          Collections.min(
              waiting,
              Comparator.comparingLong(RepairSession::getRank)
                  .thenComparing(this::sharesLeaderWithRunningRepair));
      waiting.remove(session);
      running.add(session);
      session.start();
    }
  }
}
