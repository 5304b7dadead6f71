package io.raftgraph.testing.history;

import com.google.protobuf.Message;
import io.raftgraph.client.Elements;
import io.raftgraph.client.Mutations;
import io.raftgraph.protocol.v1.Consistency;
import io.raftgraph.protocol.v1.Direction;
import io.raftgraph.protocol.v1.EdgeSchema;
import io.raftgraph.protocol.v1.GetRequest;
import io.raftgraph.protocol.v1.GetResponse;
import io.raftgraph.protocol.v1.IndexedEdgeSchema;
import io.raftgraph.protocol.v1.NameList;
import io.raftgraph.protocol.v1.Property;
import io.raftgraph.protocol.v1.PutEdge;
import io.raftgraph.protocol.v1.PutVertex;
import io.raftgraph.protocol.v1.Schema;
import io.raftgraph.protocol.v1.Step;
import io.raftgraph.protocol.v1.TraversalIndexSchema;
import io.raftgraph.protocol.v1.TraverseRequest;
import io.raftgraph.protocol.v1.VertexId;
import io.raftgraph.protocol.v1.VertexSchema;
import io.raftgraph.protocol.v1.WriteRequest;
import io.raftgraph.protocol.v1.WriteResponse;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Generates random writes and reads of a few contended elements, for an empty cluster. Thread-safe.
 *
 * <p>Each put stores its own identity and increments a counter, so that every value that a client
 * sees can be traced to one mutation, and a lost or repeated effect changes a later value.
 */
public final class Workload {
  public static final String WRITER_PROPERTY = "writer";
  static final String COUNT_PROPERTY = "count";

  static final String VERTEX_LABEL = "account";
  public static final String EDGE_LABEL = "transfer";

  /** Every timestamp is below this, and so exceeds any TTL, or is in the future. */
  static final int OLD_TIMESTAMP_LIMIT_MS = 8;

  /** Enough for compressed entries and for mirror batches that wait. */
  private static final int BULK_MUTATION_COUNT = 32;

  private final RandomGenerator random;
  private final int timeoutMs;
  private final List<VertexId> vertices = new ArrayList<>();
  private final Map<VertexId, Long> observedVersions = new HashMap<>();
  private String bookmark = "";
  private int writeCount;
  private boolean hasSourceWrites;
  private LongSupplier attemptClockMs = () -> 0;
  private boolean favorsIndex;
  private @Nullable EvolvingRequests evolvingRequests;
  private @Nullable LifecycleWrites lifecycleWrites;

  public Workload(RandomGenerator random, int vertexCount, int timeoutMs) {
    this.random = random;
    this.timeoutMs = timeoutMs;
    for (int i = 0; i < vertexCount; i++) {
      vertices.add(Elements.createVertexId(VERTEX_LABEL, "a" + i));
    }
  }

  /** Returns a schema whose traversal index holds the usual labels. */
  public static Schema createIndexSchema(boolean hasWholeEdges, List<String> directions) {
    Map<String, String> types =
        new TreeMap<>(
            Map.of(COUNT_PROPERTY, "integer", "padding", "string", WRITER_PROPERTY, "string"));
    return Schema.newBuilder()
        .putVertices(VERTEX_LABEL, VertexSchema.newBuilder().putAllProperties(types).build())
        .putEdges(EDGE_LABEL, EdgeSchema.newBuilder().putAllProperties(types).build())
        .setTraversalIndex(
            TraversalIndexSchema.newBuilder()
                .putVertices(
                    VERTEX_LABEL,
                    NameList.newBuilder()
                        .addNames(COUNT_PROPERTY)
                        .addNames(WRITER_PROPERTY)
                        .build())
                .putEdges(
                    EDGE_LABEL,
                    IndexedEdgeSchema.newBuilder()
                        .addAllDirections(directions)
                        .addProperties(COUNT_PROPERTY)
                        .setWholeEdges(hasWholeEdges)
                        .build()))
        .build();
  }

  static String formatWriter(String requestId, int mutationIndex) {
    return requestId + "/" + mutationIndex;
  }

  /**
   * Makes half of the requests {@link EvolvingRequests}.
   *
   * @param futureTimeMs a time after the end of the run; no TTL may delete an edge with this
   *     timestamp
   */
  public synchronized void addEvolvingRequests(int shardCount, long futureTimeMs) {
    evolvingRequests = new EvolvingRequests(random, this, shardCount, futureTimeMs);
  }

  /** Makes many reads name their labels and properties, as a traversal index requires. */
  public synchronized void favorIndexedReads() {
    favorsIndex = true;
  }

