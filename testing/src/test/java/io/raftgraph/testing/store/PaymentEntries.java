package io.raftgraph.testing.store;

import io.raftgraph.bench.cluster.RequestEncoder;
import io.raftgraph.bench.workload.DataSet;
import io.raftgraph.bench.workload.EdgeLabel;
import io.raftgraph.bench.workload.PaymentWrite;
import io.raftgraph.bench.workload.VertexLabel;
import io.raftgraph.bench.workload.Workload;
import io.raftgraph.graph.log.ChangeView;
import io.raftgraph.graph.log.EntryWriter;
import io.raftgraph.graph.log.HiddenRecord;
import io.raftgraph.graph.state.ShardState;
import io.raftgraph.graph.store.EdgeCursor;
import io.raftgraph.graph.store.EdgeDirection;
import io.raftgraph.graph.store.GraphStore;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.protocol.v1.Change;
import io.raftgraph.protocol.v1.Mutation;
import io.raftgraph.protocol.v1.Property;
import io.raftgraph.protocol.v1.PropertyMap;
import io.raftgraph.protocol.v1.PutEdge;
import io.raftgraph.protocol.v1.WriteRequest;
import io.raftgraph.protocol.wire.WireWriter;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntConsumer;
import java.util.stream.Stream;

/** Builds the log entries that the payments workload causes, without evaluating any write. */
final class PaymentEntries {
  private static final int OUTCOME_BYTES = 29;
  private static final int LOAD_BATCH_SIZE = 4000;

  private final ShardState[] shards;
  private final EntryWriter[] entries;
  private final Workload workload;
  private final RequestEncoder encoder;
  private final WireWriter request = new WireWriter();
  private final ChangeView change = new ChangeView();
  private final SplittableRandom random = new SplittableRandom(1);
  private final EdgeCursor edges = new EdgeCursor();
  private final KeyFormat keyFormat;
  private final PropertyShape propertyShape;
  private long logBytes;

  PaymentEntries(
      Workload workload, ShardState[] shards, KeyFormat keyFormat, PropertyShape propertyShape) {
    this.keyFormat = keyFormat;
    this.propertyShape = propertyShape;
    this.workload = workload;
    this.shards = shards;
    encoder = new RequestEncoder(workload.getDataSet().getKeys());
    entries = Stream.generate(EntryWriter::new).limit(shards.length).toArray(EntryWriter[]::new);
  }

  /** Applies the whole data set to the shards. */
  void loadDataSet() {
    DataSet dataSet = workload.getDataSet();
    for (VertexLabel label : VertexLabel.values()) {
      loadItems(dataSet.getVertexCount(label), index -> addVertex(label, index));
    }
    double elapsedUs = 0;
    for (EdgeLabel label : EdgeLabel.values()) {
      elapsedUs += loadItems(dataSet.getEdgeCount(label), number -> addEdge(label, number));
    }
    System.out.printf(
        "load: %.2f us per half%n", elapsedUs / 2 / (double) dataSet.getTotalEdgeCount());
  }

  /** Returns the size of the payloads of all entries so far. A real log adds framing. */
  long getLogBytes() {
    return logBytes;
  }

  /** Performs the lookups with which leaders would evaluate the last write and its mirror. */
  void lookUpLastChange() {
    GraphStore sourceGraph = getGraph(change.source);
    if (change.isVertex()) {
      sourceGraph.getVertexVersion(change.source);
    } else {
      edges.find(
          sourceGraph, change.source, EdgeDirection.OUT, change.label, change.target, change.key);
      getGraph(change.target).containsEndpoint(change.target);
    }
  }

  private GraphStore getGraph(Slice vertex) {
    return shards[shards[0].getShardOf(vertex)].getGraph();
  }

  private double loadItems(int itemCount, IntConsumer addItem) {
    double elapsedUs = 0;
    for (int item = itemCount - 1; item >= 0; item--) {
      addItem.accept(item);
      if (item % LOAD_BATCH_SIZE == 0) {
        addMirrorProgress();
        elapsedUs += StoreBenchmark.measureUs(takeEntries());
      }
    }
    return elapsedUs;
  }

