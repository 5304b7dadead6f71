package io.raftgraph.testing.history;

import com.google.protobuf.Message;
import io.raftgraph.client.Elements;
import io.raftgraph.protocol.v1.EdgeTtl;
import io.raftgraph.protocol.v1.Filter;
import io.raftgraph.protocol.v1.FindPathsRequest;
import io.raftgraph.protocol.v1.GetRequest;
import io.raftgraph.protocol.v1.Property;
import io.raftgraph.protocol.v1.PutEdge;
import io.raftgraph.protocol.v1.Step;
import io.raftgraph.protocol.v1.TraverseRequest;
import io.raftgraph.protocol.v1.TraverseResponse;
import io.raftgraph.protocol.v1.VerifyEdgesRequest;
import io.raftgraph.protocol.v1.VerifyReplicasRequest;
import io.raftgraph.protocol.v1.VertexId;
import io.raftgraph.protocol.v1.WriteRequest;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * Extends a {@link Workload} by labels and property names that appear during the run, long edge
 * lists with equal timestamps, TTLs, verification, paging, and traversals of several filtered hops.
 */
final class EvolvingRequests {
  private static final int MAX_FAN_EDGES = 100;
  private static final int LEAF_KEY_COUNT = 150;

  private final RandomGenerator random;
  private final Workload workload;
  private final int shardCount;
  private final long futureTimeMs;
  private final ArrayDeque<TraverseRequest> nextPageRequests = new ArrayDeque<>();
  private final List<String> vertexLabels = new ArrayList<>(List.of(Workload.VERTEX_LABEL));
  private final List<String> edgeLabels = new ArrayList<>(List.of(Workload.EDGE_LABEL));
  private final List<String> propertyNames = new ArrayList<>(List.of(Workload.COUNT_PROPERTY));

  EvolvingRequests(RandomGenerator random, Workload workload, int shardCount, long futureTimeMs) {
    this.random = random;
    this.workload = workload;
    this.shardCount = shardCount;
    this.futureTimeMs = futureTimeMs;
  }

  Message createRequest() {
    if (!nextPageRequests.isEmpty() && random.nextInt(4) == 0) {
      return nextPageRequests.remove();
    }
    int choice = random.nextInt(100);
    if (choice < 3) {
      return createMaintenanceRequest();
    } else if (choice < 12) {
      return createFanWrite();
    } else if (choice < 25) {
      return createPageRequest();
    }
    return choice < 40 ? createPathSearch() : createTraversal();
  }

  void observeOperation(Operation operation) {
    if (operation.result() instanceof TraverseResponse response && response.hasNextPageToken()) {
      nextPageRequests.add(
          ((TraverseRequest) operation.request())
              .toBuilder().setPageToken(response.getNextPageToken()).build());
    }
  }

  /** Returns at most one integer property, whose name may be new. */
  List<Property> createExtraProperties() {
    String name = pickOrAddName(propertyNames, 200);
    return name.equals(Workload.COUNT_PROPERTY)
        ? List.of()
        : List.of(Elements.createProperty(name, random.nextLong(4)));
  }

  private Message createMaintenanceRequest() {
    return switch (random.nextInt(4)) {
      case 0 ->
          EdgeTtl.newBuilder()
              .setLabel(pickName(edgeLabels))
              .setTtlMs(random.nextBoolean() ? 0 : random.nextLong(1_000, 300_000))
              .setConfirmDeletes(random.nextInt(3) > 0)
              .build();
      case 1 -> VerifyEdgesRequest.newBuilder().setShard(random.nextInt(shardCount)).build();
      default -> VerifyReplicasRequest.newBuilder().setShard(random.nextInt(shardCount)).build();
    };
  }

