package io.raftgraph.testing.simulation;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.Message;
import io.raftgraph.client.Elements;
import io.raftgraph.protocol.ShardRouting;
import io.raftgraph.protocol.v1.ErrorDetail;
import io.raftgraph.protocol.v1.GetRequest;
import io.raftgraph.protocol.v1.VertexId;
import io.raftgraph.testing.history.PromiseViolation;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Alternately writes and reads a vertex of one shard through healthy nodes, and fails the run if a
 * request and its retries have no success within {@link #TIMEOUT_NS} (P5).
 */
final class ProgressProbe {
  static final long TIMEOUT_NS = 5 * Scheduler.SECOND_NS;

  private static final long INTERVAL_NS = 100 * Scheduler.MILLISECOND_NS;

  private final SimulatedCluster cluster;
  private final Clients clients;
  private final List<Machine> healthyMachines;
  private final int shard;
  private final VertexId vertex;
  private boolean isStopped;

  ProgressProbe(
      SimulatedCluster cluster, Clients clients, List<Machine> healthyMachines, int shard) {
    this.cluster = cluster;
    this.clients = clients;
    this.healthyMachines = healthyMachines;
    this.shard = shard;
    vertex =
        IntStream.iterate(0, index -> index + 1)
            .mapToObj(index -> Elements.createVertexId("probe", "p" + index))
            .filter(id -> ShardRouting.getShard(id, cluster.profile.shardCount()) == shard)
            .findFirst()
            .orElseThrow();
  }

  void start() {
    Message read =
        GetRequest.newBuilder().setVertex(vertex).setTimeoutMs(Clients.REQUEST_TIMEOUT_MS).build();
    sendRequest(clients.workload.createPutVertex(vertex), () -> sendRequest(read, this::start));
  }

  void stop() {
    isStopped = true;
  }

  private void sendRequest(Message request, Runnable onSuccess) {
    sendAttempt(request, cluster.scheduler.getNowNs(), onSuccess);
  }

  private void sendAttempt(Message request, long startNs, Runnable onSuccess) {
    if (isStopped) {
      return;
    }
    Scheduler scheduler = cluster.scheduler;
    clients.sendOnce(
        requireNonNull(scheduler.drawElement(healthyMachines).process),
        request,
        operation -> {
          long elapsedNs = scheduler.getNowNs() - startNs;
          if (!(operation.result() instanceof ErrorDetail)) {
            cluster.coverage.increment(
                "probe.succeeded_within_seconds." + Math.ceilDiv(elapsedNs, Scheduler.SECOND_NS));
            scheduler.schedule(INTERVAL_NS, onSuccess);
          } else if (elapsedNs < TIMEOUT_NS) {
            scheduler.schedule(INTERVAL_NS, () -> sendAttempt(request, startNs, onSuccess));
          } else {
            throw new PromiseViolation(
                "P5",
                "shard",
                shard,
                "has the healthy majority",
                healthyMachines,
                "but no progress since",
                "%,d ns:".formatted(startNs),
                operation);
          }
        });
  }
}
