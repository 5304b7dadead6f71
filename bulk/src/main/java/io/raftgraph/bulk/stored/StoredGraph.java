package io.raftgraph.bulk.stored;

import com.google.common.base.Utf8;
import io.raftgraph.bulk.BulkException;
import io.raftgraph.client.RaftGraphClient;
import io.raftgraph.client.stream.ChangeConsumer;
import io.raftgraph.client.stream.ChangeEvent;
import io.raftgraph.client.stream.ChangeHandler;
import io.raftgraph.client.stream.StartPosition;
import io.raftgraph.protocol.Limits;
import io.raftgraph.protocol.v1.Change;
import io.raftgraph.protocol.v1.Edge;
import io.raftgraph.protocol.v1.Filter;
import io.raftgraph.protocol.v1.GetImportSecretRequest;
import io.raftgraph.protocol.v1.GetRequest;
import io.raftgraph.protocol.v1.GetResponse;
import io.raftgraph.protocol.v1.MaintenanceServiceGrpc;
import io.raftgraph.protocol.v1.Property;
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
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The reads with which an import compares its files with the cluster's data. */
public final class StoredGraph {
  /** Keeps a filter with the longest names within the server's limit of 64 KiB. */
  public static final int MAX_NAMES_PER_READ = 48;

  private static final int MAX_CONCURRENT_READS = 64;
  private static final int SCAN_PAGE_SIZE = 256;
  private static final int SECRET_FEATURE_LEVEL = 2;

  private final RaftGraphClient client;
  private final Duration timeout;
  private final EdgeSearch edgeSearch;

  public StoredGraph(RaftGraphClient client, Duration timeout) {
    this.timeout = timeout;
    this.client = client;
    edgeSearch = new EdgeSearch(client, timeout);
  }

  public static boolean isValidLabel(String label) {
    return !label.isEmpty() && Utf8.encodedLength(label) <= Limits.MAX_LABEL_BYTES;
  }

  /** Returns values of {@code names} from the first vertices with {@code label} that have any. */
  public List<Property> findVertexProperties(String label, List<String> names) {
    return scanPages(
            ScanVerticesRequest.newBuilder()
                .setLabel(label)
                .setFilter(createExistenceFilter(names))
                .addAllProperties(names))
        .filter(vertices -> !vertices.isEmpty())
        .findFirst()
        .orElse(List.of())
        .stream()
        .flatMap(vertex -> vertex.getProperties().getPropertiesList().stream())
        .toList();
  }

  /** Returns no bytes below feature level 2, at which a node may not know the request. */
  public byte[] readImportSecret() {
    if (client.getTopology().routing().getClusterMap().getFeatureLevel() < SECRET_FEATURE_LEVEL) {
      return new byte[0];
    }
    return client
        .call(
            MaintenanceServiceGrpc.getGetImportSecretMethod().toBuilder().setSafe(true).build(),
            GetImportSecretRequest.getDefaultInstance())
        .getSecret()
        .toByteArray();
  }

  /** Passes the out edges that each of {@code lists} names to {@code consumer}, on this thread. */
  public void readOutEdges(Stream<PutEdge> lists, Consumer<Edge> consumer) {
    runConcurrently(
            lists.map(
                list ->
                    TraverseRequest.newBuilder()
                        .addStart(list.getSource())
                        .addSteps(Step.newBuilder().addLabels(list.getLabel()))
                        .setResult(TraverseRequest.Result.EDGES)
                        .setPageSize(SCAN_PAGE_SIZE)
                        .build()),
            request -> client.traverseAsync(request).thenApply(page -> Map.entry(request, page)))
        .forEach(
            first -> {
              TraverseResponse page = first.getValue();
              page.getEdgesList().forEach(consumer);
              while (page.hasNextPageToken()) {
                page =
                    client.traverse(
                        first.getKey().toBuilder().setPageToken(page.getNextPageToken()).build());
                page.getEdgesList().forEach(consumer);
              }
              if (page.getListChanged()) {
                throw new BulkException(
                    "timestamps of stored edges changed while the import compared them with its rows; nothing was written, so repeat the command");
              }
            });
  }

  public EdgeSearch getEdgeSearch() {
    return edgeSearch;
  }

  /** Matches the elements that have any of {@code names}. */
  private static Filter createExistenceFilter(List<String> names) {
    Filter.Builder filter = Filter.newBuilder();
    names.forEach(
        name -> filter.getOrBuilder().addFiltersBuilder().setProperty(name).setExists(true));
    return filter.build();
  }

  /** Returns whether each of {@code edges} is stored, reading as the result is consumed. */
  public Stream<Boolean> streamExistence(Stream<PutEdge> edges) {
    return runConcurrently(edges, this::getEdge).map(GetResponse::getFound);
  }

  /** Returns the {@code items} whose vertex exists, or with a false {@code isStored} does not. */
  <T> List<T> selectVertices(List<T> items, Function<T, VertexId> toVertex, boolean isStored) {
    List<GetResponse> responses =
        runConcurrently(
                items.stream().map(toVertex),
                vertex -> client.getAsync(GetRequest.newBuilder().setVertex(vertex).build()))
            .toList();
    return IntStream.range(0, items.size())
        .filter(index -> responses.get(index).getFound() == isStored)
        .mapToObj(items::get)
        .toList();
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
  private Stream<List<Vertex>> scanPages(ScanVerticesRequest.Builder request) {
    request.setPageSize(SCAN_PAGE_SIZE);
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
        .map(page -> page.orElseThrow().getVerticesList());
  }

  /** Passes every stored vertex to {@code consumer}, one at a time. */
  public void readVertexIds(Consumer<VertexId> consumer) throws InterruptedException {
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