  /** Gives half of the writes {@code wait_for: SOURCE}. */
  public synchronized void addSourceWrites() {
    hasSourceWrites = true;
  }

  /** Makes a quarter of the writes {@link LifecycleWrites}. */
  public synchronized void addLifecycleWrites() {
    lifecycleWrites = new LifecycleWrites(random, this);
  }

  /**
   * Returns a {@link WriteRequest}, a {@link GetRequest}, a {@link TraverseRequest}, or one of
   * {@link #addEvolvingRequests}.
   */
  public synchronized Message createRequest() {
    if (evolvingRequests != null && random.nextBoolean()) {
      return evolvingRequests.createRequest();
    }
    int choice = random.nextInt(10);
    if (choice < 5) {
      return lifecycleWrites != null && random.nextInt(4) == 0
          ? lifecycleWrites.createWrite()
          : createWrite();
    }
    return createRead(choice, createReadOptions());
  }

  /** Returns a {@code LEADER} read of a vertex or of its edges. */
  public synchronized Message createLeaderRead() {
    return createRead(random.nextInt(5, 9), GetRequest.newBuilder().setTimeoutMs(timeoutMs));
  }

  private Message createRead(int choice, GetRequest.Builder get) {
    if (choice < 7) {
      TraverseRequest traversal =
          createTraversal(get, pickVertex(), random.nextBoolean() ? Direction.OUT : Direction.IN);
      if (choice == 6) {
        return toNeighborRead(traversal);
      }
      return traversal.toBuilder()
          .setSteps(0, completeLabels(traversal.getSteps(0).toBuilder()))
          .build();
    }
    if (choice < 9) {
      if (favorsIndex && random.nextBoolean()) {
        get.addProperties(COUNT_PROPERTY).addProperties(WRITER_PROPERTY);
      }
      return get.setVertex(pickVertex()).build();
    }
    get.getEdgeBuilder().setSource(pickVertex()).setLabel(EDGE_LABEL).setTarget(pickVertex());
    return get.build();
  }

  /** Learns versions and bookmarks for later requests from a completed operation. */
  public synchronized void observeOperation(Operation operation) {
    if (evolvingRequests != null) {
      evolvingRequests.observeOperation(operation);
    }
    if (operation.result() instanceof WriteResponse response) {
      bookmark = response.getBookmark();
    } else if (operation.result() instanceof GetResponse response
        && operation.request() instanceof GetRequest request) {
      observedVersions.put(request.getVertex(), response.getVersion());
    }
  }

  /** Returns a put of each vertex. */
  public synchronized List<Message> createWritesOfAllVertices() {
    return vertices.stream().map(this::createPutVertex).toList();
  }

  public synchronized Message createPutVertex(VertexId vertex) {
    WriteRequest.Builder write = beginWrite();
    addPutVertex(write, vertex);
    return write.build();
  }

  /** Returns reads that together cover every vertex and both halves of every edge. */
  public List<Message> createReadsOfAllElements(Consistency consistency) {
    List<Message> requests = new ArrayList<>();
    GetRequest.Builder get =
        GetRequest.newBuilder().setTimeoutMs(timeoutMs).setConsistency(consistency);
    for (VertexId vertex : vertices) {
      requests.add(get.setVertex(vertex).build());
      requests.add(createTraversal(get, vertex, Direction.OUT));
      requests.add(createTraversal(get, vertex, Direction.IN));
    }
    return requests;
  }

  /** Returns a request that has only a consistency, a bookmark, a maximum lag and a timeout. */
  GetRequest.Builder createReadOptions() {
    GetRequest.Builder get = GetRequest.newBuilder().setTimeoutMs(timeoutMs);
    if (random.nextBoolean()) {
      get.setConsistency(Consistency.FOLLOWER).setBookmark(random.nextInt(3) == 0 ? bookmark : "");
      if (random.nextInt(3) == 0) {
        get.setMaxLagMs(random.nextInt(1, 500));
      }
    }
    return get;
  }

  private WriteRequest createWrite() {
    WriteRequest.Builder write = beginWrite();
    int choice = random.nextInt(40);
    if (choice == 0) {
      write.addMutations(Mutations.deleteVertex(pickVertex()));
    } else if (choice < 6) {
      VertexId vertex = pickVertex();
      addPutVertex(write, vertex).setExpectedVersion(observedVersions.getOrDefault(vertex, 0L));
    } else {
      // Distinct deciding vertices keep the mutations of a request on distinct elements.
      int first = random.nextInt(vertices.size());
      int mutationCount =
          choice < 30 ? 1 : Math.min(choice < 39 ? 3 : BULK_MUTATION_COUNT, vertices.size());
      for (int i = 0; i < mutationCount; i++) {
        addMutation(write, vertices.get((first + i) % vertices.size()));
      }
    }
    return write.build();
  }

