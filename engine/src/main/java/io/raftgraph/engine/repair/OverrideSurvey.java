package io.raftgraph.engine.repair;

import io.raftgraph.engine.metadata.MetadataStore;
import io.raftgraph.engine.mirror.PeerHistories;
import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.runtime.MessageType;
import io.raftgraph.engine.runtime.PeerHealth;
import io.raftgraph.engine.runtime.ShardCall;
import io.raftgraph.engine.runtime.Topology;
import io.raftgraph.engine.shard.Replica;
import io.raftgraph.engine.shard.Replicas;
import io.raftgraph.graph.state.OverrideState;
import io.raftgraph.protocol.v1.NodeInfo;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.raft.Configuration;
import io.raftgraph.raft.HistoryEpochs;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** What the reachable nodes know about a shard, just before its override. */
final class OverrideSurvey {
  private static final MessageType QUERY = new MessageType(140);
  private static final long TIMEOUT_NS = TimeUnit.MILLISECONDS.toNanos(500);

  long highestTerm;

  /** A live leader that some replica knows, or {@link Configuration#NO_NODE}. */
  int leaderId = Configuration.NO_NODE;

  /** The highest term of a replica that knows a live leader. */
  private long leaderTerm;

  /** The version of the newest metadata cache, and a node that has it. */
  long metadataVersion;

  int metadataNodeId = Topology.NO_NODE;

  /** The monotonic time at which the node to be overridden answered. */
  OptionalLong targetTimeNs = OptionalLong.empty();

  private int pendingCallCount;

  private OverrideSurvey() {}

  static void install(EngineLoop loop, Replicas replicas, MetadataStore metadata) {
    loop.getCalls()
        .register(
            QUERY,
            (caller, request) -> {
              Replica replica = replicas.get(caller.getShard());
              int overriddenShard = request.readVarint32();
              caller
                  .reply()
                  .writeLong(loop.getNowNs())
                  .writeVarint(
                      Math.max(
                          loop.getTopology().getLeaderTerm(overriddenShard),
                          replica == null ? 0 : getKnownTerm(replica, overriddenShard)))
                  .writeLong(
                      replica == null || caller.getShard() != overriddenShard
                          ? Configuration.NO_NODE
                          : replica.getRaft().leaderId())
                  .writeVarint(replica == null ? 0 : replica.getTerm())
                  .writeLong(metadata.getVersion());
            });
  }

  /** A node's routing may lack an override whose epoch its other shards have stored. */
  private static long getKnownTerm(Replica replica, int overriddenShard) {
    if (replica.getShard() == overriddenShard) {
      return replica.getRaft().getHighestSeenTerm();
    }
    return HistoryEpochs.getFirstTerm(
        Math.max(
            OverrideState.readRepairedEpoch(replica.getState(), overriddenShard),
            PeerHistories.readKnownEpoch(replica.getState(), overriddenShard)));
  }

  /** Returns {@code shard} and, for a graph shard, the other graph shards of {@code nodeId}. */
  private static int[] listQueriedShards(Topology topology, int nodeId, int shard) {
    return shard == topology.getMetadataShard()
        ? new int[] {shard}
        : IntStream.range(0, topology.getShardCount())
            .filter(other -> other == shard || topology.getReplicaNodes(other).contains(nodeId))
            .toArray();
  }

  static void queryNodes(
      EngineLoop loop, int shard, int targetId, Consumer<OverrideSurvey> onCompleted) {
    PeerHealth health = loop.getNode().getPeerHealth();
    List<Integer> nodeIds =
        loop.getTopology().getClusterMap().getNodesList().stream()
            .map(NodeInfo::getId)
            .filter(
                nodeId -> nodeId == targetId || health.getState(nodeId) != PeerHealth.State.DOWN)
            .toList();
    OverrideSurvey survey = new OverrideSurvey();
    Runnable finishCall =
        () -> {
          if (--survey.pendingCallCount == 0) {
            onCompleted.accept(survey);
          }
        };

    for (int nodeId : nodeIds) {
      for (int queriedShard : listQueriedShards(loop.getTopology(), nodeId, shard)) {
        survey.pendingCallCount++;
        loop.getCalls()
            .callNode(
                nodeId,
                queriedShard,
                QUERY,
                loop.getNowNs() + TIMEOUT_NS,
                ShardCall.of(
                    request -> request.writeVarint(shard),
                    reply -> {
                      survey.addReply(nodeId, nodeId == targetId && queriedShard == shard, reply);
                      finishCall.run();
                    },
                    _ -> finishCall.run()));
      }
    }
  }

  /** Returns whether a live leader rules out an override on {@code targetId}. */
  boolean hasBlockingLeader(int targetId) {
    return isBlockingLeader(leaderId, leaderTerm, targetId, highestTerm);
  }

  /**
   * A leader may itself be overridden if a higher history is known, because shards that have stored
   * that history refuse the leader's mirrors.
   */
  static boolean isBlockingLeader(int leaderId, long leaderTerm, int targetId, long highestTerm) {
    return leaderId != Configuration.NO_NODE
        && (leaderId != targetId
            || HistoryEpochs.getHistoryNumber(leaderTerm)
                >= HistoryEpochs.getHistoryNumber(highestTerm));
  }

  private void addReply(int nodeId, boolean isTarget, WireReader reply) {
    long timeNs = reply.readLong();
    if (isTarget) {
      targetTimeNs = OptionalLong.of(timeNs);
    }
    highestTerm = Math.max(highestTerm, reply.readVarint());
    int knownLeaderId = (int) reply.readLong();
    long replicaTerm = reply.readVarint();
    if (knownLeaderId != Configuration.NO_NODE && replicaTerm >= leaderTerm) {
      leaderId = knownLeaderId;
      leaderTerm = replicaTerm;
    }
    long version = reply.readLong();
    if (version > metadataVersion) {
      metadataVersion = version;
      metadataNodeId = nodeId;
    }
  }
}
