package io.raftgraph.bench.operations;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import io.raftgraph.bench.cluster.BulkLoader;
import io.raftgraph.bench.cluster.RequestEncoder;
import io.raftgraph.bench.workload.DataSet;
import io.raftgraph.bench.workload.EdgeLabel;
import io.raftgraph.bench.workload.GeneratedEdge;
import io.raftgraph.bench.workload.PaymentWrite;
import io.raftgraph.bench.workload.PropertyNames;
import io.raftgraph.bench.workload.RiskCheck;
import io.raftgraph.bench.workload.RiskQuery;
import io.raftgraph.bench.workload.VertexLabel;
import io.raftgraph.bench.workload.Workload;
import io.raftgraph.client.Elements;
import io.raftgraph.client.Mutations;
import io.raftgraph.protocol.v1.AggregateRequest;
import io.raftgraph.protocol.v1.Consistency;
import io.raftgraph.protocol.v1.DeleteEdge;
import io.raftgraph.protocol.v1.Direction;
import io.raftgraph.protocol.v1.FindPathsRequest;
import io.raftgraph.protocol.v1.GetRequest;
import io.raftgraph.protocol.v1.MultiReadRequest;
import io.raftgraph.protocol.v1.ReadRequest;
import io.raftgraph.protocol.v1.ScanVerticesRequest;
import io.raftgraph.protocol.v1.StatusRequest;
import io.raftgraph.protocol.v1.Step;
import io.raftgraph.protocol.v1.SubgraphRequest;
import io.raftgraph.protocol.v1.SubscribeRequest;
import io.raftgraph.protocol.v1.TraverseRequest;
import io.raftgraph.protocol.v1.VertexId;
import io.raftgraph.protocol.v1.WriteRequest;
import io.raftgraph.protocol.wire.WireWriter;
import java.io.UncheckedIOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The timed operations. Each maps a number that is never repeated to a request. */
public final class OperationCatalog {
  /** Above the number of any timed payment. */
  private static final int FIRST_SUPERNODE_EDGE_ID = 1 << 30;

  private final Workload workload;
  private final DataSet dataSet;
  private final RequestEncoder encoder;
  private final int accountCount;
  private final int supernodeDegree;

  public OperationCatalog(Workload workload, int supernodeDegree) {
    this.workload = workload;
    this.supernodeDegree = supernodeDegree;
    dataSet = workload.getDataSet();
    encoder = new RequestEncoder(dataSet.getKeys());
    accountCount = dataSet.getVertexCount(VertexLabel.ACCOUNT);
  }

  public Map<String, IntFunction<Message>> listDataSetOperations() {
    Map<String, IntFunction<Message>> operations = new LinkedHashMap<>();
    Step transfers =
        RequestEncoder.createStep(Direction.OUT, EdgeLabel.TRANSFER, RiskQuery.TRANSFER_LIMIT);
    operations.put(
        "get_vertex", n -> GetRequest.newBuilder().setVertex(getActiveAccount(n)).build());
    operations.put(
        "get_follower",
        n ->
            GetRequest.newBuilder()
                .setVertex(getActiveAccount(n))
                .setConsistency(Consistency.FOLLOWER)
                .build());
    operations.put("get_edge", n -> createEdgeGet(getPaidEdge(n)));
    for (RiskQuery query : RiskQuery.values()) {
      operations.put(query.name().toLowerCase(Locale.ROOT), n -> createQuery(query, n));
    }
    operations.put("risk_check", n -> combineReads(listCheckQueries(n)));
    operations.put(
        "shortest_path",
        n ->
            FindPathsRequest.newBuilder()
                .setStart(getActiveAccount(n))
                .setTarget(getAccount(accountCount + 1))
                .setStep(transfers)
                .setMaxHops(3)
                .build());
    operations.put(
        "subgraph",
        n ->
            SubgraphRequest.newBuilder()
                .setStart(getActiveAccount(n))
                .setStep(transfers)
                .setMaxHops(2)
                .setIncludeVertexProperties(true)
                .build());
    operations.put(
        "scan_page",
        _ -> ScanVerticesRequest.newBuilder().setLabel(VertexLabel.ACCOUNT.getText()).build());
    operations.put("status", _ -> StatusRequest.getDefaultInstance());
    for (SubscribeRequest.From from :
        List.of(
            SubscribeRequest.From.LATEST,
            SubscribeRequest.From.EARLIEST,
            SubscribeRequest.From.SNAPSHOT)) {
      operations.put(
          "stream_" + from.name().toLowerCase(Locale.ROOT),
          _ -> SubscribeRequest.newBuilder().setFrom(from).setFollow(false).build());
    }
    operations.put(
        "put_vertex",
        n ->
            createWrite(
                request ->
                    encoder.writeVertex(request, VertexLabel.ACCOUNT, n % accountCount, 1, n)));
    operations.put(
        "put_edge",
        n ->
            createWrite(
                request -> encoder.writeNewEdge(request, createTransfer(n % accountCount, n))));
    operations.put(
        "put_1000_edges",
        n ->
            createWrite(
                request ->
                    IntStream.range(0, 1000)
                        .forEach(
                            i ->
                                encoder.writeNewEdge(
                                    request, createTransfer((n + i + 1) % accountCount, n)))));
    operations.put("delete_edge", n -> createEdgeDeletion(getPaidEdge(n)));
    operations.put(
        "delete_vertex",
        n ->
            Mutations.createRequest(
                Mutations.deleteVertex(getAccount(accountCount - 1 - n % (accountCount / 2)))));
    return operations;
  }

