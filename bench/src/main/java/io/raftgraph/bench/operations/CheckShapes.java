package io.raftgraph.bench.operations;

import com.google.protobuf.Message;
import io.raftgraph.bench.cluster.RequestEncoder;
import io.raftgraph.bench.workload.EdgeLabel;
import io.raftgraph.bench.workload.PropertyNames;
import io.raftgraph.bench.workload.VertexLabel;
import io.raftgraph.bench.workload.Workload;
import io.raftgraph.client.Elements;
import io.raftgraph.protocol.v1.AggregateRequest;
import io.raftgraph.protocol.v1.Direction;
import io.raftgraph.protocol.v1.Filter;
import io.raftgraph.protocol.v1.FindPathsRequest;
import io.raftgraph.protocol.v1.GetRequest;
import io.raftgraph.protocol.v1.Step;
import io.raftgraph.protocol.v1.SubgraphRequest;
import io.raftgraph.protocol.v1.TimeOrder;
import io.raftgraph.protocol.v1.TraverseRequest;
import io.raftgraph.protocol.v1.VertexId;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;

/**
 * Reads of a fraud team other than the four of a risk check. Each starts at the account of a
 * payment.
 */
final class CheckShapes {
  private final Workload workload;

  CheckShapes(Workload workload) {
    this.workload = workload;
  }

  /** Returns functions from the number of a payment to a request, by name. */
  Map<String, IntFunction<Message>> listShapes() {
    Step transfers = RequestEncoder.createStep(Direction.OUT, EdgeLabel.TRANSFER, 10);
    Step devices = RequestEncoder.createStep(Direction.OUT, EdgeLabel.USED, 5);
    Step users = RequestEncoder.createStep(Direction.IN, EdgeLabel.USED, 20);
    Filter isRisky =
        Filter.newBuilder().setProperty(PropertyNames.RISK).setGte(Elements.createValue(9)).build();
    Map<String, IntFunction<Message>> shapes = new LinkedHashMap<>();
    shapes.put(
        "account_risk",
        payment ->
            GetRequest.newBuilder()
                .setVertex(getAccount(payment))
                .addProperties(PropertyNames.RISK)
                .build());
    shapes.put(
        "three_hops",
        startAtAccount(
            createTraversal(transfers, transfers, transfers.toBuilder().setLimit(5).build())));
    shapes.put(
        "top_recipients",
        startAtAccount(
            createTraversal(transfers.toBuilder().setLimit(200).build())
                .setResult(TraverseRequest.Result.AGGREGATES)
                .setAggregates(
                    AggregateRequest.newBuilder()
                        .addSum(PropertyNames.AMOUNT)
                        .addMax(PropertyNames.AMOUNT)
                        .setGroupByNeighbor(true))));
    shapes.put(
        "device_peer_transfers",
        startAtAccount(
            createTraversal(devices, users, transfers)
                .setResult(TraverseRequest.Result.AGGREGATES)
                .setAggregates(
                    AggregateRequest.newBuilder()
                        .addSum(PropertyNames.AMOUNT)
                        .setCountVertices(true))));
    Step rising = transfers.toBuilder().setTimeOrder(TimeOrder.RISING).build();
    shapes.put(
        "money_paths",
        startAtAccount(createTraversal(rising, rising).setResult(TraverseRequest.Result.PATHS)));
    shapes.put(
        "common_recipients",
        payment ->
            createTraversal(transfers, transfers)
                .addStart(getAccount(payment))
                .addStart(getAccount(payment + 1))
                .setResult(TraverseRequest.Result.COMMON_VERTICES)
                .build());
    shapes.put(
        "nearest_risky",
        payment ->
            FindPathsRequest.newBuilder()
                .setStart(getAccount(payment))
                .setStep(transfers)
                .setUntil(isRisky)
                .setMaxHops(3)
                .build());
    shapes.put(
        "subgraph",
        payment ->
            SubgraphRequest.newBuilder()
                .setStart(getAccount(payment))
                .setStep(transfers)
                .setMaxHops(2)
                .addVertexProperties(PropertyNames.RISK)
                .build());
    // The benchmark's index covers neither of these.
    shapes.put(
        "senders",
        startAtAccount(
            createTraversal(transfers.toBuilder().setDirection(Direction.IN).build(), transfers)));
    shapes.put(
        "card_merchants",
        startAtAccount(
            createTraversal(
                RequestEncoder.createStep(Direction.OUT, EdgeLabel.OWNS, 5),
                RequestEncoder.createStep(Direction.OUT, EdgeLabel.PAID, 20))));
    return shapes;
  }

  private static TraverseRequest.Builder createTraversal(Step... steps) {
    return TraverseRequest.newBuilder().addAllSteps(List.of(steps));
  }

  private IntFunction<Message> startAtAccount(TraverseRequest.Builder template) {
    TraverseRequest request = template.build();
    return payment -> request.toBuilder().addStart(getAccount(payment)).build();
  }

  private VertexId getAccount(int payment) {
    return Elements.createVertexId(
        VertexLabel.ACCOUNT.getText(),
        workload
            .getDataSet()
            .getKeys()
            .formatVertexKey(VertexLabel.ACCOUNT, workload.getRiskCheck(payment).account()));
  }
}
