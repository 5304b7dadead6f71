package io.raftgraph.engine.verify;

import io.raftgraph.engine.mirror.Mirrors;
import io.raftgraph.engine.runtime.Caller;
import io.raftgraph.engine.runtime.MessageType;
import io.raftgraph.engine.shard.LeaderCalls;
import io.raftgraph.engine.shard.Replica;
import io.raftgraph.engine.shard.Replicas;
import io.raftgraph.graph.state.Deletion;
import io.raftgraph.graph.state.Evaluator;
import io.raftgraph.graph.store.EdgeDirection;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.ErrorDetail;
import io.raftgraph.protocol.wire.WireReader;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * Repairs mismatched edges. A rewritten edge has a new version, which a running deletion would take
 * for a later write. So the target's shard requests the rewrite, and starts no deletion of the
 * target vertex until it has the mirror.
 */
final class EdgeRewrites {
  /**
   * To the target's shard. Request: whether a running deletion fails the call, the last epoch of
   * the receiver that the sender had repaired when it read the halves, then the halves.
   */
  static final MessageType REPAIR_EDGES = new MessageType(75);

  /**
   * To the source's shard. Request: whether a running deletion fails the call, a count and that
   * many deleted target vertices, then the halves. The empty reply follows when the mirrors are
   * saved.
   */
  private static final MessageType REWRITE_EDGES = new MessageType(74);

  private EdgeRewrites() {}

  static void install(Replicas replicas, Mirrors mirrors) {
    LeaderCalls.register(replicas, REPAIR_EDGES, EdgeRewrites::requestRewrites);
    LeaderCalls.register(
        replicas,
        REWRITE_EDGES,
        (leader, caller, input) -> rewriteEdges(mirrors, leader, caller, input));
  }

  private static void requestRewrites(Replica leader, Caller caller, WireReader input) {
    boolean failsDuringDeletion = input.readBoolean();
    int repairedEpoch = input.readVarint32();
    List<EdgeHalf> halves = EdgeCalls.decodeHalves(input);
    if (failsDuringDeletion && failIfBeingDeleted(leader, caller, halves)) {
      return;
    }

    Evaluator evaluator = leader.getEvaluator();
    // The mirror of each out half has created its target vertex. Unless this shard has lost writes
    // since the sender's last repair, only a delete_vertex has removed that vertex.
    boolean isIntact = evaluator.getOverrideState().getEpoch() == repairedEpoch;
    List<Slice> deletedTargets =
        halves.stream()
            .filter(half -> isIntact && half.direction() == EdgeDirection.OUT)
            .map(EdgeHalf::target)
            .distinct()
            .filter(target -> !evaluator.hasVertex(target))
            .toList();
    Runnable resumeDeletions =
        evaluator.deferDeletions(halves.stream().map(EdgeHalf::target).toList());
    Consumer<ErrorDetail> onFailure =
        error -> {
          resumeDeletions.run();
          caller.fail(error);
        };
    Runnable callSources =
        () ->
            new EdgeCalls(leader.getLoop(), onFailure)
                .callShards(
                    REWRITE_EDGES,
                    EdgeCalls.groupByShard(leader, halves, EdgeHalf::source),
                    (output, _) -> {
                      output.writeBoolean(failsDuringDeletion).writeVarint(deletedTargets.size());
                      deletedTargets.forEach(target -> target.writeDelimited(output));
                    },
                    _ -> {
                      resumeDeletions.run();
                      caller.reply();
                    });
    // The commit proves that the deletes are saved, and that this replica still leads.
    evaluator.openEntry();
    LeaderCalls.awaitCommit(leader, caller, callSources);
  }

  private static void rewriteEdges(
      Mirrors mirrors, Replica leader, Caller caller, WireReader input) {
    boolean failsDuringDeletion = input.readBoolean();
    Set<Slice> deletedTargets = new HashSet<>();
    for (int count = input.readVarint32(); count > 0; count--) {
      deletedTargets.add(Slice.of(input.readBytes()));
    }
    List<EdgeHalf> halves = EdgeCalls.decodeHalves(input);
    if (failsDuringDeletion && failIfBeingDeleted(leader, caller, halves)) {
      return;
    }

    for (EdgeHalf half : halves) {
      if (deletedTargets.contains(half.target())) {
        leader.getEvaluator().repairEdgeToDeletedVertex(half.toMutation());
      } else {
        leader.getEvaluator().rewriteEdge(half.toMutation());
      }
      LeaderCalls.proposeLargeEntry(leader);
    }
    Set<Integer> targetShards = EdgeCalls.groupByShard(leader, halves, EdgeHalf::target).keySet();
    LeaderCalls.awaitCommit(
        leader,
        caller,
        () -> EdgeCalls.awaitMirrors(mirrors, leader, caller, targetShards, caller::reply));
  }

  private static boolean failIfBeingDeleted(Replica leader, Caller caller, List<EdgeHalf> halves) {
    if (halves.isEmpty()) {
      return false;
    }
    Set<Slice> vertices =
        leader.getEvaluator().listSystemValues(Deletion.KEY_PREFIX).values().stream()
            .map(value -> Deletion.decode(value.bytes()).getVertex())
            .collect(Collectors.toSet());
    boolean isBeingDeleted =
        halves.stream()
            .anyMatch(half -> vertices.contains(half.source()) || vertices.contains(half.target()));
    if (isBeingDeleted) {
      caller.fail(
          ErrorCode.UNAVAILABLE,
          "the edges of a vertex in this page are being deleted; repeat the repair");
    }
    return isBeingDeleted;
  }
}
