package io.raftgraph.engine.repair;

import io.raftgraph.engine.runtime.Caller;
import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.runtime.MessageType;
import io.raftgraph.engine.runtime.RequestContext;
import io.raftgraph.engine.runtime.ShardCall;
import io.raftgraph.engine.runtime.Topology;
import io.raftgraph.engine.shard.Replica;
import io.raftgraph.engine.shard.Replicas;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.ForceLeaderRequest;
import io.raftgraph.protocol.v1.ForceLeaderResponse;
import io.raftgraph.raft.Configuration;
import io.raftgraph.raft.RaftNode;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The operator's override for a shard that has lost its majority. */
final class LeaderOverride {
  private static final Logger LOG = LoggerFactory.getLogger(LeaderOverride.class);
  private static final MessageType FORCE_LEADER = new MessageType(123);
  private static final long TIMEOUT_NS = TimeUnit.SECONDS.toNanos(5);

  private LeaderOverride() {}

  static void install(EngineLoop loop) {
    loop.getEndpoints()
        .register(ForceLeaderRequest.class, (request, context) -> forward(loop, request, context));
    loop.getServices()
        .get(Replicas.class)
        .registerCallHandler(
            FORCE_LEADER, (replica, caller, _) -> forceLeadership(replica, caller));
  }

  private static void forward(EngineLoop loop, ForceLeaderRequest request, RequestContext context) {
    Topology topology = loop.getTopology();
    int shard = request.getShard();
    if (shard < 0
        || shard > topology.getMetadataShard()
        || !topology.getReplicaNodes(shard).contains(request.getNode())) {
      context.fail(
          ErrorCode.INVALID_ARGUMENT,
          "node %d holds no replica of shard %d".formatted(request.getNode(), shard));
    } else if (!request.getAcceptDataLoss()) {
      context.fail(
          ErrorCode.INVALID_ARGUMENT,
          "accept_data_loss must be true: the override can lose saved writes");
    } else {
      loop.getCalls()
          .callNode(
              request.getNode(),
              shard,
              FORCE_LEADER,
              loop.getNowNs() + TIMEOUT_NS,
              ShardCall.of(
                  _ -> {},
                  reply ->
                      context.respond(
                          ForceLeaderResponse.newBuilder()
                              .setLastIndex(reply.readVarint())
                              .build()),
                  context::fail));
    }
  }

  private static void forceLeadership(Replica replica, Caller caller) {
    RaftNode raft = replica.getRaft();
    long lastIndex = raft.lastIndex();
    if (raft.leaderId() != Configuration.NO_NODE) {
      caller.fail(
          ErrorCode.CONDITION_FAILED,
          "node %d leads shard %d, so it needs no override"
              .formatted(raft.leaderId(), replica.getShard()));
    } else if (raft.forceLeadership()) {
      LOG.warn(
          "An operator made this replica the only voter of shard {}; entries after {} are lost",
          replica.getShard(),
          lastIndex);
      caller.reply().writeVarint(lastIndex);
    } else {
      caller.fail(
          ErrorCode.UNAVAILABLE, "the replica is being repaired; retry when that has ended");
    }
  }
}
