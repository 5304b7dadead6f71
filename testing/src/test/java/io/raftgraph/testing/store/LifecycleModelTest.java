package io.raftgraph.testing.store;

import static io.raftgraph.testing.simulation.BlockingCluster.NODE_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.Counter;
import io.raftgraph.client.Elements;
import io.raftgraph.client.Mutations;
import io.raftgraph.engine.runtime.Topology;
import io.raftgraph.engine.shard.Replica;
import io.raftgraph.protocol.v1.Direction;
import io.raftgraph.protocol.v1.Edge;
import io.raftgraph.protocol.v1.EdgeTtl;
import io.raftgraph.protocol.v1.Mutation;
import io.raftgraph.protocol.v1.TraverseRequest;
import io.raftgraph.protocol.v1.TraverseResponse;
import io.raftgraph.protocol.v1.VerifyReplicasRequest;
import io.raftgraph.protocol.v1.VerifyReplicasResponse;
import io.raftgraph.protocol.v1.VertexId;
import io.raftgraph.protocol.v1.WriteRequest;
import io.raftgraph.protocol.v1.WriteResponse;
import io.raftgraph.testing.simulation.BlockingCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Changes the long lists of a hub in a simulated cluster, with equal timestamps and ever new labels
 * and property names, between deletes, expiry, checkpoints, verifications and repairs. Each list is
 * read in pages and compared with a model. {@code -Dlifecycle.seeds=N} runs more seeds.
 */
final class LifecycleModelTest {
  private static final int STEP_COUNT = 40;
  private static final int HUB_SHARD = 0;
  private static final VertexId HUB = BlockingCluster.findVertex("hub", HUB_SHARD);

  private record EdgeId(Direction direction, String label, VertexId neighbor, String key) {
    VertexId getSource() {
      return direction == Direction.OUT ? HUB : neighbor;
    }

    VertexId getTarget() {
      return direction == Direction.OUT ? neighbor : HUB;
    }
  }

  private record ModelEdge(EdgeId id, long timestampMs, Map<String, Object> properties) {
    ModelEdge mergeUpdate(ModelEdge update) {
      Map<String, Object> merged = new HashMap<>(properties);
      merged.putAll(update.properties);
      return new ModelEdge(id, update.timestampMs, merged);
    }
  }

  private static final Comparator<ModelEdge> LIST_ORDER =
      Comparator.comparingLong(ModelEdge::timestampMs)
          .reversed()
          .thenComparing(edge -> edge.id.neighbor.getLabel())
          .thenComparing(edge -> edge.id.neighbor.getKey())
          .thenComparing(edge -> edge.id.key);

  private final Map<EdgeId, ModelEdge> model = new LinkedHashMap<>();
  private final List<String> edgeLabels = new ArrayList<>();
  private final List<String> vertexLabels = new ArrayList<>();
  private final List<String> propertyNames = new ArrayList<>();
  @AutoClose private BlockingCluster cluster;
  private Random random;

