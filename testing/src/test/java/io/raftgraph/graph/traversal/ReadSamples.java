package io.raftgraph.graph.traversal;

import static org.assertj.core.api.Assertions.assertThat;

import io.raftgraph.client.Elements;
import io.raftgraph.graph.store.EdgeDirection;
import io.raftgraph.graph.store.GraphStore;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.protocol.v1.AggregateRequest;
import io.raftgraph.protocol.v1.Direction;
import io.raftgraph.protocol.v1.Filter;
import io.raftgraph.protocol.v1.FilterList;
import io.raftgraph.protocol.v1.GetRequest;
import io.raftgraph.protocol.v1.PropertyMap;
import io.raftgraph.protocol.v1.ScanVerticesRequest;
import io.raftgraph.protocol.v1.Step;
import io.raftgraph.protocol.v1.TimeOrder;
import io.raftgraph.protocol.v1.Value;
import io.raftgraph.protocol.v1.VertexId;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;
import io.raftgraph.testing.upgrade.Samples;
import java.util.List;
import java.util.function.Consumer;

/**
 * The parameters and the records of each operator that a read runs on a shard. See {@link Samples}.
 */
public final class ReadSamples {
  private static final Slice SOURCE = Slice.of(createVertexId(0).toByteArray());
  private static final List<String> NAMES = List.of("amount");
  private static final Step STEP =
      Step.newBuilder().addLabels("paid").setDirection(Direction.BOTH).build();

  private final Samples samples;
  private final GraphStore store;

  private ReadSamples(Samples samples, GraphStore store) {
    this.samples = samples;
    this.store = store;
  }

  public static void addTo(Samples samples) {
    try (GraphStore store = new GraphStore()) {
      store.getMutations().putVertex(SOURCE, 201, createProperties(7));
      for (int index = 1; index <= 3; index++) {
        Slice target = Slice.of(createVertexId(index).toByteArray());
        store
            .getMutations()
            .putEdge(
                SOURCE,
                EdgeDirection.OUT,
                Slice.of("paid"),
                target,
                Slice.of("key"),
                300 + index,
                400 + index,
                createProperties(index));
      }
      new ReadSamples(samples, store).addOperators();
    }
  }

  private void addOperators() {
    Filter filter = createFilter();
    AggregateRequest aggregate =
        AggregateRequest.newBuilder().addAllSum(NAMES).addAllMin(NAMES).addAllMax(NAMES).build();
    ExpandOutput totals = new ExpandOutput.PartialAggregates(aggregate, false);
    addRead("neighbors", encodeExpansion(new ExpandOutput.Neighbors()));
    addUnslicedRead(encodeExpansion(new ExpandOutput.Neighbors()));
    addRead("timestamps", encodeExpansion(new ExpandOutput.Timestamps()));
    addRead("edges", encodeExpansion(new ExpandOutput.Edges(null)));
    addRead("totals", encodeExpansion(totals));
    addRead(
        "totals per neighbor",
        encodeExpansion(new ExpandOutput.PartialAggregates(aggregate, true)));
    addRead(
        "edges with totals",
        ExpandWithTotalOperator.encodeParameters(
            encodeExpansion(new ExpandOutput.Edges(NAMES)), encodeExpansion(totals)));

    Step.Builder selective =
        STEP.toBuilder()
            .setFromMs(300)
            .setToMs(310)
            .setMaxDegree(9)
            .addVertexLabels("account")
            .setEdgeFilter(filter)
            .setTimeOrder(TimeOrder.FALLING);
    selective.getNeighborsBuilder().addIds(createVertexId(1)).addIds(createVertexId(2));
    EdgePosition after =
        new EdgePosition(
            303,
            EdgeDirection.OUT,
            Slice.of("paid"),
            Slice.of(createVertexId(3).toByteArray()),
            Slice.of("key"));
    addRead(
        "selected edges",
        SOURCE,
        309,
        encode(
            output ->
                ExpandParameters.write(
                    selective.build(), 1, after, new ExpandOutput.Edges(NAMES), true, output)));

    addRead(
        "vertex", encode(output -> GetVertexOperator.writeParameters(filter, NAMES, true, output)));
    GetRequest.EdgeId edge =
        GetRequest.EdgeId.newBuilder()
            .setLabel("paid")
            .setTarget(createVertexId(1))
            .setKey("key")
            .build();
    addRead("edge", encode(output -> GetEdgeOperator.writeParameters(edge, null, output)));
    ScanVerticesRequest scan =
        ScanVerticesRequest.newBuilder().setLabel("account").setFilter(filter).build();
    addRead(
        "scan",
        new Slice(),
        1000,
        encode(
            output ->
                ScanVerticesOperator.writeParameters(
                    scan,
                    LookupPlanner.findCovers(
                        scan.getFilter(), List.of(Slice.of(scan.getFilter().getProperty()))),
                    9,
                    4096,
                    output)));
    addRead(
        "moves", encode(output -> FindMovesOperator.writeParameters(STEP, 302, 201, 202, output)));
  }

