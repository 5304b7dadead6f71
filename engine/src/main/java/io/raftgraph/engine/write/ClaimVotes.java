package io.raftgraph.engine.write;

import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.runtime.PeerHealth;
import io.raftgraph.engine.runtime.Topology;
import io.raftgraph.engine.wire.MessageType;
import io.raftgraph.graph.outcome.RequestIdentity;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;
import org.agrona.collections.Long2ObjectHashMap;

/**
 * Collects a coordinator's votes on its claims, so that a write starts after one round trip to its
 * home shard instead of a commit. See journal/cheaper-writes.md.
 *
 * <p>A claim is granted once the home shard's leader and witnesses that complete a majority have
 * voted in one term. The leader's vote says that no other body has the id. The equal terms show
 * that no later leader has been elected, and any later one collects the claim from a {@link
 * ClaimWitness}. Votes are not retransmitted: without them, the write starts after the commit.
 */
final class ClaimVotes {
  /**
   * What a claim tells the leader, so that it can vote.
   *
   * @param witnessNodes the followers that are asked too
   */
  record Ballot(long id, int coordinatorLoop, List<Integer> witnessNodes) {
    /** Asks for no vote. */
    static final Ballot NONE = new Ballot(0, 0, List.of());

    static Ballot decode(WireReader input) {
      long id = input.readLong();
      int coordinatorLoop = input.readVarint32();
      List<Integer> witnessNodes = new ArrayList<>(1);
      while (input.hasRemaining()) {
        witnessNodes.add(input.readVarint32());
      }
      return new Ballot(id, coordinatorLoop, witnessNodes);
    }

    void encode(WireWriter output) {
      output.writeLong(id).writeVarint(coordinatorLoop);
      for (int node : witnessNodes) {
        output.writeVarint(node);
      }
    }
  }

  private static final class Tally {
    final Ballot ballot;
    final Runnable onGranted;

    /** Bit 0 stands for the leader, and the following bits for the witnesses. */
    int missingVotes;

    /** 0 before the first vote. */
    long term;

    Tally(Ballot ballot, Runnable onGranted) {
      this.ballot = ballot;
      this.onGranted = onGranted;
      missingVotes = (2 << ballot.witnessNodes.size()) - 1;
    }
  }

  private final EngineLoop loop;
  private final Long2ObjectHashMap<Tally> talliesByBallotId = new Long2ObjectHashMap<>();

  /** Starts at a random value, because a vote may be meant for an earlier process. */
  private long nextBallotId;

  ClaimVotes(EngineLoop loop) {
    this.loop = loop;
    nextBallotId = loop.getRandom().nextLong();
    loop.getMessenger()
        .register(MessageType.CLAIM_VOTE, (sender, _, _, body) -> countVote(sender, body));
  }

  static void sendVote(
      EngineLoop loop, int node, int loopIndex, long ballotId, long term, boolean isLeader) {
    loop.getMessenger()
        .sendToLoop(node, loopIndex, MessageType.CLAIM_VOTE)
        .writeLong(ballotId)
        .writeVarint(term)
        .writeBoolean(isLeader);
  }

  /**
   * Asks witnesses in {@code homeShard} for their votes, and returns the ballot for its leader, or
   * {@link Ballot#NONE} if there are too few. {@code onGranted} runs at most once, before {@link
   * #closeBallot}.
   */
  Ballot openBallot(int homeShard, RequestIdentity identity, Runnable onGranted) {
    List<Integer> witnessNodes = selectWitnesses(homeShard);
    if (witnessNodes.isEmpty()) {
      return Ballot.NONE;
    }
    Ballot ballot = new Ballot(nextBallotId++, loop.getIndex(), witnessNodes);
    talliesByBallotId.put(ballot.id, new Tally(ballot, onGranted));
    for (int node : witnessNodes) {
      WireWriter message =
          loop.getMessenger().sendToShard(node, homeShard, MessageType.WITNESS_CLAIM);
      identity.encode(message);
      message.writeLong(ballot.id);
    }
    return ballot;
  }

  void closeBallot(Ballot ballot) {
    if (!ballot.witnessNodes.isEmpty()) {
      talliesByBallotId.remove(ballot.id);
    }
  }

  /** Prefers this node, whose vote needs no packet, and spreads the others by ballot. */
  private List<Integer> selectWitnesses(int shard) {
    Topology topology = loop.getTopology();
    PeerHealth health = loop.getNode().getPeerHealth();
    List<Integer> replicaNodes = topology.getReplicaNodes(shard);
    int leaderNode = topology.getLeader(shard);
    int requiredCount = replicaNodes.size() / 2;
    int ownIndex = replicaNodes.indexOf(loop.getNodeId());
    long firstIndex = ownIndex >= 0 ? ownIndex : nextBallotId;

    List<Integer> witnessNodes = new ArrayList<>(requiredCount);
    for (int step = 0; step < replicaNodes.size() && witnessNodes.size() < requiredCount; step++) {
      int node = replicaNodes.get(Math.floorMod(firstIndex + step, replicaNodes.size()));
      if (node != leaderNode
          && (node == loop.getNodeId()
              || (topology.isConnected(node)
                  && health.getState(node) == PeerHealth.State.HEALTHY))) {
        witnessNodes.add(node);
      }
    }
    return witnessNodes.size() == requiredCount ? witnessNodes : List.of();
  }

  private void countVote(int senderNode, WireReader vote) {
    Tally tally = talliesByBallotId.get(vote.readLong());
    long term = vote.readVarint();
    if (tally == null || term == 0 || (tally.term != 0 && tally.term != term)) {
      return;
    }
    tally.term = term;
    tally.missingVotes &=
        ~(vote.readBoolean() ? 1 : 2 << tally.ballot.witnessNodes.indexOf(senderNode));
    if (tally.missingVotes == 0) {
      closeBallot(tally.ballot);
      tally.onGranted.run();
    }
  }
}
