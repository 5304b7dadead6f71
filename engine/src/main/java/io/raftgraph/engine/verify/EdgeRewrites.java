package io.raftgraph.engine.verify;

import io.raftgraph.engine.mirror.InboundFlush;
import io.raftgraph.engine.mirror.Mirrors;
import io.raftgraph.engine.runtime.Caller;
import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.runtime.MessageType;
import io.raftgraph.engine.runtime.ShardCall;
import io.raftgraph.engine.shard.LeaderCalls;
import io.raftgraph.engine.shard.Replica;
import io.raftgraph.engine.shard.Replicas;
import io.raftgraph.engine.shard.Waiter;
import io.raftgraph.graph.state.Deletion;
import io.raftgraph.graph.state.Evaluator;
import io.raftgraph.graph.state.ShardState;
import io.raftgraph.graph.store.EdgeDirection;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Repairs mismatched edges from one source shard to one target shard. A rewritten edge has a new
 * version, which a running deletion would take for a later write. These steps exclude that,
 * whatever the delays and leader changes:
 *
 * <ol>
 *   <li>The source's leader locks the target's flushes, with one of which each deletion begins.
 *   <li>The target's leader reports its running deletions, and defers those that began earlier.
 *   <li>The source's leader rewrites the other edges in the same term, and unlocks after the
 *       commit.
 * </ol>
 */
final class EdgeRewrites {
  /**
   * To the source's shard. Request: the last epoch of the target's shard that the sender had
   * repaired when it read the halves, then the halves. The empty reply follows when the mirrors are
   * saved.
   */
  static final MessageType REWRITE_EDGES = new MessageType(74);

  /**
   * To the target's shard. Request: that epoch, then the halves. Reply: a {@link TargetState} for
   * each.
   */
  private static final MessageType CHECK_TARGETS = new MessageType(75);

  /** Releases the lock before a flush that waits for it times out. */
  private static final long CHECK_TIMEOUT_NS = InboundFlush.BACKLOG_TIMEOUT_NS / 2;

  /** Outlasts the delay before {@link HalfEdgeRepair} repeats a page. */
  private static final long DEFERRAL_NS = 3 * HalfEdgeRepair.POLL_INTERVAL_NS;

  private enum TargetState {
    NOT_DELETED,
    BEING_DELETED,
    DELETED
  }

  private record ShardPair(int source, int target) {}

  private final Mirrors mirrors;
  private final Replica leader;
  private final Caller caller;
  private final long term;
  private final int repairedEpoch;
  private final List<EdgeHalf> halves;
  private final int targetShard;
  private final Runnable releaseLock;

  private EdgeRewrites(Mirrors mirrors, Replica leader, Caller caller, WireReader request) {
    this.mirrors = mirrors;
    this.leader = leader;
    this.caller = caller;
    term = leader.getTerm();
    repairedEpoch = request.readVarint32();
    halves = EdgeCalls.decodeHalves(request);
    targetShard = leader.getState().getShardOf(halves.getFirst().target());
    releaseLock = mirrors.getFlushLocks(leader).acquireLock(targetShard);
  }

  static void install(Replicas replicas, Mirrors mirrors) {
    LeaderCalls.register(
        replicas,
        REWRITE_EDGES,
        (leader, caller, input) -> new EdgeRewrites(mirrors, leader, caller, input).callTarget());
    LeaderCalls.register(
        replicas,
        CHECK_TARGETS,
        (leader, caller, input) -> checkTargets(mirrors, leader, caller, input));
  }

  /** Returns one {@link #REWRITE_EDGES} request per pair of shards. */
  static List<EdgeCalls.Request> createRequests(
      ShardState state, Collection<EdgeHalf> halves, int[] repairedEpochs) {
    Map<ShardPair, List<EdgeHalf>> halvesByPair = new LinkedHashMap<>();
    for (EdgeHalf half : halves) {
      var pair = new ShardPair(state.getShardOf(half.source()), state.getShardOf(half.target()));
      halvesByPair.computeIfAbsent(pair, _ -> new ArrayList<>()).add(half);
    }
    List<EdgeCalls.Request> requests = new ArrayList<>();
    halvesByPair.forEach(
        (pair, pairHalves) -> {
          Consumer<WireWriter> writeHeader =
              output -> output.writeVarint(repairedEpochs[pair.target]);
          requests.add(new EdgeCalls.Request(pair.source, writeHeader, pairHalves));
        });
    return requests;
  }