  /**
   * Returns three ways to send a payment: its write, followed by the requests of its risk check.
   */
  public Map<String, IntFunction<List<Message>>> listPaymentOperations() {
    IntFunction<Message> write =
        n -> createWrite(request -> encoder.writePayment(request, n, workload.getWrite(n)));
    return Map.of(
        "separate",
            n -> Stream.concat(Stream.of(write.apply(n)), listCheckQueries(n).stream()).toList(),
        "multi_read", n -> List.of(write.apply(n), combineReads(listCheckQueries(n))),
        "response_fields",
            n -> List.of(write.apply(n), selectFields(combineReads(listCheckQueries(n)))));
  }

  /** Gives one more account {@code supernodeDegree} outgoing transfers, one per millisecond. */
  public void loadSupernode(BulkLoader loader) {
    loader.loadItems(
        supernodeDegree, (request, item) -> encoder.writeNewEdge(request, getSupernodeEdge(item)));
  }

  public Map<String, IntFunction<Message>> listSupernodeOperations() {
    Map<String, IntFunction<Message>> operations = new LinkedHashMap<>();
    VertexId supernode = getAccount(accountCount);
    Step newest = RequestEncoder.createStep(Direction.OUT, EdgeLabel.TRANSFER, 20);
    Step all = newest.toBuilder().clearLimit().build();
    TraverseRequest edges =
        TraverseRequest.newBuilder()
            .addStart(supernode)
            .setResult(TraverseRequest.Result.EDGES)
            .build();
    TraverseRequest sum =
        edges.toBuilder()
            .setResult(TraverseRequest.Result.AGGREGATES)
            .setAggregates(AggregateRequest.newBuilder().addSum(PropertyNames.AMOUNT))
            .build();
    long middleMs = getSupernodeEdge(supernodeDegree / 2).timestampMs();
    operations.put(
        "super_degree",
        _ -> GetRequest.newBuilder().setVertex(supernode).setIncludeDegrees(true).build());
    operations.put("super_get_edge", n -> createEdgeGet(getScatteredSupernodeEdge(n)));
    operations.put("super_newest", _ -> edges.toBuilder().addSteps(newest).build());
    operations.put(
        "super_window",
        _ -> edges.toBuilder().addSteps(newest.toBuilder().setToMs(middleMs)).build());
    operations.put("super_page", _ -> edges.toBuilder().addSteps(all).setPageSize(1000).build());
    operations.put(
        "super_sum_100k",
        _ -> sum.toBuilder().addSteps(newest.toBuilder().setLimit(100_000)).build());
    operations.put("super_sum_all", _ -> sum.toBuilder().addSteps(all).build());
    operations.put(
        "super_put_edge",
        n ->
            createWrite(request -> encoder.writeNewEdge(request, createTransfer(accountCount, n))));
    operations.put("super_delete_edge", n -> createEdgeDeletion(getScatteredSupernodeEdge(n)));
    return operations;
  }

