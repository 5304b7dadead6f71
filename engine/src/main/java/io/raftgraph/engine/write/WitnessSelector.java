package io.raftgraph.engine.write;

import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.runtime.PeerHealth;
import io.raftgraph.engine.shard.Replica;
import io.raftgraph.raft.Configuration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.IntPredicate;

/** Selects the witnesses of one term of leadership, and starts a round whenever they change. */
final class WitnessSelector {
  private static final long CHECK_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(20);

  /** A follower that lacks more committed entries would probably vote later than the commit. */
  private static final int MAX_WITNESS_LAG_ENTRIES = 32;

  private final Replica leader;
  private final EngineLoop loop;
  private ClaimQuorum quorum;
  private Configuration configuration;
  private long nextCheckNs = Long.MIN_VALUE;

  WitnessSelector(Replica leader) {
    this.leader = leader;
    loop = leader.getLoop();
    configuration = leader.getRaft().configuration();
    quorum = new ClaimQuorum(new ClaimRound(leader.getTerm(), 1), List.of());
  }

  /**
   * Returns the present round, whose witnesses form a majority of the present configuration with
   * the leader. It may be announced once everything evaluated so far is committed.
   */
  ClaimQuorum getQuorum() {
    boolean hasNewMembers = leader.getRaft().configuration().index() != configuration.index();
    if (hasNewMembers || loop.getNowNs() >= nextCheckNs) {
      nextCheckNs = loop.getNowNs() + CHECK_INTERVAL_NS;
      configuration = leader.getRaft().configuration();
      if (!isUsable(quorum.witnessNodes())) {
        List<Integer> witnessNodes = selectWitnesses();
        if (!witnessNodes.equals(quorum.witnessNodes())) {
          startRound(witnessNodes);
        }
      }
    }
    return quorum;
  }

  /** Ends the leader's votes in all rounds so far, and returns the new one. */
  ClaimRound startRound() {
    startRound(quorum.witnessNodes());
    return quorum.round();
  }

  private void startRound(List<Integer> witnessNodes) {
    ClaimRound round = quorum.round();
    quorum = new ClaimQuorum(new ClaimRound(round.term(), round.number() + 1), witnessNodes);
  }

  /** Returns a random minimal set, so that all nodes get a similar share, or none. */
  private List<Integer> selectWitnesses() {
    List<Integer> candidates = new ArrayList<>(configuration.voters());
    candidates.remove(Integer.valueOf(loop.getNodeId()));
    Collections.shuffle(candidates, loop.getRandom());
    List<Integer> witnessNodes = new ArrayList<>(candidates);
    for (Integer node : candidates) {
      witnessNodes.remove(/* element */ node);
      if (!isUsable(witnessNodes)) {
        witnessNodes.add(node);
      }
    }
    return isUsable(witnessNodes) ? witnessNodes : List.of();
  }

  private boolean isUsable(List<Integer> witnessNodes) {
    PeerHealth health = loop.getNode().getPeerHealth();
    IntPredicate isIncluded =
        node ->
            node == loop.getNodeId()
                || (witnessNodes.contains(node)
                    && health.getState(node) == PeerHealth.State.HEALTHY);
    return leader
        .getRaft()
        .hasAvailableQuorum(isIncluded, leader.getAppliedIndex() - MAX_WITNESS_LAG_ENTRIES);
  }
}