  private void addVertex(VertexLabel label, int index) {
    encoder.writeVertex(request.clear(), label, index, 0, Workload.NO_PAYMENT);
    addChanges(false);
  }

  private void addEdge(EdgeLabel label, int edgeNumber) {
    encoder.writeNewEdge(request.clear(), workload.getDataSet().getEdge(label, edgeNumber));
    addChanges(false);
  }

  void addPayment(int payment) {
    PaymentWrite write = workload.getWrite(payment);
    encoder.writePayment(request.clear(), payment, write);
    addChanges(!(write instanceof PaymentWrite.NewEdge));
    byte[] outcome = new byte[OUTCOME_BYTES];
    random.nextBytes(outcome);
    EntryWriter entry = openEntry(change.source);
    entry.beginRecord(HiddenRecord.OUTCOME).writeRaw(outcome);
    entry.endRecord();
  }

  /** Trims all outboxes. */
  void addMirrorProgress() {
    for (int shard = 0; shard < shards.length; shard++) {
      for (int peerShard = 0; peerShard < shards.length; peerShard++) {
        long version = shards[shard].getLink(peerShard).getTailVersion();
        openEntry(shard)
            .beginRecord(HiddenRecord.MIRROR_PROGRESS)
            .writeVarint(peerShard)
            .writeVarint(version)
            .writeVarint(0);
        entries[shard].endRecord();
      }
    }
  }

  /** Closes the open entries, and returns the task that applies them. */
  Runnable takeEntries() {
    byte[][] payloads = new byte[shards.length][];
    Arrays.setAll(
        payloads, shard -> entries[shard].size() == 0 ? null : entries[shard].buildPayload());
    return () -> {
      for (int shard = 0; shard < shards.length; shard++) {
        if (payloads[shard] != null) {
          logBytes += payloads[shard].length;
          shards[shard].apply(0, payloads[shard]);
          shards[shard].getGraph().applyQueue();
        }
      }
    };
  }

  private void addChanges(boolean hasBefore) {
    Mutation mutation =
        new Slice().wrap(request).parseMessage(WriteRequest.parser()).getMutations(0);
    change.hasBefore = hasBefore;
    if (mutation.hasPutVertex()) {
      change.operation = Change.Operation.PUT_VERTEX;
      change.source.wrap(keyFormat.encodeVertex(mutation.getPutVertex().getVertex()));
      setProperties(mutation.getPutVertex().getPropertiesList());
      openEntry(change.source).appendChange(change);
    } else if (mutation.hasPutEdge()) {
      addHalves(Change.Operation.PUT_OUT_EDGE, mutation.getPutEdge());
    } else {
      // Both messages have the same field numbers for the edge's identity.
      addHalves(
          Change.Operation.DELETE_OUT_EDGE,
          Slice.of(mutation.getDeleteEdge().toByteArray()).parseMessage(PutEdge.parser()));
    }
  }

  private void addHalves(Change.Operation operation, PutEdge edge) {
    change.operation = operation;
    change.source.wrap(keyFormat.encodeVertex(edge.getSource()));
    change.label.wrap(Slice.of(edge.getLabel()));
    change.target.wrap(keyFormat.encodeVertex(edge.getTarget()));
    change.key.wrap(Slice.of(keyFormat.convertKey(edge.getKey())));
    change.timestampMs = edge.getTimestampMs();
    change.edgeVersion = openEntry(change.source).nextSequence();
    setProperties(propertyShape.convertProperties(edge));
    openEntry(change.source).appendChange(change);
    change.convertToMirror();
    openEntry(change.target).appendChange(change);
  }

  private void setProperties(List<Property> properties) {
    change.after.wrap(PropertyMap.newBuilder().addAllProperties(properties).build().toByteArray());
  }

  private EntryWriter openEntry(Slice vertex) {
    return openEntry(shards[0].getShardOf(vertex));
  }

  private EntryWriter openEntry(int shard) {
    return entries[shard].size() > 0
        ? entries[shard]
        : entries[shard].begin(0, shards[shard].getNextSequence());
  }
}
