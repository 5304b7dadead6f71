package io.raftgraph.engine.shard;

import io.raftgraph.engine.runtime.Caller;
import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.runtime.RequestContext;
import io.raftgraph.engine.runtime.ShardCall;
import io.raftgraph.engine.wire.MessageType;
import io.raftgraph.protocol.v1.ConfirmDiskRequest;
import io.raftgraph.protocol.v1.ConfirmDiskResponse;
import io.raftgraph.protocol.v1.ErrorCode;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Serves {@code admin confirm-disk} on one loop. A request names the witness generation that the
 * operator saw, so a late copy confirms no later reboot. See journal/confirm-disk.md.
 */
final class DiskConfirmation {
  private static final Logger LOG = LoggerFactory.getLogger(DiskConfirmation.class);
  private static final long CALL_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(3);

  private final EngineLoop loop;
  private final List<Replicas> replicasByLoop;
  private final LongSupplier witnessGeneration;

  private DiskConfirmation(
      EngineLoop loop, List<Replicas> replicasByLoop, LongSupplier witnessGeneration) {
    this.loop = loop;
    this.replicasByLoop = replicasByLoop;
    this.witnessGeneration = witnessGeneration;
  }

  static void install(
      EngineLoop loop, List<Replicas> replicasByLoop, LongSupplier witnessGeneration) {
    DiskConfirmation confirmation = new DiskConfirmation(loop, replicasByLoop, witnessGeneration);
    loop.getEndpoints().register(ConfirmDiskRequest.class, confirmation::forwardRequest);
    loop.getCalls()
        .register(
            MessageType.CONFIRM_DISK,
            (caller, body) ->
                confirmation.handleRequest(caller, body.readMessage(ConfirmDiskRequest.parser())));
  }

  private void forwardRequest(ConfirmDiskRequest request, RequestContext context) {
    if (loop.getTopology().getClusterMap().getNodesList().stream()
        .noneMatch(node -> node.getId() == request.getNode())) {
      context.fail(
          ErrorCode.INVALID_ARGUMENT,
          "node " + Integer.toUnsignedString(request.getNode()) + " is not in the cluster map");
      return;
    }
    loop.getCalls()
        .callNode(
            request.getNode(),
            loop.getTopology().getMetadataShard(),
            MessageType.CONFIRM_DISK,
            loop.getNowNs() + CALL_TIMEOUT_NS,
            ShardCall.of(
                writer -> writer.writeMessage(request),
                reply -> context.respond(reply.readMessage(ConfirmDiskResponse.parser())),
                context::fail));
  }

  private void handleRequest(Caller caller, ConfirmDiskRequest request) {
    if (request.getBootId() == witnessGeneration.getAsLong()) {
      confirmLoop(0, ConfirmDiskResponse.newBuilder(), caller);
    } else {
      caller.fail(
          ErrorCode.CONDITION_FAILED,
          "boot_id %d is not that of node %d, which may have been rebooted again; read it from the status"
              .formatted(request.getBootId(), loop.getNodeId()));
    }
  }

  /**
   * Visits the loops from {@code loopIndex} on, one after another, and then answers on this loop.
   */
  private void confirmLoop(int loopIndex, ConfirmDiskResponse.Builder response, Caller caller) {
    if (loopIndex == replicasByLoop.size()) {
      loop.execute(() -> caller.reply().writeMessage(response.build()));
      return;
    }
    Replicas replicas = replicasByLoop.get(loopIndex);
    loop.getNode()
        .getLoops()
        .get(loopIndex)
        .execute(
            () -> {
              replicas.getAll().forEach(replica -> confirmReplica(replica, response));
              replicas.listLoadingShards().forEach(response::addRefusedShards);
              confirmLoop(loopIndex + 1, response, caller);
            });
  }

  private static void confirmReplica(Replica replica, ConfirmDiskResponse.Builder response) {
    if (replica.getRaft().confirmDisk()) {
      LOG.warn(
          "An operator has confirmed the disk, so shard {} ends its recovery", replica.getShard());
      replica.getLoop().getMeterRegistry().counter("raftgraph.replica.confirmations").increment();
      response.addConfirmedShards(replica.getShard());
    } else if (replica.getRaft().isRecovering()) {
      response.addRefusedShards(replica.getShard());
    }
  }
}
