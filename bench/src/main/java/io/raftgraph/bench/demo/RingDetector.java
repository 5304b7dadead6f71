package io.raftgraph.bench.demo;

import io.raftgraph.bench.cluster.RequestEncoder;
import io.raftgraph.bench.workload.EdgeLabel;
import io.raftgraph.bench.workload.RiskQuery;
import io.raftgraph.client.RaftGraphClient;
import io.raftgraph.client.stream.ChangeConsumer;
import io.raftgraph.client.stream.ChangeEvent;
import io.raftgraph.client.stream.ChangeHandler;
import io.raftgraph.client.stream.StartPosition;
import io.raftgraph.protocol.v1.Change;
import io.raftgraph.protocol.v1.Direction;
import io.raftgraph.protocol.v1.FindPathsRequest;
import io.raftgraph.protocol.v1.GraphPath;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/** A consumer that searches for a cycle of transfers whenever a transfer arrives. */
final class RingDetector implements ChangeHandler {
  private final RaftGraphClient client;
  private final DeliveryAudit audit;
  private final Map<Integer, String> tokens = new ConcurrentHashMap<>();
  private final CompletableFuture<GraphPath> firstRing = new CompletableFuture<>();

  RingDetector(RaftGraphClient client, DeliveryAudit audit) {
    this.client = client;
    this.audit = audit;
  }

  /** Starts after the tokens of the previous consumer, if there was one. */
  ChangeConsumer startConsumer() {
    return ChangeConsumer.newBuilder(client)
        .setStart(StartPosition.earliest())
        .setTokens(Map.copyOf(tokens))
        .start(this);
  }

  CompletableFuture<GraphPath> getFirstRing() {
    return firstRing;
  }

  @Override
  public void onChange(ChangeEvent event) {
    Change change = event.getChange();
    audit.recordChange(event.getShard(), change);
    tokens.put(event.getShard(), event.getToken());
    // The in half is saved last, so the search sees the edge from both ends.
    if (change.getOperation() == Change.Operation.PUT_IN_EDGE) {
      FindPathsRequest search =
          FindPathsRequest.newBuilder()
              .setStart(change.getEdge().getTarget())
              .setStep(
                  RequestEncoder.createStep(
                      Direction.OUT, EdgeLabel.TRANSFER, RiskQuery.TRANSFER_LIMIT))
              .setCycle(true)
              .setMaxHops(RiskQuery.MAX_CYCLE_HOPS)
              .setRisingTimestamps(true)
              .build();
      client
          .findPathsAsync(search)
          .thenAccept(response -> response.getPathsList().forEach(firstRing::complete));
    }
  }
}