  private GeneratedEdge getScatteredSupernodeEdge(int number) {
    return getSupernodeEdge((int) (number * 7919L % supernodeDegree));
  }

  private GeneratedEdge getSupernodeEdge(int index) {
    return createTransfer(accountCount, FIRST_SUPERNODE_EDGE_ID + index);
  }

  private GeneratedEdge createTransfer(int source, int edgeId) {
    long timestampMs = DataSet.END_TIME_MS + edgeId % FIRST_SUPERNODE_EDGE_ID;
    return new GeneratedEdge(
        EdgeLabel.TRANSFER,
        source,
        (int) ((31L * edgeId + source) % accountCount),
        edgeId,
        timestampMs);
  }

  private GeneratedEdge getPaidEdge(int number) {
    return dataSet.getEdge(
        EdgeLabel.PAID, (int) (number * 7919L % dataSet.getEdgeCount(EdgeLabel.PAID)));
  }

  private VertexId getActiveAccount(int number) {
    return getAccount(workload.getRiskCheck(number).account());
  }

  private VertexId getAccount(int index) {
    return Elements.createVertexId(
        VertexLabel.ACCOUNT.getText(),
        dataSet.getKeys().formatVertexKey(VertexLabel.ACCOUNT, index));
  }

  private GetRequest createEdgeGet(GeneratedEdge edge) {
    DeleteEdge identity = createEdgeDeletion(edge).getMutations(0).getDeleteEdge();
    return GetRequest.newBuilder()
        .setEdge(
            GetRequest.EdgeId.newBuilder()
                .setSource(identity.getSource())
                .setLabel(identity.getLabel())
                .setTarget(identity.getTarget())
                .setKey(identity.getKey()))
        .build();
  }

  private WriteRequest createEdgeDeletion(GeneratedEdge edge) {
    return createWrite(
        request -> encoder.writePayment(request, 0, new PaymentWrite.EdgeDeletion(edge)));
  }

  private List<Message> listCheckQueries(int number) {
    RiskCheck check = workload.getRiskCheck(number);
    return IntStream.range(0, RiskCheck.QUERY_COUNT)
        .mapToObj(index -> createQuery(check.getQuery(index), number))
        .toList();
  }

  private static MultiReadRequest combineReads(List<Message> queries) {
    MultiReadRequest.Builder request = MultiReadRequest.newBuilder();
    for (Message query : queries) {
      if (query instanceof FindPathsRequest search) {
        request.addReadsBuilder().setFindPaths(search);
      } else {
        request.addReadsBuilder().setTraverse((TraverseRequest) query);
      }
    }
    return request.build();
  }

  /**
   * Leaves out versions, shard positions, and the labels and start vertices that the caller knows.
   */
  private static MultiReadRequest selectFields(MultiReadRequest check) {
    MultiReadRequest.Builder request = check.toBuilder();
    for (ReadRequest.Builder read : request.getReadsBuilderList()) {
      if (read.hasFindPaths()) {
        read.getFindPathsBuilder().addResponseFields("paths");
      } else {
        read.getTraverseBuilder()
            .addAllResponseFields(
                switch (read.getTraverse().getResult()) {
                  case EDGES ->
                      List.of(
                          "edges.target.key",
                          "edges.key",
                          "edges.timestamp_ms",
                          "edges.properties");
                  case AGGREGATES -> List.of("aggregates");
                  default -> List.of("vertices.key", "vertices.properties");
                });
      }
    }
    return request.build();
  }

  private Message createQuery(RiskQuery query, int number) {
    return decodeRequest(
        query == RiskQuery.TRANSFER_CYCLE
            ? FindPathsRequest.newBuilder()
            : TraverseRequest.newBuilder(),
        request -> encoder.writeQuery(request, workload.getRiskCheck(number), query));
  }

  private static WriteRequest createWrite(Consumer<WireWriter> requestWriter) {
    return (WriteRequest) decodeRequest(WriteRequest.newBuilder(), requestWriter);
  }

  private static Message decodeRequest(
      Message.Builder builder, Consumer<WireWriter> requestWriter) {
    WireWriter request = new WireWriter();
    requestWriter.accept(request);
    try {
      return builder.mergeFrom(request.array(), 0, request.size()).build();
    } catch (InvalidProtocolBufferException failure) {
      throw new UncheckedIOException(failure);
    }
  }
}
