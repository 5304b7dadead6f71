package io.raftgraph.engine.upgrade;

import io.raftgraph.engine.runtime.Topology;
import io.raftgraph.engine.shard.EntryListener;
import io.raftgraph.engine.shard.Replica;
import io.raftgraph.engine.shard.Replicas;
import io.raftgraph.engine.shard.Waiter;
import io.raftgraph.engine.wire.FeatureRange;
import io.raftgraph.engine.wire.SystemKeys;
import io.raftgraph.graph.state.Evaluator;
import io.raftgraph.graph.state.ShardState;
import io.raftgraph.protocol.wire.WireWriter;
import io.raftgraph.raft.Entry;
import io.raftgraph.storage.segment.LogEntry;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Logs the cluster's feature level in the groups that one loop leads. The entry also starts a
 * checkpoint, so all replicas change to the level's snapshot format at the same index.
 *
 * <p>Stops the node if its release does not support the level of the cluster or of a replica. That
 * happens only if the node lost its {@link PromiseFile} with its disk, or was added during the
 * finalization.
 */
final class GroupLevels implements EntryListener, Topology.Listener {
  private final Topology topology;
  private final Replicas replicas;
  private final FeatureRange range;
  private final Executor loop;
  private final Consumer<Throwable> haltNode;

  GroupLevels(
      Topology topology,
      Replicas replicas,
      FeatureRange range,
      Executor loop,
      Consumer<Throwable> haltNode) {
    this.topology = topology;
    this.replicas = replicas;
    this.range = range;
    this.loop = loop;
    this.haltNode = haltNode;
  }

  @Override
  public void onMapChanged() {
    if (topology.getFeatureLevel() > range.max()) {
      haltAtLevel("the cluster", topology.getFeatureLevel());
    } else {
      replicas.getAll().forEach(this::onRoleChanged);
    }
  }

  @Override
  public void onRoleChanged(Replica replica) {
    if (replica.isLeader() && replica.getState().getFeatureLevel() < topology.getFeatureLevel()) {
      // Not within the callback of Raft. After an abort, the next leader logs the level.
      loop.execute(() -> replica.awaitWritable(Waiter.of(() -> logLevel(replica), () -> {})));
    }
  }

  @Override
  public void onOpened(Replica replica) {
    checkLevel(replica);
  }

  @Override
  public void onEntryApplied(Replica replica, Entry entry) {
    checkLevel(replica);
  }

  @Override
  public void onEntriesCopied(Replica replica, Supplier<List<LogEntry>> entries) {
    checkLevel(replica);
  }

  @Override
  public void onStateReplaced(Replica replica) {
    checkLevel(replica);
  }

  private void logLevel(Replica leader) {
    Evaluator evaluator = leader.getEvaluator();
    int level = topology.getFeatureLevel();
    if (level > ShardState.decodeFeatureLevel(evaluator.getSystemValue(SystemKeys.FEATURE_LEVEL))) {
      evaluator.setSystemValue(
          SystemKeys.FEATURE_LEVEL, new WireWriter().writeVarint(level).toByteArray());
      leader.requestCheckpoint();
    }
  }

  private void checkLevel(Replica replica) {
    int level = replica.getState().getFeatureLevel();
    if (level > range.max()) {
      haltAtLevel(
          replica.isMetadataGroup() ? "the metadata group" : "shard " + replica.getShard(), level);
    }
  }

  private void haltAtLevel(String subject, int level) {
    haltNode.accept(range.createError(subject, level));
  }
}
