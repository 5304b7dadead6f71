package io.raftgraph.testing.indexstore;

import io.raftgraph.bench.workload.DataSet;
import io.raftgraph.bench.workload.EdgeLabel;
import io.raftgraph.bench.workload.GeneratedEdge;
import io.raftgraph.bench.workload.KeyFormat;
import io.raftgraph.bench.workload.Keys;
import io.raftgraph.bench.workload.PaymentWrite;
import io.raftgraph.bench.workload.PropertyNames;
import io.raftgraph.bench.workload.VertexLabel;
import io.raftgraph.graph.log.ChangeView;
import io.raftgraph.graph.schema.IndexLayout;
import io.raftgraph.graph.schema.IndexedLabel;
import io.raftgraph.graph.store.EdgeDirection;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.graph.store.VertexIds;
import io.raftgraph.index.PartLoader;
import io.raftgraph.protocol.ShardRouting;
import io.raftgraph.protocol.v1.Change.Operation;
import io.raftgraph.protocol.v1.Property;
import io.raftgraph.protocol.v1.PropertyMap;
import io.raftgraph.protocol.wire.WireWriter;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Turns the payments workload into the rows and changes of an index. Thread-safe. */
final class IndexPayments {
  static final int SHARD_COUNT = 64;

  private final DataSet dataSet;
  private final Keys keys;
  private final IndexLayout layout;

  /** By label and vertex index. */
  private final byte[][] shards = new byte[VertexLabel.values().length][];

  /** By device: the numbers of its {@code used} edges. */
  private final int[][] deviceUses;

  IndexPayments(DataSet dataSet, IndexLayout layout) {
    this.dataSet = dataSet;
    this.layout = layout;
    keys = dataSet.getKeys();
    for (VertexLabel label : VertexLabel.values()) {
      byte[] labelShards = new byte[dataSet.getVertexCount(label)];
      for (int index = 0; index < labelShards.length; index++) {
        labelShards[index] = (byte) getShard(encodeVertex(label, index));
      }
      shards[label.ordinal()] = labelShards;
    }
    deviceUses = invertUses();
  }

  static int getShard(Slice vertex) {
    return ShardRouting.getShard(vertex.hash64(), SHARD_COUNT);
  }

  Slice encodeVertex(VertexLabel label, int index) {
    WireWriter id = new WireWriter(64);
    VertexIds.write(
        Slice.of(label.getText()),
        encodeKey(keys.getVertexFormat(), keys.getVertexKey(label, index)),
        id);
    return new Slice().wrap(id);
  }

  void loadShard(int shard, PartLoader loader) {
    for (VertexLabel label : VertexLabel.values()) {
      for (int index = 0; index < shards[label.ordinal()].length; index++) {
        if (shards[label.ordinal()][index] == shard) {
          loadVertex(label, index, loader);
        }
      }
    }
    loader.finish();
  }

  /** Passes each change of {@code write} that the layout selects to {@code consumer}. */
  void createChanges(PaymentWrite write, Consumer<ChangeView> consumer) {
    ChangeView change = new ChangeView();
    if (write instanceof PaymentWrite.RiskUpdate(int account, int risk)) {
      change.operation = Operation.PUT_VERTEX;
      change.source.wrap(encodeVertex(VertexLabel.ACCOUNT, account));
      change.after.wrap(encodeRisk(risk));
      consumer.accept(change);
      return;
    }
    GeneratedEdge edge = ((PaymentWrite.EdgeWrite) write).edge();
    IndexedLabel label = layout.findEdgeLabel(Slice.of(edge.label().getText()));
    if (label == null) {
      return;
    }
    change.operation =
        write instanceof PaymentWrite.EdgeDeletion
            ? Operation.DELETE_OUT_EDGE
            : Operation.PUT_OUT_EDGE;
    change.hasBefore = !(write instanceof PaymentWrite.NewEdge);
    change.source.wrap(encodeVertex(edge.label().getSourceLabel(), edge.source()));
    change.target.wrap(encodeVertex(edge.label().getTargetLabel(), edge.target()));
    change.label.wrap(label.getName());
    change.key.wrap(encodeEdgeKey(edge));
    change.timestampMs = edge.timestampMs();
    change.edgeVersion = Math.abs(edge.id());
    change.after.wrap(encodeProperties(edge));
    consumer.accept(change);
    if (label.hasDirection(EdgeDirection.IN)) {
      change.convertToMirror();
      consumer.accept(change);
    }
  }

