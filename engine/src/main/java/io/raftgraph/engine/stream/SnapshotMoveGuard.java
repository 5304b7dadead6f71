package io.raftgraph.engine.stream;

import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.runtime.ShardCall;
import io.raftgraph.engine.shard.Replica;
import io.raftgraph.engine.shard.Replicas;
import java.util.BitSet;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Delays the move of the last replica that holds a pinned snapshot. A new replica starts from the
 * latest checkpoint, so it lacks the views of earlier pins. Confined to one loop.
 */
public final class SnapshotMoveGuard {
  private static final Logger LOG = LoggerFactory.getLogger(SnapshotMoveGuard.class);
  private static final long TIMEOUT_NS = TimeUnit.SECONDS.toNanos(1);

  private final BitSet waitingShards = new BitSet();

  /** The consumers of a snapshot that was not renewed for half a lease count as having left. */
  static void install(
      EngineLoop loop, Replicas replicas, SnapshotViews views, SnapshotPinAges ages) {
    long leaseMs = loop.getSettings().get(StreamSettings.SNAPSHOT_LEASE).toMillis();
    replicas.registerCallHandler(
        StreamCalls.HOLDS_RENEWED_SNAPSHOT,
        (replica, caller, request) -> {
          long index = request.readVarint();
          boolean isRenewed =
              replica.getState().listSystemValues(SnapshotPin.KEY_PREFIX).entrySet().stream()
                  .filter(pin -> SnapshotPin.decode(pin.getValue()).index() == index)
                  .map(pin -> ages.getAge(replica, pin.getKey(), pin.getValue()))
                  .anyMatch(age -> age.sinceRenewalMs() < leaseMs / 2);
          caller.reply().writeBoolean(isRenewed && views.getViews(replica).containsKey(index));
        });
  }

  /**
   * Runs {@code action} unless only {@code leavingNode} holds a snapshot that is in use. It also
   * runs if a member does not answer, so that a bootstrap never delays the replacement of a failed
   * node.
   */
  public void runUnlessLastHolder(Replica leader, int leavingNode, Runnable action) {
    SortedSet<Long> indexes =
        listPins(leader).map(SnapshotPin::index).collect(Collectors.toCollection(TreeSet::new));
    checkIndexes(leader, leavingNode, indexes, action);
  }

  private static Stream<SnapshotPin> listPins(Replica replica) {
    return replica.getState().listSystemValues(SnapshotPin.KEY_PREFIX).values().stream()
        .map(SnapshotPin::decode);
  }

  private void checkIndexes(
      Replica leader, int leavingNode, SortedSet<Long> indexes, Runnable action) {
    if (indexes.isEmpty() || leader.isClosed()) {
      waitingShards.clear(leader.getShard());
      action.run();
      return;
    }
    long index = indexes.removeFirst();
    List<Integer> members = leader.getRaft().configuration().members();
    TreeSet<Integer> holders = new TreeSet<>();
    Runnable onAnswered =
        () -> {
          if (holders.size() != 1 || holders.first() != leavingNode) {
            checkIndexes(leader, leavingNode, indexes, action);
          } else if (!waitingShards.get(leader.getShard())) {
            waitingShards.set(leader.getShard());
            LOG.info(
                "shard {}: the move waits until the consumers of a snapshot that only node {} holds have finished",
                leader.getShard(),
                leavingNode);
          }
        };
    CompletionCounter counter =
        new CompletionCounter(members.size(), onAnswered, _ -> action.run());
    EngineLoop loop = leader.getLoop();
    for (int nodeId : members) {
      loop.getCalls()
          .callNode(
              nodeId,
              leader.getShard(),
              StreamCalls.HOLDS_RENEWED_SNAPSHOT,
              loop.getNowNs() + TIMEOUT_NS,
              ShardCall.of(
                  request -> request.writeVarint(index),
                  reply -> {
                    if (reply.readBoolean()) {
                      holders.add(nodeId);
                    }
                    counter.succeed();
                  },
                  counter::fail));
    }
  }
}
