package io.raftgraph.engine.verify;

import io.raftgraph.engine.lifecycle.Deletions;
import io.raftgraph.engine.mirror.InboundFlush;
import io.raftgraph.engine.mirror.Mirrors;
import io.raftgraph.engine.runtime.Caller;
import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.runtime.MessageType;
import io.raftgraph.engine.runtime.ShardCall;
import io.raftgraph.engine.shard.LeaderCalls;
import io.raftgraph.engine.shard.LeaderScope;
import io.raftgraph.engine.shard.Replica;
import io.raftgraph.engine.shard.Replicas;
import io.raftgraph.engine.shard.Waiter;
import io.raftgraph.graph.state.Deletion;
import io.raftgraph.graph.state.EdgeListId;
import io.raftgraph.graph.state.Evaluator;
import io.raftgraph.graph.state.ShardState;
import io.raftgraph.graph.store.EdgeDirection;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;
import io.raftgraph.raft.HistoryEpochs;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * Repairs mismatched edges from one source shard to one target shard. A rewritten edge has a new
 * version, which a running deletion would take for a later write. These steps exclude that,
 * whatever the delays and leader changes:
 *
 * <ol>
 *   <li>The source's leader locks the target's flushes, with one of which each deletion begins.
 *   <li>The target's leader reports its running deletions, and logs a deferral of new ones ({@link
 *       RewriteDeferrals}).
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
   * To the target's shard. Request: the source's history number, that epoch, then the halves.
   * Reply: a {@link TargetState} for each.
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
  private final Deletions deletions;
  private final Replica leader;
  private final Caller caller;
  private final long term;
  private final int repairedEpoch;
  private final List<EdgeHalf> halves;
  private final int targetShard;
  private final Runnable releaseLock;

  private EdgeRewrites(
      Mirrors mirrors, Deletions deletions, Replica leader, Caller caller, WireReader request) {
    this.mirrors = mirrors;
    this.deletions = deletions;
    this.leader = leader;
    this.caller = caller;
    term = leader.getTerm();
    repairedEpoch = request.readVarint32();
    halves = EdgeCalls.decodeHalves(request);
    targetShard = leader.getState().getShardOf(halves.getFirst().target());
    releaseLock = mirrors.getFlushLocks(leader).acquireLock(targetShard);
  }

  static void install(Replicas replicas, Mirrors mirrors, Deletions deletions) {
    LeaderScope<RewriteDeferrals> deferrals =
        new LeaderScope<>(
            replicas,
            leader -> new RewriteDeferrals(leader, mirrors.getInboundFlush(leader)),
            RewriteDeferrals::close);
    LeaderCalls.register(
        replicas,
        REWRITE_EDGES,
        (leader, caller, input) ->
            new EdgeRewrites(mirrors, deletions, leader, caller, input).callTarget());
    LeaderCalls.register(
        replicas,
        CHECK_TARGETS,
        (leader, caller, input) ->
            checkTargets(mirrors, deletions, deferrals.get(leader), leader, caller, input));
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
            output ->
                EdgeCalls.encodeHalves(
                    halves,
                    output
                        .writeVarint(HistoryEpochs.getHistoryNumber(term))
                        .writeVarint(repairedEpoch)),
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
      Mirrors mirrors,
      Deletions deletions,
      RewriteDeferrals deferrals,
      Replica leader,
      Caller caller,
      WireReader input) {
    Evaluator evaluator = leader.getEvaluator();
    long sourceHistory = input.readVarint();
    // The mirror of each out half has created its target vertex. Unless this shard has lost writes
    // since the sender's last repair, only a delete_vertex has removed that vertex.
    boolean isIntact = evaluator.getOverrideState().getEpoch() == input.readVarint32();
    List<EdgeHalf> halves = EdgeCalls.decodeHalves(input);
    Set<EdgeHalf> halvesBeingDeleted = drainDeletions(deletions, leader, halves, EdgeDirection.IN);
    WireWriter states = new WireWriter();
    Set<EdgeListId> deferredLists = new LinkedHashSet<>();
    for (EdgeHalf half : halves) {
      if (halvesBeingDeleted.contains(half)) {
        states.writeByte(TargetState.BEING_DELETED.ordinal());
        continue;
      }
      boolean isDeleted =
          isIntact && half.direction() == EdgeDirection.OUT && !evaluator.hasVertex(half.target());
      states.writeByte((isDeleted ? TargetState.DELETED : TargetState.NOT_DELETED).ordinal());
      deferredLists.add(new EdgeListId(half.target(), EdgeDirection.IN, half.label()));
    }

    // Later leaders must also know that this repair is pending.
    int sourceShard = leader.getState().getShardOf(halves.getFirst().source());
    mirrors.getPeerHistories(leader).observeHistory(sourceShard, sourceHistory);

    deferrals.addDeferral(sourceShard, deferredLists);
    // The commit saves the deletes and the deferral, and proves that this replica still leads.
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
    Set<EdgeHalf> halvesBeingDeleted = drainDeletions(deletions, leader, halves, EdgeDirection.OUT);
    boolean hasSkippedEdge = false;
    for (EdgeHalf half : halves) {
      TargetState target = TargetState.values()[targetStates.readByte()];
      if (target == TargetState.BEING_DELETED || halvesBeingDeleted.contains(half)) {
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
   * Returns those {@code halves} whose edge a running deletion may select in {@code direction}.
   * Defers new deletions of their lists, which could otherwise overlap indefinitely, unless the
   * running one waits for a blocked shard.
   */
  private static Set<EdgeHalf> drainDeletions(
      Deletions deletions, Replica leader, List<EdgeHalf> halves, EdgeDirection direction) {
    Evaluator evaluator = leader.getEvaluator();
    Map<Slice, List<EdgeHalf>> halvesByVertex =
        halves.stream()
            .collect(
                Collectors.groupingBy(
                    half -> direction == EdgeDirection.OUT ? half.source() : half.target()));
    Set<String> suspendedKeys = deletions.getSuspendedKeys(leader);
    Set<EdgeHalf> halvesBeingDeleted = new HashSet<>();
    Set<EdgeListId> deferredLists = new LinkedHashSet<>();
    for (var entry : evaluator.listSystemValues(Deletion.KEY_PREFIX).entrySet()) {
      Deletion deletion = Deletion.decode(entry.getValue().bytes());
      List<EdgeHalf> selectedHalves =
          halvesByVertex.getOrDefault(deletion.getVertex(), List.of()).stream()
              .filter(half -> deletion.selectsList(direction, half.label()))
              .toList();
      halvesBeingDeleted.addAll(selectedHalves);
      if (!suspendedKeys.contains(entry.getKey())) {
        selectedHalves.forEach(
            half ->
                deferredLists.add(new EdgeListId(deletion.getVertex(), direction, half.label())));
      }
    }
    if (!deferredLists.isEmpty()) {
      leader.getLoop().schedule(DEFERRAL_NS, evaluator.deferDeletions(List.copyOf(deferredLists)));
    }
    return halvesBeingDeleted;
  }
}
