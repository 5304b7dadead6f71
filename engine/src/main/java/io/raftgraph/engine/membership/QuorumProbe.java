package io.raftgraph.engine.membership;

import com.google.protobuf.ByteString;
import io.raftgraph.engine.retention.ClusterCapacity;
import io.raftgraph.engine.runtime.Caller;
import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.runtime.Node;
import io.raftgraph.engine.runtime.PeerHealth;
import io.raftgraph.engine.runtime.ShardCall;
import io.raftgraph.engine.shard.LeaderCalls;
import io.raftgraph.engine.shard.Replica;
import io.raftgraph.engine.shard.Replicas;
import io.raftgraph.engine.shard.Waiter;
import io.raftgraph.engine.wire.MessageType;
import io.raftgraph.engine.wire.proto.BarrierEntry;
import io.raftgraph.engine.wire.proto.VoterRoutes;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.raft.Configuration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Finds out whether one group keeps a majority and its retained log without some nodes.
 *
 * <p>The leader commits a barrier entry, and a voter counts only if it applies that entry, which it
 * does after its own sync. A limit on the lag would accept a stalled disk in an idle shard.
 */
final class QuorumProbe {
  private static final long CALL_TIMEOUT_NS = TimeUnit.MILLISECONDS.toNanos(1500);

  private final EngineLoop loop;
  private final int shard;
  private final Set<Integer> stoppedNodes;
  private final Consumer<Boolean> onResult;

  /** For each voter that counts, the voters that it reaches without the stopped nodes. */
  private final Map<Integer, Set<Integer>> peersByVoter = new HashMap<>();

  private int quorumSize;
  private int pendingCallCount;

  QuorumProbe(EngineLoop loop, int shard, Set<Integer> stoppedNodes, Consumer<Boolean> onResult) {
    this.loop = loop;
    this.shard = shard;
    this.stoppedNodes = stoppedNodes;
    this.onResult = onResult;
  }

  static void install(Replicas replicas, ClusterCapacity capacity) {
    LeaderCalls.register(
        replicas, MessageType.COMMIT_BARRIER, (leader, caller, _) -> commitBarrier(leader, caller));
    replicas.registerCallHandler(
        MessageType.CHECK_VOTER,
        (replica, caller, request) -> {
          BarrierEntry barrier = request.readMessage(BarrierEntry.parser());
          replica.awaitApplied(
              barrier.getIndex(),
              replica.getLoop().getNowNs() + CALL_TIMEOUT_NS,
              Waiter.of(
                  () -> {
                    if (replica.isCurrent()
                        && !replica.getLoop().getNode().isStopping()
                        && replica.getAppliedState().getTerm() >= barrier.getTerm()
                        && !replica.getRaft().isRepairing()
                        && HistoryCheck.hasRetainedLog(replica)
                        && !capacity.isDiskExhausted(replica.getLoop().getNodeId())) {
                      caller.reply().writeMessage(describeRoutes(replica));
                    } else {
                      caller.redirect();
                    }
                  },
                  caller::redirect));
        });
  }

  void start() {
    loop.getCalls()
        .callLeader(
            shard,
            MessageType.COMMIT_BARRIER,
            loop.getNowNs() + CALL_TIMEOUT_NS,
            ShardCall.of(
                _ -> {},
                reply -> checkVoters(reply.readMessage(BarrierEntry.parser())),
                _ -> onResult.accept(false)));
  }

  private static void commitBarrier(Replica leader, Caller caller) {
    leader.getEvaluator().openEntry();
    long index = leader.getLastEvaluatedIndex();
    LeaderCalls.awaitCommit(
        leader,
        caller,
        () ->
            caller
                .reply()
                .writeMessage(
                    BarrierEntry.newBuilder()
                        .setTerm(leader.getTerm())
                        .setIndex(index)
                        .setConfiguration(
                            ByteString.copyFrom(leader.getRaft().configuration().encode()))
                        .build()));
  }

  private static VoterRoutes describeRoutes(Replica replica) {
    VoterRoutes.Builder routes = VoterRoutes.newBuilder();
    Node node = replica.getLoop().getNode();
    for (int nodeId : replica.getRaft().configuration().voters()) {
      if (node.getPeerHealth().getState(nodeId) != PeerHealth.State.DOWN) {
        routes.putRelaysByVoter(nodeId, node.getRoutes().getRelay(nodeId));
      }
    }
    return routes.build();
  }

  private void checkVoters(BarrierEntry barrier) {
    Configuration configuration = Configuration.decode(barrier.getConfiguration().toByteArray());
    quorumSize = configuration.quorumSize();
    List<Integer> voters =
        configuration.voters().stream().filter(nodeId -> !stoppedNodes.contains(nodeId)).toList();
    if (voters.size() < quorumSize) {
      onResult.accept(false);
      return;
    }

    pendingCallCount = voters.size();
    for (int nodeId : voters) {
      loop.getCalls()
          .callNode(
              nodeId,
              shard,
              MessageType.CHECK_VOTER,
              loop.getNowNs() + CALL_TIMEOUT_NS,
              ShardCall.of(
                  request -> request.writeMessage(barrier),
                  reply -> {
                    peersByVoter.put(nodeId, readPeers(reply));
                    finishCall();
                  },
                  _ -> finishCall()));
    }
  }

  private Set<Integer> readPeers(WireReader reply) {
    Set<Integer> peers = new HashSet<>();
    reply
        .readMessage(VoterRoutes.parser())
        .getRelaysByVoterMap()
        .forEach(
            (nodeId, relayId) -> {
              if (!stoppedNodes.contains(relayId)) {
                peers.add(nodeId);
              }
            });
    return peers;
  }

  private void finishCall() {
    if (--pendingCallCount == 0) {
      onResult.accept(peersByVoter.keySet().stream().anyMatch(this::reachesQuorum));
    }
  }

  private boolean reachesQuorum(int candidateId) {
    return peersByVoter.keySet().stream()
            .filter(nodeId -> isReachable(candidateId, nodeId) && isReachable(nodeId, candidateId))
            .count()
        >= quorumSize;
  }

  private boolean isReachable(int senderId, int receiverId) {
    return peersByVoter.getOrDefault(senderId, Set.of()).contains(receiverId);
  }
}
