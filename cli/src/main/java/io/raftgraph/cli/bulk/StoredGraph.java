package io.raftgraph.cli.bulk;

import com.google.common.base.Utf8;
import io.raftgraph.client.Elements;
import io.raftgraph.client.RaftGraphClient;
import io.raftgraph.client.stream.ChangeConsumer;
import io.raftgraph.client.stream.ChangeEvent;
import io.raftgraph.client.stream.ChangeHandler;
import io.raftgraph.client.stream.StartPosition;
import io.raftgraph.protocol.Limits;
import io.raftgraph.protocol.v1.Change;
import io.raftgraph.protocol.v1.Direction;
import io.raftgraph.protocol.v1.Edge;
import io.raftgraph.protocol.v1.GetRequest;
import io.raftgraph.protocol.v1.GetResponse;
import io.raftgraph.protocol.v1.Property;
import io.raftgraph.protocol.v1.PutEdge;
import io.raftgraph.protocol.v1.ScanVerticesRequest;
import io.raftgraph.protocol.v1.ScanVerticesResponse;
import io.raftgraph.protocol.v1.SnapshotRow;
import io.raftgraph.protocol.v1.Step;
import io.raftgraph.protocol.v1.TraverseRequest;
import io.raftgraph.protocol.v1.Vertex;
import io.raftgraph.protocol.v1.VertexId;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/** The reads with which an import compares its files with the cluster's data. */
final class StoredGraph {
  private static final int MAX_CONCURRENT_READS = 64;
  private static final int SAMPLED_VERTEX_COUNT = 256;
  private static final int SAMPLED_EDGES_PER_VERTEX = 4;

  private final RaftGraphClient client;
  private final Duration timeout;

  StoredGraph(RaftGraphClient client, Duration timeout) {
    this.timeout = timeout;
    this.client = client;
  }

  static boolean isValidLabel(String label) {
    return !label.isEmpty() && Utf8.encodedLength(label) <= Limits.MAX_LABEL_BYTES;
  }

  /** Returns the properties of the first vertices with {@code label}. */
  Stream<List<Property>> sampleVertexProperties(String label) {
    return sampleVertices(ScanVerticesRequest.newBuilder().setLabel(label))
        .map(vertex -> vertex.getProperties().getPropertiesList());
  }

  /**
   * Returns the properties of the newest edges with {@code label} at {@code endpoints}, and then at
   * the first vertices of the graph.
   */
  Stream<List<Property>> sampleEdgeProperties(String label, List<VertexId> endpoints) {
    Stream<VertexId> vertices =
        Stream.concat(
            endpoints.stream()
                .filter(
                    id ->
                        isValidLabel(id.getLabel())
                            && Utf8.encodedLength(id.getKey()) <= Limits.MAX_KEY_BYTES),
            sampleVertices(ScanVerticesRequest.newBuilder().setAllLabels(true))
                .map(vertex -> Elements.createVertexId(vertex.getLabel(), vertex.getKey())));
    Step step =
        Step.newBuilder()
            .addLabels(label)
            .setDirection(Direction.BOTH)
            .setLimit(SAMPLED_EDGES_PER_VERTEX)
            .build();
    return runConcurrently(
            vertices,
            vertex ->
                client.traverseAsync(
                    TraverseRequest.newBuilder()
                        .addStart(vertex)
                        .addSteps(step)
                        .setResult(TraverseRequest.Result.EDGES)
                        .build()))
        .flatMap(response -> response.getEdgesList().stream())
        .map(Edge::getPropertiesList);
  }

  /** Returns whether each of {@code edges} is stored, reading as the result is consumed. */
  Stream<Boolean> streamExistence(Stream<PutEdge> edges) {
    return runConcurrently(edges, this::getEdge).map(GetResponse::getFound);
  }

  private CompletableFuture<GetResponse> getEdge(PutEdge edge) {
    return client.getAsync(
        GetRequest.newBuilder()
            .setEdge(
                GetRequest.EdgeId.newBuilder()
                    .setSource(edge.getSource())
                    .setLabel(edge.getLabel())
                    .setTarget(edge.getTarget())
                    .setKey(edge.getKey()))
            .build());
  }

  private Stream<Vertex> sampleVertices(ScanVerticesRequest.Builder request) {
    request.setPageSize(SAMPLED_VERTEX_COUNT);
    return Stream.iterate(
            Optional.of(client.scanVertices(request.build())),
            Optional::isPresent,
            previous ->
                previous
                    .filter(ScanVerticesResponse::hasNextPageToken)
                    .map(
                        page ->
                            client.scanVertices(
                                request.setPageToken(page.getNextPageToken()).build())))
        .flatMap(page -> page.orElseThrow().getVerticesList().stream())
        .limit(SAMPLED_VERTEX_COUNT);
  }

  /** Passes every stored vertex to {@code consumer}, one at a time. */
  void readVertexIds(Consumer<VertexId> consumer) throws InterruptedException {
    ChangeHandler handler =
        new ChangeHandler() {
          // The snapshot is current, so every change is later than the start of the import.
          @Override
          public void onChange(ChangeEvent event) {}

          @Override
          public synchronized void onSnapshotRow(int shard, SnapshotRow row) {
            consumer.accept(row.getVertex());
          }
        };
    try (ChangeConsumer snapshot =
        ChangeConsumer.newBuilder(client)
            .setStart(StartPosition.snapshot())
            .setResumable(false)
            .setFollow(false)
            .setRetryTimeout(timeout)
            .setOperations(Change.Operation.PUT_VERTEX)
            .start(handler)) {
      snapshot.awaitCompletion();
    }
  }

  private static <Q, R> Stream<R> runConcurrently(
      Stream<Q> requests, Function<Q, CompletableFuture<R>> call) {
    return requests
        .gather(Gatherers.windowFixed(MAX_CONCURRENT_READS))
        .flatMap(window -> window.stream().map(call).toList().stream())
        .map(StoredGraph::awaitResult);
  }

  private static <R> R awaitResult(CompletableFuture<R> result) {
    try {
      return result.join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
  }
}
