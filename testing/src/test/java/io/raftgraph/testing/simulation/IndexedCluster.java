package io.raftgraph.testing.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.raftgraph.client.Mutations;
import io.raftgraph.engine.Engine;
import io.raftgraph.engine.index.IndexRead;
import io.raftgraph.engine.index.IndexReads;
import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.runtime.Settings;
import io.raftgraph.engine.shard.Waiter;
import io.raftgraph.graph.store.PropertyReader;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.index.IndexReader;
import io.raftgraph.index.IndexedVertexCursor;
import io.raftgraph.protocol.Bookmark;
import io.raftgraph.protocol.ShardRouting;
import io.raftgraph.protocol.v1.ApplySchemaRequest;
import io.raftgraph.protocol.v1.ApplySchemaResponse;
import io.raftgraph.protocol.v1.MembershipChange;
import io.raftgraph.protocol.v1.NodeInfo;
import io.raftgraph.protocol.v1.Schema;
import io.raftgraph.protocol.v1.TraversalIndexStatus;
import io.raftgraph.protocol.v1.VertexId;
import io.raftgraph.protocol.v1.WriteResponse;
import io.raftgraph.testing.history.Workload;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A {@link BlockingCluster} of three nodes with replicas, and a dedicated index node. */
public final class IndexedCluster implements AutoCloseable {
  public static final int INDEX_NODE = 4;
  static final Schema SCHEMA = Workload.createIndexSchema(true, List.of("out", "in"));

  public final BlockingCluster cluster;
  final Machine indexMachine;

  /** {@code settings} apply to all nodes. */
  public IndexedCluster(Map<String, String> settings) {
    cluster = new BlockingCluster(1, settings);
    indexMachine = addIndexNode(cluster, settings);
  }

  /** Adds a dedicated index node with {@code settings} to {@code cluster}. */
  static Machine addIndexNode(BlockingCluster cluster, Map<String, String> settings) {
    NodeInfo node = cluster.cluster.addMachine().toBuilder().setExcludesReplicas(true).build();
    Machine indexMachine = cluster.cluster.getMachine(node.getId());
    Map<String, String> indexSettings = new HashMap<>(settings);
    indexSettings.put("node.traversal_index", "true");
    indexSettings.put("node.holds_replicas", "false");
    indexMachine.settings = new Settings(indexSettings, Engine.SETTINGS);
    cluster.runUntil(
        cluster.send(1, MembershipChange.newBuilder().setAddNode(node).build())::isDone);
    cluster.runUntil(() -> indexMachine.process != null);
    cluster.runFor(Duration.ofSeconds(1));
    return indexMachine;
  }

  public void applySchema(Schema schema) {
    var _ =
        cluster.call(
            ApplySchemaRequest.newBuilder().setSchema(schema).build(),
            ApplySchemaResponse.parser());
  }

  @CanIgnoreReturnValue
  WriteResponse putVertex(VertexId vertex, long count) {
    return cluster.write(List.of(Mutations.putVertex(vertex, Map.of("count", count))));
  }

  TraversalIndexStatus getStatus() {
    return requireNonNull(getProcess().getEngine().getNode().getIndexNodes().getOwnStatus());
  }

  double getCount(String name) {
    return getProcess().getMeterRegistry().counter("raftgraph.index." + name).count();
  }

  /** Returns a counter of the index node, with {@code tags} as keys and values. */
  public double getQueryCount(String name, String... tags) {
    return getProcess().getMeterRegistry().counter("raftgraph.query.index." + name, tags).count();
  }

  List<String> listFiles() {
    return indexMachine.disk.list("traversal-index");
  }

  public void awaitReady() {
    cluster.runUntil(
        () ->
            indexMachine.process != null
                && getStatus().getState() == TraversalIndexStatus.State.READY);
  }

  IndexRead beginLeaderRead() {
    return callOnLoop(reads -> requireNonNull(reads.beginLeaderRead()));
  }

  IndexRead beginFollowerRead(long maxLagMs, @Nullable Bookmark bookmark) {
    return callOnLoop(reads -> requireNonNull(reads.beginFollowerRead(maxLagMs, bookmark)));
  }

  /** Returns whether {@code read} has covered {@code vertex} within {@code timeout}. */
  boolean awaitCoverage(IndexRead read, VertexId vertex, Duration timeout) {
    List<Boolean> results = new ArrayList<>();
    getProcess()
        .runOnLoop(
            getLoop(),
            () ->
                read.awaitCoverage(
                    ShardRouting.getShard(vertex, BlockingCluster.SHARD_COUNT),
                    Slice.of(vertex.toByteArray()).hash64(),
                    0,
                    getLoop().getNowNs() + timeout.toNanos(),
                    Waiter.of(() -> results.add(true), () -> results.add(false))));
    cluster.runUntil(() -> !results.isEmpty());
    return results.getFirst();
  }

  /** Returns the property {@code count} of {@code vertex} by a leader read, or -1 without a row. */
  long readCount(VertexId vertex) {
    IndexRead read = beginLeaderRead();
    assertThat(awaitCoverage(read, vertex, Duration.ofSeconds(1))).isTrue();
    return useReader(
        read,
        reader -> {
          int id = reader.findVertex(Slice.of(vertex.toByteArray()));
          IndexedVertexCursor row = new IndexedVertexCursor(reader);
          PropertyReader property = new PropertyReader();
          return id != IndexReader.NO_VERTEX
                  && row.find(id)
                  && row.findProperty(Slice.of("count"), property)
              ? property.integerValue()
              : -1;
        });
  }

  <T> T useReader(IndexRead read, Function<IndexReader, T> action) {
    return callOnLoop(
        reads -> {
          IndexReader reader = requireNonNull(reads.acquireReader(read));
          T result = action.apply(reader);
          reads.releaseReader(reader);
          return result;
        });
  }

  EngineLoop getLoop() {
    return getProcess().getLoops().getLast();
  }

  @Override
  public void close() {
    cluster.close();
  }

  private SimulatedProcess getProcess() {
    return requireNonNull(indexMachine.process);
  }

  private <T> T callOnLoop(Function<IndexReads, T> action) {
    List<T> results = new ArrayList<>();
    getProcess()
        .runOnLoop(
            getLoop(),
            () -> results.add(action.apply(getProcess().getEngine().getIndexReads(getLoop()))));
    return results.getFirst();
  }
}
