package io.raftgraph.engine.verify;

import io.raftgraph.engine.mirror.Mirrors;
import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.runtime.RequestContext;
import io.raftgraph.engine.runtime.ShardCall;
import io.raftgraph.engine.shard.Replicas;
import io.raftgraph.engine.wire.MessageType;
import io.raftgraph.protocol.v1.ReplicaDigest;
import io.raftgraph.protocol.v1.VerifyEdgesRequest;
import io.raftgraph.protocol.v1.VerifyEdgesResponse;
import io.raftgraph.protocol.v1.VerifyReplicasRequest;
import io.raftgraph.protocol.v1.VerifyReplicasResponse;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** The endpoints behind {@code raftgraph verify}. */
public final class Verification {
  static final long CALL_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(20);
  private static final long DIGEST_TIMEOUT_NS = TimeUnit.MINUTES.toNanos(5);

  private Verification() {}

  public static void install(EngineLoop loop, Replicas replicas, Mirrors mirrors) {
    ReplicaDigests.install(replicas);
    EdgePageCheck.install(replicas, mirrors);

    loop.getEndpoints()
        .register(
            VerifyReplicasRequest.class,
            (request, context) ->
                verifyReplicas(loop, loop.getTopology().checkShard(request.getShard()), context));
    loop.getEndpoints()
        .register(
            VerifyEdgesRequest.class, (request, context) -> verifyEdges(loop, request, context));
  }

  private static void verifyEdges(
      EngineLoop loop, VerifyEdgesRequest request, RequestContext context) {
    request.getPeerShardsList().forEach(loop.getTopology()::checkShard);
    ShardCall call =
        ShardCall.of(
            output -> output.writeMessage(request),
            reply -> context.respond(reply.readMessage(VerifyEdgesResponse.parser())),
            context::fail);
    loop.getCalls()
        .callLeader(
            loop.getTopology().checkShard(request.getShard()),
            MessageType.CHECK_EDGE_PAGE,
            loop.getNowNs() + CALL_TIMEOUT_NS,
            call);
  }

  private static void verifyReplicas(EngineLoop loop, int shard, RequestContext context) {
    ShardCall call =
        ShardCall.of(
            _ -> {},
            reply -> collectDigests(loop, shard, reply.readLong(), context),
            context::fail);
    loop.getCalls()
        .callLeader(shard, MessageType.LOG_DIGEST_MARKER, loop.getNowNs() + CALL_TIMEOUT_NS, call);
  }

  private static void collectDigests(
      EngineLoop loop, int shard, long index, RequestContext context) {
    List<Integer> nodes = loop.getTopology().getPlacement(shard).getNodesList();
    SortedMap<Integer, ReplicaDigest> digestsByNode = new TreeMap<>();
    for (int node : nodes) {
      Consumer<ReplicaDigest.Builder> onAnswer =
          digest -> {
            digestsByNode.put(node, digest.setNode(node).build());
            if (digestsByNode.size() == nodes.size()) {
              context.respond(
                  VerifyReplicasResponse.newBuilder()
                      .addAllReplicas(digestsByNode.values())
                      .build());
            }
          };
      ShardCall call =
          ShardCall.of(
              output -> output.writeLong(index),
              reply -> onAnswer.accept(reply.readMessage(ReplicaDigest.parser()).toBuilder()),
              error -> onAnswer.accept(ReplicaDigest.newBuilder().setError(error.getMessage())));
      loop.getCalls()
          .callNode(
              node,
              shard,
              MessageType.GET_REPLICA_DIGEST,
              loop.getNowNs() + DIGEST_TIMEOUT_NS,
              call);
    }
  }
}