  static IntStream getSeeds() {
    return IntStream.range(0, Integer.getInteger("lifecycle.seeds", 6));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("getSeeds")
  void pagesEqualTheModel(int seed) {
    random = new Random(seed);
    cluster =
        new BlockingCluster(seed, Map.of("raft.tail.size", "1KiB", "raft.replay.entries", "2"));
    for (int step = 0; step < STEP_COUNT; step++) {
      putEdges();
      switch (random.nextInt(12)) {
        case 0 -> deleteHub();
        case 1 -> expireEdges();
        case 2, 3 -> deleteEdges();
        case 4, 5 -> getLeader().requestCheckpoint();
        case 6, 7 -> verifyReplicas();
        case 8 -> repairAndPromoteFollower();
        default -> {}
      }
      checkPages(pickDirection(), pickName(edgeLabels, 0));
    }
    for (String label : edgeLabels) {
      checkPages(Direction.OUT, label);
      checkPages(Direction.IN, label);
    }
    verifyReplicas();
  }

  private void putEdges() {
    Direction direction = pickDirection();
    String label = pickName(edgeLabels, 5);
    String neighborLabel = pickName(vertexLabels, 50);
    String propertyName = pickName(propertyNames, 50);
    int timestampCount = random.nextBoolean() ? 1 : 4;
    List<Mutation> mutations = new ArrayList<>();
    for (int count = 1 + random.nextInt(400); count > 0; count--) {
      VertexId neighbor = Elements.createVertexId(neighborLabel, "n" + random.nextInt(100));
      EdgeId id = new EdgeId(direction, label, neighbor, "k" + random.nextInt(4));
      ModelEdge edge =
          new ModelEdge(
              id, random.nextInt(timestampCount), Map.of(propertyName, random.nextLong()));
      model.merge(id, edge, ModelEdge::mergeUpdate);
      mutations.add(
          Mutations.putEdge(
              id.getSource(), label, id.getTarget(), id.key, edge.timestampMs, edge.properties));
    }
    writeMutations(mutations);
  }

  private void deleteEdges() {
    List<EdgeId> ids = List.copyOf(model.keySet());
    int first = random.nextInt(ids.size());
    List<Mutation> mutations = new ArrayList<>();
    for (EdgeId id : ids.subList(first, Math.min(ids.size(), first + 500))) {
      model.remove(id);
      mutations.add(Mutations.deleteEdge(id.getSource(), id.label, id.getTarget(), id.key));
    }
    writeMutations(mutations);
  }

  private void deleteHub() {
    writeMutations(List.of(Mutations.deleteVertex(HUB)));
    model.clear();
  }

  /** All timestamps are older than the TTL. */
  private void expireEdges() {
    String label = pickName(edgeLabels, 0);
    EdgeTtl.Builder ttl = EdgeTtl.newBuilder().setLabel(label).setConfirmDeletes(true);
    cluster.call(ttl.setTtlMs(1000).build(), EdgeTtl.parser());
    cluster.runFor(Duration.ofSeconds(10));
    cluster.call(ttl.setTtlMs(0).build(), EdgeTtl.parser());
    cluster.runFor(Duration.ofSeconds(2));
    model.keySet().removeIf(id -> id.label.equals(label));
  }

  /** A verification freezes the delta of each replica, which stays a layer until a checkpoint. */
  private void verifyReplicas() {
    VerifyReplicasResponse response =
        cluster.call(
            VerifyReplicasRequest.newBuilder().setShard(HUB_SHARD).build(),
            VerifyReplicasResponse.parser());
    String digest = response.getReplicas(0).getDigest();
    assertThat(digest).isNotEmpty();
    assertThat(response.getReplicasList())
        .hasSize(NODE_COUNT)
        .allMatch(replica -> replica.getDigest().equals(digest));
  }

  private void repairAndPromoteFollower() {
    int nodeId = getLeader().getLoop().getNodeId() % NODE_COUNT + 1;
    Counter repairs =
        cluster
            .getReplica(nodeId, HUB_SHARD)
            .getLoop()
            .getMeterRegistry()
            .counter("raftgraph.repairs");
    double previousRepairCount = repairs.count();
    cluster.isolateNode(nodeId);
    cluster.runFor(Duration.ofSeconds(5));
    for (int count = 0; count < 6; count++) {
      putEdges();
    }
    cluster.healNetwork();
    long index = getLeader().getAppliedIndex();
    cluster.runUntil(() -> cluster.getReplica(nodeId, HUB_SHARD).getAppliedIndex() >= index);
    cluster.runUntil(() -> repairs.count() > previousRepairCount);
    cluster.runUntil(() -> getLeader().getRaft().transferLeadership(nodeId));
    cluster.runUntil(() -> cluster.getReplica(nodeId, HUB_SHARD).isLeader());
    // A verification reports a replica that the receiving node has not yet reconnected to.
    cluster.runUntil(() -> IntStream.rangeClosed(1, NODE_COUNT).allMatch(this::isFullyConnected));
  }

  private boolean isFullyConnected(int nodeId) {
    Topology topology = cluster.getReplica(nodeId, HUB_SHARD).getLoop().getTopology();
    return IntStream.rangeClosed(1, NODE_COUNT).allMatch(topology::isConnected);
  }

  private void checkPages(Direction direction, String label) {
    TraverseRequest.Builder request =
        TraverseRequest.newBuilder()
            .addStart(HUB)
            .setResult(TraverseRequest.Result.EDGES)
            .setPageSize(20 + random.nextInt(300));
    request.addStepsBuilder().setDirection(direction).addLabels(label);
    List<ModelEdge> actual = new ArrayList<>();
    do {
      TraverseResponse page = cluster.traverse(request.build());
      for (Edge edge : page.getEdgesList()) {
        VertexId neighbor = direction == Direction.OUT ? edge.getTarget() : edge.getSource();
        actual.add(
            new ModelEdge(
                new EdgeId(direction, edge.getLabel(), neighbor, edge.getKey()),
                edge.getTimestampMs(),
                Elements.toMap(edge.getPropertiesList())));
      }
      request.setPageToken(page.getNextPageToken());
    } while (!request.getPageToken().isEmpty());
    assertThat(actual)
        .isEqualTo(
            model.values().stream()
                .filter(edge -> edge.id.direction == direction && edge.id.label.equals(label))
                .sorted(LIST_ORDER)
                .toList());
  }

  /** Calls the leader of the hub, which is never the isolated node. */
  private void writeMutations(List<Mutation> mutations) {
    cluster.call(
        getLeader().getLoop().getNodeId(),
        WriteRequest.newBuilder().addAllMutations(mutations).build(),
        WriteResponse.parser());
  }

  private Replica getLeader() {
    cluster.runUntil(() -> cluster.findLeader(HUB_SHARD).isPresent());
    return cluster.getReplica(cluster.findLeader(HUB_SHARD).orElseThrow(), HUB_SHARD);
  }

  private Direction pickDirection() {
    return random.nextBoolean() ? Direction.OUT : Direction.IN;
  }

  /** Returns one of {@code names}, or with {@code newPercent} probability adds a random one. */
  private String pickName(List<String> names, int newPercent) {
    if (names.isEmpty() || random.nextInt(100) < newPercent) {
      names.add("n" + random.nextInt(1_000_000));
      return names.getLast();
    }
    return names.get(random.nextInt(names.size()));
  }
}
