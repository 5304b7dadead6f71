package io.raftgraph.engine.rebuild;

import io.raftgraph.engine.clock.ClusterClock;
import io.raftgraph.engine.metadata.MetadataStore;
import io.raftgraph.engine.shard.RebuildLog;
import io.raftgraph.engine.shard.Replica;
import io.raftgraph.engine.shard.Replicas;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;

/** The rebuilds of one loop. Starting one abandons an earlier rebuild of the same replica. */
public final class Rebuilds {
  private final ClusterClock clock;
  private final Map<Integer, RebuildLog> logsByShard = new HashMap<>();
  private final Map<Integer, ShardRebuild> rebuildsByShard = new HashMap<>();

  public Rebuilds(Replicas replicas, ClusterClock clock) {
    this.clock = clock;
    HalfSource.install(
        replicas,
        (replica, stage) ->
            findRebuild(replica.getShard())
                .filter(rebuild -> rebuild.hasReached(stage))
                .isPresent());
  }

  /**
   * Rebuilds a graph shard from {@code replica}, which then leads it.
   *
   * @param epoch above the epochs of all versions and terms in the cluster
   * @param firstUnconfirmedVersion the first version that the replica did not know to be committed
   * @param survivorsByShard the node that rebuilds each lost shard in {@code epoch}, including this
   *     one
   */
  public void rebuildShard(
      Replica replica,
      int epoch,
      long firstUnconfirmedVersion,
      Map<Integer, Integer> survivorsByShard) {
    RebuildLog log = createLog(replica, epoch);
    log.startRebuild(
        () -> {
          ShardRebuild rebuild = new ShardRebuild(log, survivorsByShard);
          rebuildsByShard.put(replica.getShard(), rebuild);
          // Without a majority of the nodes, retry time omits the time for which this one was down.
          rebuild.start(
              firstUnconfirmedVersion, Math.max(clock.getRetryTimeMs(), clock.getTimeMs()));
        });
  }

  /**
   * Rebuilds the metadata group with the values of {@code cache}. Suspends retention and all TTLs,
   * and revokes each credential whose name does not match {@code keepsCredential}.
   */
  public void rebuildMetadata(
      Replica replica, int epoch, MetadataStore cache, Predicate<String> keepsCredential) {
    RebuildLog log = createLog(replica, epoch);
    log.startRebuild(
        () -> {
          MetadataRebuild.replaceValues(log.getEvaluator(), cache, keepsCredential);
          log.finishRebuild(() -> {});
        });
  }

  /** Returns whether a rebuild of {@code shard} in {@code epoch} is running. */
  public boolean isRunning(int shard, int epoch) {
    RebuildLog log = logsByShard.get(shard);
    return log != null && log.isActive() && log.getEpoch() == epoch;
  }

  public void stopRebuild(int shard) {
    Optional.ofNullable(logsByShard.remove(shard)).ifPresent(RebuildLog::stop);
    rebuildsByShard.remove(shard);
  }

  private Optional<ShardRebuild> findRebuild(int shard) {
    return Optional.ofNullable(logsByShard.get(shard))
        .filter(RebuildLog::isActive)
        .map(_ -> rebuildsByShard.get(shard));
  }

  private RebuildLog createLog(Replica replica, int epoch) {
    stopRebuild(replica.getShard());
    RebuildLog log = new RebuildLog(replica, clock, epoch);
    logsByShard.put(replica.getShard(), log);
    return log;
  }
}
