package io.raftgraph.testing.store;

import io.raftgraph.bench.cluster.RequestEncoder;
import io.raftgraph.bench.workload.DataSet;
import io.raftgraph.bench.workload.EdgeLabel;
import io.raftgraph.bench.workload.PropertyNames;
import io.raftgraph.bench.workload.RiskCheck;
import io.raftgraph.bench.workload.RiskQuery;
import io.raftgraph.graph.state.ShardState;
import io.raftgraph.graph.store.CacheLineLoader;
import io.raftgraph.graph.store.GraphStore;
import io.raftgraph.graph.store.OffHeapCache;
import io.raftgraph.graph.store.PropertyReader;
import io.raftgraph.graph.store.RowCursor;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.graph.traversal.CacheReader;
import io.raftgraph.graph.traversal.EdgeListReader;
import io.raftgraph.graph.traversal.ExpandOutput;
import io.raftgraph.graph.traversal.ExpandParameters;
import io.raftgraph.graph.traversal.GetVertexOperator;
import io.raftgraph.graph.traversal.LocalRead;
import io.raftgraph.graph.traversal.ReadPrefetcher;
import io.raftgraph.graph.traversal.StoreCache;
import io.raftgraph.protocol.ShardRouting;
import io.raftgraph.protocol.v1.AggregateRequest;
import io.raftgraph.protocol.v1.Direction;
import io.raftgraph.protocol.v1.Filter;
import io.raftgraph.protocol.v1.Step;
import io.raftgraph.protocol.v1.TraverseRequest;
import io.raftgraph.protocol.v1.Value;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Builds the reads of risk checks, and runs them in batches as a node does. Two hops of transfers
 * stand for a cycle search.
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

  /** Selects the steps, and how they run. */
  enum Mode {
    /** The standard steps, with the cache of list heads. */
    CACHED,
    /** The standard steps. */
    PLAIN,
    /** Each step of transfers has an upper time bound and a filter, which all edges pass. */
    FILTER_PASSING_ALL,
    /**
     * The same, but half of the edges pass, and a vertex filter ends the search for shared devices.
     */
    FILTER_PASSING_HALF
  }

  /** {@code next} runs on the neighbors. */
  private record Operator(Slice parameters, @Nullable Operator next) {}

  @SuppressWarnings("ArrayRecordComponent")
  private record Request(Operator operator, List<Slice> vertices, long[] vertexHashes) {}

  /** A hop's vertices are spread over several nodes. */
  private static final int MAX_REQUEST_VERTICES = 4;

  private static final int BATCH_VERTICES = 48;

  long itemCount;
  long edgeCount;
  long outputHash;
  long cacheHitCount;

  private final ShardState[] shards;
  private final RequestEncoder encoder;
  private final KeyFormat keyFormat;
  private final Mode mode;
  private final long minAmount;
  private final ReadPrefetcher prefetcher = new ReadPrefetcher();
  private final LocalRead read = new LocalRead();
  private final WireReader input = new WireReader();
  private final WireWriter replies = new WireWriter();
  private final EdgeListReader edges = new EdgeListReader();
  private final OffHeapCache cache = new OffHeapCache(64 << 20, 1);
  private final CacheReader headReader = new CacheReader(read, cache, 0);
  private final CacheLineLoader loader = new CacheLineLoader();
  private final long[] headHashes = new long[Long.SIZE];
  private final List<StoreCache> heads;
  private List<Request> requests = new ArrayList<>();

  /** {@code shards} must hold {@code dataSet}. */
  RiskCheckReads(DataSet dataSet, ShardState[] shards, KeyFormat keyFormat, Mode mode) {
    this.shards = shards;
    this.keyFormat = keyFormat;
    this.mode = mode;
    encoder = new RequestEncoder(dataSet.getKeys());
    minAmount = mode == Mode.FILTER_PASSING_HALF ? sampleMedianAmount(shards[0].getGraph()) : 0;
    heads = Stream.of(shards).map(shard -> new StoreCache(shard.getGraph(), cache)).toList();
  }

  void addCheck(RiskCheck check) {
    List<Slice> account = List.of(getStart(check, RiskQuery.SHARED_DEVICES));
    Step.Builder transfers = TRANSFERS.toBuilder();
    if (mode == Mode.FILTER_PASSING_ALL || mode == Mode.FILTER_PASSING_HALF) {
      transfers.setEdgeFilter(createMinimumFilter(PropertyNames.AMOUNT, minAmount));
      transfers.setToMs(check.windowStartMs() + TimeUnit.HOURS.toMillis(25));
    }
    Step totals =
        transfers.clone().setFromMs(check.windowStartMs()).setLimit(RiskQuery.TOTALS_LIMIT).build();
    Operator riskLookup = mode == Mode.FILTER_PASSING_HALF ? createRiskLookup() : null;
    addRequests(
        List.of(getStart(check, RiskQuery.RECENT_PAYMENTS)),
        createExpansion(PAYMENTS, new ExpandOutput.Edges(null), null));
    addRequests(account, createExpansion(totals, TOTALS, null));
    addRequests(
        account,
        createExpansion(
            DEVICES, NEIGHBORS, createExpansion(DEVICE_ACCOUNTS, NEIGHBORS, riskLookup)));
    addRequests(
        account,
        createExpansion(
            transfers.build(), NEIGHBORS, createExpansion(transfers.build(), NEIGHBORS, null)));
  }

  void runRequests() {
    for (int start = 0, end = 0; start < requests.size(); start = end) {
      for (int vertexCount = 0; vertexCount < BATCH_VERTICES && end < requests.size(); end++) {
        vertexCount += requests.get(end).vertices.size();
      }
      List<Request> batch = requests.subList(start, end);
      prefetchItems(batch, mode == Mode.CACHED ? prefetchHeads(batch) : 0);
      batch.forEach(this::runRequest);
    }
  }

  /** Replaces the requests that have run by those of their next hop. */
  void startNextHop() {
    List<Request> finished = requests;
    requests = new ArrayList<>();
    input.wrap(replies.array(), 0, replies.size());
    for (Request request : finished) {
      Set<Slice> neighbors = new LinkedHashSet<>();
      for (int index = 0; index < request.vertices.size(); index++, itemCount++) {
        edgeCount += input.readInt();
        int length = input.readInt();
        Slice record = new Slice().wrap(input.array(), input.skip(length), length);
        outputHash += record.hash64();
        edges.open(record);
        while (request.operator.next != null && edges.next()) {
          neighbors.add(edges.getNeighbor().copy());
        }
      }
      addRequests(List.copyOf(neighbors), request.operator.next);
    }
    replies.clear();
  }

  /** Returns the bit set of the hits among the items that read heads. */
  private long prefetchHeads(List<Request> batch) {
    int count = 0;
    for (Request request : batch) {
      prefetcher.selectLists(openParameters(request));
      for (int index = 0; prefetcher.readsCache() && index < request.vertices.size(); index++) {
        headHashes[count++] = prefetcher.hashCacheEntry(request.vertexHashes[index]);
      }
    }
    return cache.prefetchEntries(headHashes, count, loader);
  }

  private void prefetchItems(List<Request> batch, long cachedHeads) {
    int headIndex = 0;
    for (Request request : batch) {
      prefetcher.selectLists(openParameters(request));
      for (int index = 0; index < request.vertices.size(); index++) {
        GraphStore graph = shards[getShard(request, index)].getGraph();
        boolean isCached = prefetcher.readsCache() && (cachedHeads >>> headIndex++) % 2 != 0;
        if (!isCached) {
          prefetcher.addListsOfVertex(graph, request.vertices.get(index), Long.MIN_VALUE);
        }
        if (prefetcher.isFull()) {
          prefetcher.loadLists();
        }
      }
    }
    prefetcher.loadLists();
  }

  private void runRequest(Request request) {
    read.configureOperator(openParameters(request));
    for (int index = 0; index < request.vertices.size(); index++) {
      int shard = getShard(request, index);
      Slice vertex = request.vertices.get(index);
      if (mode == Mode.CACHED && read.readsCache()) {
        readHead(heads.get(shard), vertex, request.vertexHashes[index]);
      } else {
        read.readItem(
            shards[shard].getGraph(), vertex, Long.MIN_VALUE, 100_000, Integer.MAX_VALUE, replies);
      }
    }
  }

  private void readHead(StoreCache shardHeads, Slice vertex, long vertexHash) {
    int offset = replies.size();
    if (headReader.readCachedItem(shardHeads, vertex, vertexHash, Long.MIN_VALUE, replies) >= 0) {
      cacheHitCount++;
    } else {
      replies.truncate(offset);
      headReader.loadItem(shardHeads, vertex, vertexHash, Long.MIN_VALUE, replies);
    }
  }

  private WireReader openParameters(Request request) {
    return input.wrap(request.operator.parameters.array(), 0, request.operator.parameters.length());
  }

  private int getShard(Request request, int index) {
    return ShardRouting.getShard(request.vertexHashes[index], shards.length);
  }

  private Slice getStart(RiskCheck check, RiskQuery query) {
    WireWriter request = new WireWriter();
    encoder.writeQuery(request, check, query);
    return Slice.of(
        keyFormat.encodeVertex(
            new Slice().wrap(request).parseMessage(TraverseRequest.parser()).getStart(0)));
  }

  private void addRequests(List<Slice> vertices, Operator operator) {
    vertices.stream()
        .gather(Gatherers.windowFixed(MAX_REQUEST_VERTICES))
        .forEach(
            part ->
                requests.add(
                    new Request(operator, part, part.stream().mapToLong(Slice::hash64).toArray())));
  }

  private static Operator createExpansion(Step step, ExpandOutput output, @Nullable Operator next) {
    return createOperator(
        target -> ExpandParameters.write(step, step.getLimit(), null, output, target), next);
  }

  private static Operator createRiskLookup() {
    Filter filter = createMinimumFilter(PropertyNames.RISK, 50);
    return createOperator(
        target ->
            GetVertexOperator.writeParameters(filter, List.of(PropertyNames.RISK), false, target),
        null);
  }

  private static Operator createOperator(Consumer<WireWriter> writer, @Nullable Operator next) {
    WireWriter parameters = new WireWriter();
    int start = parameters.beginDelimited();
    writer.accept(parameters);
    parameters.endDelimited(start);
    return new Operator(new Slice().wrap(parameters), next);
  }

  private static Filter createMinimumFilter(String property, long minimum) {
    return Filter.newBuilder()
        .setProperty(property)
        .setGte(Value.newBuilder().setIntegerValue(minimum))
        .build();
  }

  private static long sampleMedianAmount(GraphStore graph) {
    RowCursor rows = new RowCursor(graph, new byte[0]);
    PropertyReader reader = new PropertyReader();
    List<Long> amounts = new ArrayList<>();
    while (amounts.size() < 1000 && rows.next()) {
      if (reader.wrap(rows.properties()).find(Slice.of(PropertyNames.AMOUNT))) {
        amounts.add(reader.integerValue());
      }
    }
    return amounts.stream().sorted().toList().get(amounts.size() / 2);
  }
}
