package io.raftgraph.cli.bulk;

import com.google.common.base.Throwables;
import io.raftgraph.client.RaftGraphClient;
import io.raftgraph.client.stream.ChangeConsumer;
import io.raftgraph.client.stream.ChangeEvent;
import io.raftgraph.client.stream.ChangeHandler;
import io.raftgraph.client.stream.StartPosition;
import io.raftgraph.protocol.RaftGraphException;
import io.raftgraph.protocol.v1.Change;
import io.raftgraph.protocol.v1.Edge;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.GetRequest;
import io.raftgraph.protocol.v1.GetResponse;
import io.raftgraph.protocol.v1.PutEdge;
import io.raftgraph.protocol.v1.ScanVerticesRequest;
import io.raftgraph.protocol.v1.ScanVerticesResponse;
import io.raftgraph.protocol.v1.SnapshotRow;
import io.raftgraph.protocol.v1.Step;
import io.raftgraph.protocol.v1.TraverseRequest;
import io.raftgraph.protocol.v1.TraverseResponse;
import io.raftgraph.protocol.v1.Vertex;
import io.raftgraph.protocol.v1.VertexId;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/** The reads with which an import compares its files with the cluster's data. */
final class StoredGraph {
  private static final int MAX_CONCURRENT_READS = 64;
  private static final int MAX_EDGES_PER_READ = 100;
  private static final int EDGE_PAGE_SIZE = 1000;

  /** Selects no property. An empty {@code edge_properties} selects all of them. */
  private static final String UNUSED_PROPERTY_NAME = "~unused";

  private final RaftGraphClient client;
  private final Duration timeout;

  StoredGraph(RaftGraphClient client, Duration timeout) {
    this.timeout = timeout;
    this.client = client;
  }

  static TraverseRequest.Builder createEdgeRead(VertexId vertex, Step.Builder step) {
    return TraverseRequest.newBuilder()
        .addStart(vertex)
        .addSteps(step.setLimit(MAX_EDGES_PER_READ))
        .setResult(TraverseRequest.Result.EDGES);
  }

  /** Reads all edges of {@code step}, in pages. */
  static TraverseRequest createPagedEdgeRead(VertexId vertex, Step step) {
    return TraverseRequest.newBuilder()
        .addStart(vertex)
        .addSteps(step)
        .setResult(TraverseRequest.Result.EDGES)
        .setPageSize(EDGE_PAGE_SIZE)
        .build();
  }

  /** Reads all edges of {@code step} without their properties, in pages. */
  static TraverseRequest createPagedKeyRead(VertexId vertex, Step step) {
    return createPagedEdgeRead(vertex, step).toBuilder()
        .addEdgeProperties(UNUSED_PROPERTY_NAME)
        .build();
  }

  /** Runs {@code requests}, and reads their further pages, as the result is consumed. */
  Stream<Edge> streamEdges(Stream<TraverseRequest> requests) {
    return streamEdges(requests, () -> true);
  }

  /** Reads further pages only while {@code needsNextPage} is true. */
  Stream<Edge> streamEdges(Stream<TraverseRequest> requests, BooleanSupplier needsNextPage) {
    return runConcurrently(requests, this::readEdges)
        .flatMap(first -> streamPages(first, needsNextPage))
        .flatMap(page -> page.response.getEdgesList().stream());
  }

  /** {@code request} has the page size that succeeded, which the next page keeps. */
  private record EdgePage(TraverseRequest request, TraverseResponse response) {
    TraverseRequest createNextRequest() {
      return request.toBuilder().setPageToken(response.getNextPageToken()).build();
    }
  }

  private Stream<EdgePage> streamPages(EdgePage first, BooleanSupplier needsNextPage) {
    return Stream.iterate(
            Optional.of(first),
            Optional::isPresent,
            previous ->
                previous
                    .filter(
                        page -> page.response.hasNextPageToken() && needsNextPage.getAsBoolean())
                    .map(page -> awaitResult(readEdges(page.createNextRequest()))))
        .map(Optional::orElseThrow);
  }