  /** Returns puts of edges with one timestamp between one vertex and many others. */
  private WriteRequest createFanWrite() {
    WriteRequest.Builder write = workload.beginWrite();
    VertexId hub = workload.pickVertex();
    String leafLabel = pickOrAddName(vertexLabels, 2);
    PutEdge.Builder put =
        PutEdge.newBuilder()
            .setLabel(pickOrAddName(edgeLabels, 8))
            .setKey(random.nextInt(4) == 0 ? "parallel" : "")
            .setTimestampMs(random.nextBoolean() ? futureTimeMs : random.nextInt(2));
    boolean isOutgoing = random.nextInt(4) > 0;
    int firstKey = random.nextInt(LEAF_KEY_COUNT);
    for (int count = 1 + random.nextInt(random.nextBoolean() ? 4 : MAX_FAN_EDGES);
        count > 0;
        count--) {
      VertexId leaf = Elements.createVertexId(leafLabel, "a" + (firstKey + count) % LEAF_KEY_COUNT);
      workload.addPutEdge(
          write, put.clone().setSource(isOutgoing ? hub : leaf).setTarget(isOutgoing ? leaf : hub));
    }
    return write.build();
  }

  private TraverseRequest createPageRequest() {
    return Workload.beginTraversal(workload.createReadOptions())
        .addStart(workload.pickVertex())
        .addSteps(createStep().clearLimit())
        .setResult(TraverseRequest.Result.EDGES)
        .setPageSize(random.nextInt(1, 40))
        .build();
  }

  private Message createPathSearch() {
    GetRequest.Builder options = workload.createReadOptions();
    FindPathsRequest.Builder search =
        FindPathsRequest.newBuilder()
            .setStart(workload.pickVertex())
            .setTarget(workload.pickVertex())
            .setStep(createStep())
            .setMaxHops(random.nextInt(1, 4))
            .setConsistency(options.getConsistency())
            .setBookmark(options.getBookmark())
            .setTimeoutMs(options.getTimeoutMs());
    return search.getStart().equals(search.getTarget()) ? createTraversal() : search.build();
  }

  private TraverseRequest createTraversal() {
    TraverseRequest.Builder traversal =
        Workload.beginTraversal(workload.createReadOptions())
            .setResultValue(random.nextInt(TraverseRequest.Result.COMMON_VERTICES_VALUE + 1))
            .setExcludeStart(random.nextInt(4) == 0);
    for (int count = random.nextInt(1, 3); count > 0; count--) {
      traversal.addStart(workload.pickVertex());
    }
    for (int count = random.nextInt(1, 4); count > 0; count--) {
      traversal.addSteps(createStep());
    }
    switch (traversal.getResult()) {
      case EDGES -> {}
      case PATHS ->
          traversal.getStepsBuilderList().forEach(step -> step.setLimit(random.nextInt(1, 4)));
      case AGGREGATES -> traversal.getAggregatesBuilder().setCountVertices(random.nextBoolean());
      default -> traversal.setIncludeVertexProperties(random.nextBoolean());
    }
    return traversal.build();
  }

  private Step.Builder createStep() {
    Step.Builder step = Step.newBuilder().setDirectionValue(random.nextInt(3));
    runOneIn(2, () -> step.addLabels(Workload.EDGE_LABEL));
    runOneIn(3, () -> step.addLabels(pickName(edgeLabels)));
    runOneIn(2, () -> step.setLimit(random.nextInt(1, 12)));
    runOneIn(6, () -> step.setFromMs(random.nextInt(4)));
    runOneIn(4, () -> step.setToMs(random.nextInt(4, Workload.OLD_TIMESTAMP_LIMIT_MS + 1)));
    runOneIn(6, () -> step.addVertexLabels(pickName(vertexLabels)));
    runOneIn(4, () -> step.setEdgeFilter(createFilter()));
    runOneIn(4, () -> step.setVertexFilter(createFilter()));
    return workload.completeLabels(step);
  }

  private Filter createFilter() {
    return WorkloadFilters.createFilter(random, () -> pickName(propertyNames), 4);
  }

  /** Adds a name in one of {@code period} calls. Names are not added in their sort order. */
  private String pickOrAddName(List<String> names, int period) {
    if (random.nextInt(period) > 0) {
      return pickName(names);
    }
    names.add(Character.toString('a' + random.nextInt(26)) + names.size());
    return names.getLast();
  }

  /** Returns the first name in half of the calls. */
  private String pickName(List<String> names) {
    return names.get(random.nextBoolean() ? 0 : random.nextInt(names.size()));
  }

  private void runOneIn(int period, Runnable action) {
    if (random.nextInt(period) == 0) {
      action.run();
    }
  }
}