  private void addRead(String name, byte[] parameters) {
    addRead(name, SOURCE, Long.MIN_VALUE, parameters);
  }

  private void addRead(String name, Slice item, long argument, byte[] parameters) {
    WireWriter request = new WireWriter();
    LocalRead.writeLimits(201, 2002, request);
    // The argument limits the vertices of a scan, and the timestamps of a step with a time order.
    LocalRead.writeItem(item, argument, request.writeBytes(parameters));
    samples.add("LocalRead request for " + name, request.toByteArray());
    LocalRead read = new LocalRead();
    read.begin(request.toByteArray());
    assertThat(read.runSlice(store, Integer.MAX_VALUE)).isTrue();
    samples.add("LocalRead output for " + name, read.getOutput().toByteArray());
    read.close();
  }

  /** The framing of a record in the reply to {@code NODE_READ}. */
  private void addUnslicedRead(byte[] parameters) {
    LocalRead read = new LocalRead();
    read.configureOperator(new WireReader(encode(output -> output.writeBytes(parameters))));
    samples.add(
        "LocalRead output of readItem",
        output ->
            assertThat(read.readItem(store, SOURCE, Long.MIN_VALUE, 1000, 1000, output))
                .isPositive());
  }

  /** Uses every kind of condition, and matches all elements. */
  private static Filter createFilter() {
    Filter.Builder filter = Filter.newBuilder();
    Value zero = Elements.createValue(0L);
    Value large = Elements.createValue(99.5);
    filter.addAndBuilder().setProperty("amount").setGt(zero).setLt(large);
    filter
        .addAndBuilder()
        .setProperty("amount")
        .setGte(zero)
        .setLte(large)
        .setNe(Elements.createValue("text"));
    filter.addAndBuilder().getNotBuilder().setProperty("amount").setEq(Elements.createValue(true));
    FilterList.Builder alternatives = filter.addAndBuilder().getOrBuilder();
    alternatives.addFiltersBuilder().setProperty("amount").getInBuilder().addValues(zero);
    alternatives.addFiltersBuilder().setProperty("amount").setExists(true);
    return filter.build();
  }

  private static byte[] encodeExpansion(ExpandOutput result) {
    return encode(output -> ExpandParameters.write(STEP, 9, null, result, output));
  }

  private static byte[] encode(Consumer<WireWriter> encoder) {
    WireWriter output = new WireWriter();
    encoder.accept(output);
    return output.toByteArray();
  }

  private static VertexId createVertexId(int index) {
    return Elements.createVertexId("account", "a" + index);
  }

  private static Slice createProperties(long amount) {
    return Slice.of(
        PropertyMap.newBuilder()
            .addProperties(Elements.createProperty("amount", amount))
            .build()
            .toByteArray());
  }
}