  /** Returns whether each of {@code edges} is stored, reading as the result is consumed. */
  Stream<Boolean> streamExistence(Stream<PutEdge> edges) {
    return runConcurrently(edges, this::getEdge).map(GetResponse::getFound);
  }

  /** Returns the stored edges with the ids of {@code edges}, reading as the result is consumed. */
  Stream<Edge> streamEdgesById(Stream<PutEdge> edges) {
    return runConcurrently(
            edges, edge -> getEdge(edge).thenApply(response -> toStoredEdge(edge, response)))
        .flatMap(Optional::stream);
  }

  private static Optional<Edge> toStoredEdge(PutEdge edge, GetResponse response) {
    return response.getFound()
        ? Optional.of(
            Edge.newBuilder()
                .setSource(edge.getSource())
                .setLabel(edge.getLabel())
                .setTarget(edge.getTarget())
                .setKey(edge.getKey())
                .setTimestampMs(response.getTimestampMs())
                .addAllProperties(response.getPropertiesList())
                .build())
        : Optional.empty();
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

  /** Scans as the result is consumed. */
  Stream<Vertex> streamVertices(ScanVerticesRequest.Builder request) {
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
        .flatMap(page -> page.orElseThrow().getVerticesList().stream());
  }

  /** Passes every stored element of one kind to {@code consumer}, one at a time. */
  void readSnapshot(Change.Operation operation, Consumer<SnapshotRow> consumer)
      throws InterruptedException {
    ChangeHandler handler =
        new ChangeHandler() {
          // The snapshot is current, so every change is later than the start of the import.
          @Override
          public void onChange(ChangeEvent event) {}

          @Override
          public synchronized void onSnapshotRow(int shard, SnapshotRow row) {
            consumer.accept(row);
          }
        };
    try (ChangeConsumer snapshot =
        ChangeConsumer.newBuilder(client)
            .setStart(StartPosition.snapshot())
            .setFollow(false)
            .setRetryTimeout(timeout)
            .setOperations(operation)
            .start(handler)) {
      snapshot.awaitCompletion();
    }
  }

  /** Reads fewer edges if {@code request} exceeds the response size or the work budget. */
  private CompletableFuture<EdgePage> readEdges(TraverseRequest request) {
    return client
        .traverseAsync(request)
        .thenApply(response -> new EdgePage(request, response))
        .exceptionallyCompose(
            failure -> {
              TraverseRequest reduced = reduceEdgeCount(request);
              return Throwables.getRootCause(failure) instanceof RaftGraphException error
                      && error.getCode() == ErrorCode.LIMIT_EXCEEDED
                      && !reduced.equals(request)
                  ? readEdges(reduced)
                  : CompletableFuture.failedFuture(failure);
            });
  }

  /**
   * Halves the page size, or limits a request without pages to one edge. No limit bounds the work
   * of a filter, so a request with one instead reads all edges in pages. The same holds for {@code
   * neighbors}; that read restarts and may repeat edges, because a page token is valid for only one
   * step.
   */
  private static TraverseRequest reduceEdgeCount(TraverseRequest request) {
    if (request.getSteps(0).hasEdgeFilter()) {
      return request.toBuilder()
          .setSteps(0, request.getSteps(0).toBuilder().clearLimit().clearEdgeFilter())
          .setPageSize(EDGE_PAGE_SIZE)
          .build();
    }
    if (request.getSteps(0).hasNeighbors()) {
      return request.toBuilder()
          .setSteps(0, request.getSteps(0).toBuilder().clearNeighbors())
          .clearPageToken()
          .build();
    }
    return request.getPageSize() > 0
        ? request.toBuilder().setPageSize(Math.max(1, request.getPageSize() / 2)).build()
        : request.toBuilder().setSteps(0, request.getSteps(0).toBuilder().setLimit(1)).build();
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
