package io.raftgraph.engine.write;

import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.runtime.PeerHealth;
import io.raftgraph.engine.runtime.ShardCall;
import io.raftgraph.engine.shard.Replica;
import io.raftgraph.engine.shard.Waiter;
import io.raftgraph.engine.wire.MessageType;
import io.raftgraph.graph.outcome.RequestIdentity;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.raft.Configuration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * Logs, at the start of one term of leadership, the claims that earlier leaders may have granted
 * without committing them. Until then the leader answers no claim and changes no member.
 *
 * <p>A majority holds each granted claim ({@link ClaimWitness}), and a replica in this term votes
 * for no earlier leader. So any majority in this term reports the claim, unless a restart has
 * emptied a witness. To cover one restart too, the leader briefly waits for all healthy voters.
 */
final class ClaimRecovery {
  /** The wait for one answer, and for the healthy voters beyond a majority. */
  private static final long TIMEOUT_NS = TimeUnit.MILLISECONDS.toNanos(250);

  private static final long RETRY_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(10);

  private enum Stage {
    COLLECTING,
    LOGGING,
    COMPLETE,
    CLOSED
  }

  private final Replica leader;
  private final EngineLoop loop;
  private final long term;
  private final Configuration configuration;

  /** The current replicas that have answered in this term. */
  private final Set<Integer> countedNodes = new HashSet<>();

  /** Also has the nodes without a current replica, which grant nothing. */
  private final Set<Integer> answeredNodes = new HashSet<>();

  private final List<Runnable> waitingTasks = new ArrayList<>();
  private HeldClaims heldClaims;
  private Stage stage = Stage.COLLECTING;
  private boolean hasTimedOut;

  ClaimRecovery(Replica leader, HeldClaims ownClaims) {
    this.leader = leader;
    loop = leader.getLoop();
    term = leader.getTerm();
    configuration = leader.getRaft().configuration();
    heldClaims = ownClaims;
    countedNodes.add(loop.getNodeId());
    answeredNodes.add(loop.getNodeId());

    configuration.voters().forEach(this::queryNode);
    loop.schedule(
        TIMEOUT_NS,
        () -> {
          hasTimedOut = true;
          finishCollection();
        });
    finishCollection();
  }

  boolean isComplete() {
    return stage == Stage.COMPLETE;
  }

  /** Runs {@code task} once the recovery is complete or the term has ended. */
  void runWhenEnded(Runnable task) {
    waitingTasks.add(task);
  }

  void close() {
    endRecovery(Stage.CLOSED);
  }

  private void queryNode(int node) {
    if (stage != Stage.COLLECTING || countedNodes.contains(node)) {
      return;
    }
    ShardCall call =
        ShardCall.of(
            _ -> {},
            reply -> readReply(node, reply),
            _ -> {
              answeredNodes.add(node);
              continueCollection(node);
            });
    loop.getCalls()
        .callNode(
            node,
            leader.getShard(),
            MessageType.LIST_HELD_CLAIMS,
            loop.getNowNs() + TIMEOUT_NS,
            call);
  }

  private void readReply(int node, WireReader reply) {
    if (stage != Stage.COLLECTING) {
      return;
    }
    boolean isCurrent = reply.readBoolean();
    boolean hasReachedTerm = reply.readVarint() >= term;
    heldClaims = heldClaims.mergeWith(HeldClaims.decode(reply));
    if (isCurrent && hasReachedTerm) {
      countedNodes.add(node);
    }
    if (!isCurrent || hasReachedTerm) {
      answeredNodes.add(node);
    }
    continueCollection(node);
  }

  private void continueCollection(int node) {
    finishCollection();
    loop.schedule(RETRY_DELAY_NS, () -> queryNode(node));
  }

  private void finishCollection() {
    if (stage != Stage.COLLECTING
        || !configuration.hasQuorum(countedNodes::contains)
        || (!hasTimedOut && configuration.voters().stream().anyMatch(this::isAnswerExpected))) {
      return;
    }
    if (heldClaims.claims().isEmpty()) {
      endRecovery(Stage.COMPLETE);
    } else {
      stage = Stage.LOGGING;
      leader.awaitWritable(Waiter.of(this::logClaims, () -> {}));
    }
  }

  private boolean isAnswerExpected(int node) {
    return !answeredNodes.contains(node)
        && loop.getTopology().isConnected(node)
        && loop.getNode().getPeerHealth().getState(node) == PeerHealth.State.HEALTHY;
  }

  /** Applies no admission control: the witnesses bound the number of claims. */
  private void logClaims() {
    if (stage == Stage.LOGGING) {
      for (RequestIdentity claim : heldClaims.claims()) {
        leader.getEvaluator().claimKey(ClaimHandler.toClaim(claim));
      }
      endRecovery(Stage.COMPLETE);
    }
  }

  /** The tasks run at the end of the cycle, because this may run within a callback of Raft. */
  private void endRecovery(Stage finalStage) {
    stage = finalStage;
    heldClaims = HeldClaims.NONE;
    waitingTasks.forEach(loop::runAtCycleEnd);
    waitingTasks.clear();
  }
}
