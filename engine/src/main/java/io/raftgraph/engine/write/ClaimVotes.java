package io.raftgraph.engine.write;

import io.micrometer.core.instrument.Counter;
import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.wire.MessageType;
import io.raftgraph.graph.outcome.RequestIdentity;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;
import java.util.Arrays;
import java.util.List;
import org.agrona.collections.Long2ObjectHashMap;

/**
 * Collects a coordinator's votes on its claims, so that a write starts after one round trip to its
 * home shard instead of a commit. See journal/cheaper-writes.md.
 *
 * <p>A claim is granted once the home shard's leader and all witnesses of one {@link ClaimRound}
 * have voted in it. The leader's vote says that no other body has the id. The witnesses' votes show
 * that no later leader has been elected, and any later one collects the claim from a {@link
 * ClaimWitness}. Votes are not retransmitted: without them, the write starts after the commit.
 */
final class ClaimVotes {
  /** A request for a vote in {@code round}. */
  record Ballot(long id, int coordinatorLoop, ClaimRound round) {
    /** Gets no vote. */
    static final Ballot NONE = new Ballot(0, 0, ClaimRound.NONE);

    static Ballot decode(WireReader input) {
      return new Ballot(input.readLong(), input.readVarint32(), ClaimRound.decode(input));
    }

    void encode(WireWriter output) {
      round.encode(output.writeLong(id).writeVarint(coordinatorLoop));
    }

    void sendVote(EngineLoop voterLoop, int coordinatorNode) {
      voterLoop
          .getMessenger()
          .sendToLoop(coordinatorNode, coordinatorLoop, MessageType.CLAIM_VOTE)
          .writeLong(id);
    }
  }

  private static final class Tally {
    final List<Integer> witnessNodes;
    final Runnable onGranted;

    /** Bit 0 stands for the leader, and the following bits for the witnesses. */
    int missingVotes;

    Tally(List<Integer> witnessNodes, Runnable onGranted) {
      this.witnessNodes = witnessNodes;
      this.onGranted = onGranted;
      missingVotes = (2 << witnessNodes.size()) - 1;
    }
  }

  private final EngineLoop loop;
  private final Long2ObjectHashMap<Tally> talliesByBallotId = new Long2ObjectHashMap<>();

  private final Counter grantCounter;

  /** By home shard: the latest that a reply has announced. */
  private final ClaimQuorum[] quorums;

  /** Starts at a random value, because a vote may be meant for an earlier process. */
  private long nextBallotId;

  ClaimVotes(EngineLoop loop) {
    this.loop = loop;
    quorums = new ClaimQuorum[loop.getTopology().getShardCount()];
    Arrays.fill(quorums, ClaimQuorum.NONE);
    grantCounter = loop.getMeterRegistry().counter("raftgraph.write.granted.claims");
    nextBallotId = loop.getRandom().nextLong();
    loop.getMessenger()
        .register(MessageType.CLAIM_VOTE, (sender, _, _, body) -> countVote(sender, body));
  }

  /** Reads the {@link ClaimQuorum} with which {@code reply} ends. */
  void readQuorum(int homeShard, WireReader reply) {
    quorums[homeShard] = ClaimQuorum.decodeLatest(reply, quorums[homeShard]);
  }

  /**
   * Asks the witnesses of {@code homeShard} for their votes, and returns the ballot for its leader,
   * or {@link Ballot#NONE} if none are known. {@code onGranted} runs at most once, before {@link
   * #closeBallot}.
   */
  Ballot openBallot(int homeShard, RequestIdentity identity, Runnable onGranted) {
    List<Integer> witnessNodes = quorums[homeShard].witnessNodes();
    if (witnessNodes.isEmpty()) {
      return Ballot.NONE;
    }
    Ballot ballot = new Ballot(nextBallotId++, loop.getIndex(), quorums[homeShard].round());
    talliesByBallotId.put(ballot.id, new Tally(witnessNodes, onGranted));
    for (int index = 0; index < witnessNodes.size(); index++) {
      WireWriter message =
          loop.getMessenger()
              .sendToShard(witnessNodes.get(index), homeShard, MessageType.WITNESS_CLAIM);
      identity.encode(message);
      ballot.encode(message);
    }
    return ballot;
  }

  void closeBallot(Ballot ballot) {
    if (!ballot.equals(Ballot.NONE)) {
      talliesByBallotId.remove(ballot.id);
    }
  }

  /** Besides the witnesses, only the round's leader votes. */
  private void countVote(int senderNode, WireReader vote) {
    long ballotId = vote.readLong();
    Tally tally = talliesByBallotId.get(ballotId);
    if (tally == null) {
      return;
    }
    tally.missingVotes &= ~(1 << (tally.witnessNodes.indexOf(senderNode) + 1));
    if (tally.missingVotes == 0) {
      talliesByBallotId.remove(ballotId);
      grantCounter.increment();
      tally.onGranted.run();
    }
  }
}