  private void callTarget() {
    ShardCall call =
        ShardCall.of(
            output -> EdgeCalls.encodeHalves(halves, output.writeVarint(repairedEpoch)),
            this::onTargetsChecked,
            error -> {
              releaseLock.run();
              caller.fail(error);
            });
    EngineLoop loop = leader.getLoop();
    loop.getCalls()
        .callLeader(targetShard, CHECK_TARGETS, loop.getNowNs() + CHECK_TIMEOUT_NS, call);
  }

  private static void checkTargets(
      Mirrors mirrors, Replica leader, Caller caller, WireReader input) {
    Evaluator evaluator = leader.getEvaluator();
    // The mirror of each out half has created its target vertex. Unless this shard has lost writes
    // since the sender's last repair, only a delete_vertex has removed that vertex.
    boolean isIntact = evaluator.getOverrideState().getEpoch() == input.readVarint32();
    List<EdgeHalf> halves = EdgeCalls.decodeHalves(input);
    Set<Slice> verticesBeingDeleted = drainDeletions(leader, halves.stream().map(EdgeHalf::target));
    WireWriter states = new WireWriter();
    List<Slice> deferredTargets = new ArrayList<>();
    for (EdgeHalf half : halves) {
      if (verticesBeingDeleted.contains(half.target())) {
        states.writeByte(TargetState.BEING_DELETED.ordinal());
        continue;
      }
      boolean isDeleted =
          isIntact && half.direction() == EdgeDirection.OUT && !evaluator.hasVertex(half.target());
      states.writeByte((isDeleted ? TargetState.DELETED : TargetState.NOT_DELETED).ordinal());
      deferredTargets.add(half.target());
    }

    // A deletion whose flush has ended may still wait for a writable leader, in the same queue.
    Waiter resumeDeletions = Waiter.of(evaluator.deferDeletions(deferredTargets), () -> {});
    mirrors
        .getInboundFlush(leader)
        .awaitSource(
            leader.getState().getShardOf(halves.getFirst().source()),
            () -> leader.awaitWritable(resumeDeletions));

    // The commit proves that the deletes are saved, and that this replica still leads.
    evaluator.openEntry();
    LeaderCalls.awaitCommit(leader, caller, () -> caller.reply().writeRaw(states.toByteArray()));
  }

  private void onTargetsChecked(WireReader reply) {
    LeaderCalls.dispatchCall((_, _, states) -> rewriteEdges(states), leader, caller, reply);
    // Follows the rewrites in the leader's queue, and also runs if they have failed.
    leader.awaitWritable(
        Waiter.of(() -> leader.awaitCommit(Waiter.of(releaseLock, releaseLock)), releaseLock));
  }

  private void rewriteEdges(WireReader targetStates) {
    if (leader.getTerm() != term) {
      // Another leader may have answered a flush since the check.
      caller.redirect();
      return;
    }
    Set<Slice> verticesBeingDeleted = drainDeletions(leader, halves.stream().map(EdgeHalf::source));
    boolean hasSkippedEdge = false;
    for (EdgeHalf half : halves) {
      TargetState target = TargetState.values()[targetStates.readByte()];
      if (target == TargetState.BEING_DELETED || verticesBeingDeleted.contains(half.source())) {
        hasSkippedEdge = true;
      } else if (target == TargetState.DELETED) {
        leader.getEvaluator().repairEdgeToDeletedVertex(half.toMutation());
      } else {
        leader.getEvaluator().rewriteEdge(half.toMutation());
      }
      LeaderCalls.proposeLargeEntry(leader);
    }

    if (hasSkippedEdge) {
      caller.fail(
          ErrorCode.UNAVAILABLE,
          "the edges of a vertex in this page are being deleted; repeat the repair");
    } else {
      LeaderCalls.awaitCommit(
          leader,
          caller,
          () ->
              EdgeCalls.awaitMirrors(mirrors, leader, caller, Set.of(targetShard), caller::reply));
    }
  }

  /**
   * Returns those {@code vertices} that have a running deletion, and defers their new ones, which
   * could otherwise overlap indefinitely.
   */
  private static Set<Slice> drainDeletions(Replica leader, Stream<Slice> vertices) {
    Evaluator evaluator = leader.getEvaluator();
    Set<Slice> candidates = vertices.collect(Collectors.toSet());
    Set<Slice> verticesBeingDeleted =
        evaluator.listSystemValues(Deletion.KEY_PREFIX).values().stream()
            .map(value -> Deletion.decode(value.bytes()).getVertex())
            .filter(candidates::contains)
            .collect(Collectors.toSet());
    if (!verticesBeingDeleted.isEmpty()) {
      leader
          .getLoop()
          .schedule(DEFERRAL_NS, evaluator.deferDeletions(List.copyOf(verticesBeingDeleted)));
    }
    return verticesBeingDeleted;
  }
}