  private void loadVertex(VertexLabel label, int index, PartLoader loader) {
    Slice id = encodeVertex(label, index);
    loader.addVertex(id, 1 + index, encodeRisk(keys.getInitialRisk(label, index)));
    for (EdgeLabel edgeLabel : EdgeLabel.values()) {
      if (edgeLabel.getSourceLabel() == label
          && layout.findEdgeLabel(Slice.of(edgeLabel.getText())) != null) {
        int end = dataSet.getFirstEdge(edgeLabel, index + 1);
        for (int number = dataSet.getFirstEdge(edgeLabel, index); number < end; number++) {
          loadEdge(id, EdgeDirection.OUT, dataSet.getEdge(edgeLabel, index, number), loader);
        }
      }
    }
    if (label == VertexLabel.DEVICE) {
      Arrays.stream(deviceUses[index])
          .mapToObj(number -> dataSet.getEdge(EdgeLabel.USED, number))
          .sorted(
              Comparator.comparingLong(GeneratedEdge::timestampMs)
                  .reversed()
                  .thenComparing(edge -> keys.formatVertexKey(VertexLabel.ACCOUNT, edge.source())))
          .forEach(edge -> loadEdge(id, EdgeDirection.IN, edge, loader));
    }
  }

  private void loadEdge(
      Slice owner, EdgeDirection direction, GeneratedEdge edge, PartLoader loader) {
    loader.addEdge(
        owner,
        direction,
        Slice.of(edge.label().getText()),
        direction == EdgeDirection.OUT
            ? encodeVertex(edge.label().getTargetLabel(), edge.target())
            : encodeVertex(edge.label().getSourceLabel(), edge.source()),
        encodeEdgeKey(edge),
        edge.timestampMs(),
        Math.abs(edge.id()) / SHARD_COUNT,
        encodeProperties(edge));
  }

  private int[][] invertUses() {
    int[] counts = new int[dataSet.getVertexCount(VertexLabel.DEVICE)];
    IntStream.range(0, dataSet.getEdgeCount(EdgeLabel.USED))
        .forEach(number -> counts[dataSet.getTarget(EdgeLabel.USED, number)]++);
    int[][] uses = Arrays.stream(counts).mapToObj(int[]::new).toArray(int[][]::new);
    for (int number = 0; number < dataSet.getEdgeCount(EdgeLabel.USED); number++) {
      int device = dataSet.getTarget(EdgeLabel.USED, number);
      uses[device][--counts[device]] = number;
    }
    return uses;
  }

  private Slice encodeEdgeKey(GeneratedEdge edge) {
    return encodeKey(keys.getEdgeFormat(edge.label()), keys.getEdgeKey(edge.id()));
  }

  private static Slice encodeKey(KeyFormat format, long key) {
    byte[] bytes = new byte[format.getLength()];
    format.writeKey(key, bytes, 0);
    return Slice.of(bytes);
  }

  private static Slice encodeRisk(int risk) {
    return encodeMap(List.of(createProperty(PropertyNames.RISK).setIntegerValue(risk).build()));
  }

  private Slice encodeProperties(GeneratedEdge edge) {
    if (!edge.label().isPayment()) {
      return new Slice();
    }
    long key = keys.getEdgeKey(edge.id());
    return encodeMap(
        List.of(
            createProperty(PropertyNames.AMOUNT).setIntegerValue(Keys.getAmount(key)).build(),
            createProperty(PropertyNames.CHANNEL).setStringValue(Keys.getChannel(key)).build(),
            createProperty(PropertyNames.CURRENCY).setStringValue(Keys.getCurrency(key)).build()));
  }

  private static Property.Builder createProperty(String name) {
    return Property.newBuilder().setName(name);
  }

  private static Slice encodeMap(List<Property> properties) {
    return Slice.of(PropertyMap.newBuilder().addAllProperties(properties).build().toByteArray());
  }
}
