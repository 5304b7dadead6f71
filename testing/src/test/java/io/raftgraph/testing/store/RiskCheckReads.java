package io.raftgraph.testing.store;

import io.raftgraph.bench.cluster.RequestEncoder;
import io.raftgraph.bench.workload.DataSet;
import io.raftgraph.bench.workload.EdgeLabel;
import io.raftgraph.bench.workload.PropertyNames;
import io.raftgraph.bench.workload.RiskCheck;
import io.raftgraph.bench.workload.RiskQuery;
import io.raftgraph.graph.state.ShardState;
import io.raftgraph.graph.store.GraphStore;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.graph.traversal.EdgeListReader;
import io.raftgraph.graph.traversal.ExpandOutput;
import io.raftgraph.graph.traversal.ExpandParameters;
import io.raftgraph.graph.traversal.LocalRead;
import io.raftgraph.graph.traversal.ReadPrefetcher;
import io.raftgraph.protocol.v1.AggregateRequest;
import io.raftgraph.protocol.v1.Direction;
import io.raftgraph.protocol.v1.Step;
import io.raftgraph.protocol.v1.TraverseRequest;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Builds and runs the shard reads of risk checks. Two hops of transfers stand for a cycle search.
 */
final class RiskCheckReads {
  private static final ExpandOutput NEIGHBORS = new ExpandOutput.Neighbors();
  private static final ExpandOutput TOTALS =
      new ExpandOutput.PartialAggregates(
          AggregateRequest.newBuilder().addSum(PropertyNames.AMOUNT).build());
  private static final Step PAYMENTS =
      RequestEncoder.createStep(Direction.OUT, EdgeLabel.PAID, RiskQuery.PAYMENT_LIMIT);
  private static final Step TRANSFERS =
      RequestEncoder.createStep(Direction.OUT, EdgeLabel.TRANSFER, RiskQuery.TRANSFER_LIMIT);
  private static final Step DEVICES =
      RequestEncoder.createStep(Direction.OUT, EdgeLabel.USED, RiskQuery.DEVICE_LIMIT);
  private static final Step DEVICE_ACCOUNTS =
      RequestEncoder.createStep(Direction.IN, EdgeLabel.USED, RiskQuery.DEVICE_ACCOUNT_LIMIT);

  private record Request(GraphStore store, byte[] bytes, @Nullable Step nextStep) {}

  long listCount;
  long edgeCount;
  long outputHash;

  private final ShardState[] shards;
  private final RequestEncoder encoder;
  private final ReadPrefetcher prefetcher = new ReadPrefetcher();
  private final LocalRead read = new LocalRead();
  private final WireWriter replies = new WireWriter();
  private final EdgeListReader edges = new EdgeListReader();
  private List<Request> requests = new ArrayList<>();

  RiskCheckReads(DataSet dataSet, ShardState[] shards) {
    this.shards = shards;
    encoder = new RequestEncoder(dataSet.getKeys());
  }

  void addCheck(RiskCheck check) {
    Slice account = getStart(check, RiskQuery.SHARED_DEVICES);
    addRequest(
        getStart(check, RiskQuery.RECENT_PAYMENTS), PAYMENTS, new ExpandOutput.Edges(null), null);
    addRequest(
        account,
        TRANSFERS.toBuilder()
            .setFromMs(check.windowStartMs())
            .setLimit(RiskQuery.TOTALS_LIMIT)
            .build(),
        TOTALS,
        null);
    addRequest(account, DEVICES, NEIGHBORS, DEVICE_ACCOUNTS);
    addRequest(account, TRANSFERS, NEIGHBORS, TRANSFERS);
  }

  void runRequests() {
    int finishedCount = 0;
    for (int addedCount = 1; addedCount <= requests.size(); addedCount++) {
      prefetcher.addRequest(
          requests.get(addedCount - 1).store(), requests.get(addedCount - 1).bytes());
      if (prefetcher.isBatchComplete() || addedCount == requests.size()) {
        prefetcher.loadLists();
        while (finishedCount < addedCount) {
          runRequest(requests.get(finishedCount++));
        }
      }
    }
  }

  /** Replaces the requests that have run by those of their next hop. */
  void startNextHop() {
    List<Request> finished = requests;
    requests = new ArrayList<>();
    WireReader input = new WireReader(replies.array(), 0, replies.size());
    for (Request request : finished) {
      int length = input.readInt();
      Slice record = new Slice().wrap(input.array(), input.skip(length), length);
      outputHash += record.hash64();
      listCount++;
      edges.open(record);
      while (request.nextStep() != null && edges.next()) {
        addRequest(edges.getNeighbor(), request.nextStep(), NEIGHBORS, null);
      }
    }
    replies.clear();
  }

  private void runRequest(Request request) {
    read.begin(request.bytes());
    read.runSlice(request.store(), Integer.MAX_VALUE);
    edgeCount += read.getExaminedEdgeCount();
    replies.writeRaw(read.getOutput().array(), 0, read.getOutput().size());
    read.close();
  }

  private Slice getStart(RiskCheck check, RiskQuery query) {
    WireWriter request = new WireWriter();
    encoder.writeQuery(request, check, query);
    return Slice.of(
        new Slice().wrap(request).parseMessage(TraverseRequest.parser()).getStart(0).toByteArray());
  }

  private void addRequest(Slice vertex, Step step, ExpandOutput output, @Nullable Step nextStep) {
    WireWriter request = new WireWriter();
    LocalRead.writeLimits(100_000, 1 << 20, request);
    int start = request.beginDelimited();
    ExpandParameters.write(step, step.getLimit(), null, output, request);
    request.endDelimited(start);
    LocalRead.writeItem(vertex, Long.MIN_VALUE, request);
    requests.add(
        new Request(
            shards[shards[0].getShardOf(vertex)].getGraph(), request.toByteArray(), nextStep));
  }
}