  /** Gives each later write the {@code first_attempt_time_ms} that {@code clockMs} returns. */
  public synchronized void setAttemptClock(LongSupplier clockMs) {
    attemptClockMs = clockMs;
  }

  WriteRequest.Builder beginWrite() {
    WriteRequest.Builder write =
        WriteRequest.newBuilder().setRequestId("w" + ++writeCount).setTimeoutMs(timeoutMs);
    write.setFirstAttemptTimeMs(attemptClockMs.getAsLong());
    return hasSourceWrites && random.nextBoolean()
        ? write.setWaitFor(WriteRequest.WaitFor.SOURCE)
        : write;
  }

  private void addMutation(WriteRequest.Builder write, VertexId vertex) {
    int choice = random.nextInt(10);
    if (choice < 3) {
      addPutVertex(write, vertex);
    } else if (choice < 5) {
      write.addMutations(Mutations.deleteEdge(vertex, EDGE_LABEL, pickVertex(), ""));
    } else {
      addPutEdge(
          write,
          PutEdge.newBuilder()
              .setSource(vertex)
              .setLabel(EDGE_LABEL)
              .setTarget(pickVertex())
              .setTimestampMs(random.nextInt(OLD_TIMESTAMP_LIMIT_MS)));
    }
  }

  void addPutEdge(WriteRequest.Builder write, PutEdge.Builder put) {
    put.addAllProperties(createProperties(write))
        .addIncrements(Elements.createProperty(COUNT_PROPERTY, 1L));
    write.addMutationsBuilder().setPutEdge(put);
  }

  PutVertex.Builder addPutVertex(WriteRequest.Builder write, VertexId vertex) {
    List<Property> properties = createProperties(write);
    return write
        .addMutationsBuilder()
        .getPutVertexBuilder()
        .setVertex(vertex)
        .addAllProperties(properties)
        .addIncrements(Elements.createProperty(COUNT_PROPERTY, 1L));
  }

  private List<Property> createProperties(WriteRequest.Builder write) {
    String writer = formatWriter(write.getRequestId(), write.getMutationsCount());
    int paddingLength = random.nextInt(random.nextInt(20) == 0 ? 600 : 8);
    List<Property> properties =
        new ArrayList<>(
            evolvingRequests == null ? List.of() : evolvingRequests.createExtraProperties());
    properties.add(Elements.createProperty("padding", "x".repeat(paddingLength)));
    properties.add(Elements.createProperty(WRITER_PROPERTY, writer));
    return properties;
  }

  private static TraverseRequest createTraversal(
      GetRequest.Builder options, VertexId start, Direction direction) {
    return beginTraversal(options)
        .addStart(start)
        .setResult(TraverseRequest.Result.EDGES)
        .addSteps(Step.newBuilder().setDirection(direction))
        .build();
  }

  static TraverseRequest.Builder beginTraversal(GetRequest.Builder options) {
    TraverseRequest.Builder traversal =
        TraverseRequest.newBuilder()
            .setConsistency(options.getConsistency())
            .setBookmark(options.getBookmark())
            .setTimeoutMs(options.getTimeoutMs());

    if (options.hasMaxLagMs()) {
      traversal.setMaxLagMs(options.getMaxLagMs());
    }
    return traversal;
  }

  /**
   * Returns the form that a leader answers from its cache of list heads. The limit drops no edge.
   */
  private TraverseRequest toNeighborRead(TraverseRequest edgeRead) {
    TraverseRequest.Builder traversal =
        edgeRead.toBuilder().setResult(TraverseRequest.Result.VERTICES);
    traversal.getStepsBuilder(0).addLabels(EDGE_LABEL).setLimit(vertices.size());
    return traversal.build();
  }

  /** Returns {@code step}, after {@link #favorIndexedReads} usually with a label if it had none. */
  Step.Builder completeLabels(Step.Builder step) {
    return favorsIndex && step.getLabelsCount() == 0 && random.nextInt(8) > 0
        ? step.addLabels(EDGE_LABEL)
        : step;
  }

  VertexId pickVertex() {
    return vertices.get(random.nextInt(vertices.size()));
  }

  /** Avoids the request ids of {@code earlier}, whose outcomes a restored cluster has. */
  public void continueRequestIds(Workload earlier) {
    writeCount = earlier.writeCount;
  }
}
