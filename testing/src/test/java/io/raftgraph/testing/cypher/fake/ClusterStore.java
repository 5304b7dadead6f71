package io.raftgraph.testing.cypher.fake;

import io.raftgraph.client.Elements;
import io.raftgraph.client.Mutations;
import io.raftgraph.cypher.graph.Graph;
import io.raftgraph.cypher.graph.IndexedProperty;
import io.raftgraph.cypher.graph.Vertex;
import io.raftgraph.cypher.session.TransactionOptions;
import io.raftgraph.cypher.value.Edge;
import io.raftgraph.cypher.value.EdgeId;
import io.raftgraph.cypher.value.VertexId;
import io.raftgraph.protocol.v1.ScanVerticesRequest;
import io.raftgraph.protocol.v1.ScanVerticesResponse;
import io.raftgraph.protocol.v1.Step;
import io.raftgraph.protocol.v1.TraverseRequest;
import io.raftgraph.server.cypher.store.IndexCatalog;
import io.raftgraph.server.cypher.store.NativeGraph;
import io.raftgraph.testing.simulation.BlockingCluster;
import io.raftgraph.testing.simulation.SimulatedApi;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;

/** The engines of a simulated cluster. It inspects them with native requests of its own. */
public final class ClusterStore implements TestStore, AutoCloseable {
  public final SimulatedApi api;
  public final BlockingCluster cluster;
  private final SplittableRandom random;

  public ClusterStore(SimulatedApi api) {
    this(api, 2);
  }

  /** {@code seed} determines the request ids, so it must differ between stores of one cluster. */
  public ClusterStore(SimulatedApi api, long seed) {
    this.random = new SplittableRandom(seed);
    this.api = api;
    this.cluster = api.cluster;
  }

  public ClusterStore(int shardCount) {
    this(SimulatedApi.start(1, shardCount));
  }

  @Override
  public Graph openGraph() {
    return openGraph(TransactionOptions.DEFAULT);
  }

  public NativeGraph openGraph(TransactionOptions options) {
    return new NativeGraph(api, options, random.split());
  }

  @Override
  public List<Vertex> getAllVertices() {
    List<Vertex> vertices = new ArrayList<>();
    ScanVerticesRequest.Builder request = ScanVerticesRequest.newBuilder().setAllLabels(true);
    do {
      ScanVerticesResponse page = cluster.call(1, request.build(), ScanVerticesResponse.parser());
      for (var vertex : page.getVerticesList()) {
        vertices.add(
            new Vertex(
                new VertexId(vertex.getLabel(), vertex.getKey()),
                Elements.toMap(vertex.getProperties().getPropertiesList()),
                vertex.getVersion()));
      }
      request.setPageToken(page.getNextPageToken());
    } while (!request.getPageToken().isEmpty());
    return vertices;
  }

  @Override
  public List<Edge> getAllEdges() {
    TraverseRequest.Builder request =
        TraverseRequest.newBuilder()
            .addSteps(Step.getDefaultInstance())
            .setResult(TraverseRequest.Result.EDGES);
    getAllVertices().forEach(vertex -> request.addStart(toMessage(vertex.id())));
    return request.getStartCount() == 0
        ? List.of()
        : cluster.traverse(request.build()).getEdgesList().stream()
            .map(
                edge ->
                    new Edge(
                        new EdgeId(
                            new VertexId(edge.getSource().getLabel(), edge.getSource().getKey()),
                            edge.getLabel(),
                            new VertexId(edge.getTarget().getLabel(), edge.getTarget().getKey()),
                            edge.getKey()),
                        edge.getTimestampMs(),
                        Elements.toMap(edge.getPropertiesList()),
                        edge.getVersion()))
            .toList();
  }

  @Override
  public Set<IndexedProperty> getIndexedProperties() {
    return IndexCatalog.findIndexedProperties(api.getCachedSchema().getMessage());
  }

  public void deleteAll() {
    List<Vertex> vertices = getAllVertices();
    if (!vertices.isEmpty()) {
      var _ =
          cluster.write(
              vertices.stream()
                  .map(vertex -> Mutations.deleteVertex(toMessage(vertex.id())))
                  .toList());
    }
    api.getSentRequests().clear();
  }

  private static io.raftgraph.protocol.v1.VertexId toMessage(VertexId id) {
    return Elements.createVertexId(id.label(), id.key());
  }

  @Override
  public void close() {
    cluster.close();
  }
}
