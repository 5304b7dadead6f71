package io.raftgraph.testing.write;

import static io.raftgraph.testing.write.GraphFixture.createAccount;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.raftgraph.client.Mutations;
import io.raftgraph.protocol.v1.Change;
import io.raftgraph.protocol.v1.Change.Cause;
import io.raftgraph.protocol.v1.DeleteEdges;
import io.raftgraph.protocol.v1.EdgeTtl;
import io.raftgraph.protocol.v1.ListEdgeTtlsRequest;
import io.raftgraph.protocol.v1.ListEdgeTtlsResponse;
import io.raftgraph.protocol.v1.Mutation;
import io.raftgraph.protocol.v1.MutationResult.Outcome;
import io.raftgraph.protocol.v1.TraverseRequest;
import io.raftgraph.protocol.v1.VertexId;
import io.raftgraph.protocol.v1.WriteRequest;
import io.raftgraph.protocol.v1.WriteResponse;
import io.raftgraph.testing.process.TestCluster;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Expiry, deletion and erasure have the same effect through each interface. */
class LifecycleInterfacesIT extends SharedClusterBase {

  @ParameterizedTest
  @EnumSource
  void ttlIsSetListedAppliedAndRemoved(ClientInterface api) {
    VertexId hub = createAccount("expiring-" + api);
    EdgeTtl ttl = EdgeTtl.newBuilder().setLabel("session-" + api).setTtlMs(3_600_000).build();
    graph.putStar(hub, ttl.getLabel(), 10);
    cluster
        .getClient()
        .write(Mutations.putEdge(hub, ttl.getLabel(), createAccount("recent"), "", Map.of()));

    assertThatThrownBy(() -> api.sendRequest(cluster, ttl))
        .hasMessageContaining("would delete 10 stored edges");
    assertThat(listTtls(api)).isEmpty();
    assertThat(api.sendRequest(cluster, ttl.toBuilder().setConfirmDeletes(true).build()))
        .isEqualTo(ttl);

    assertThat(listTtls(api)).containsExactly(ttl);
    await().atMost(TestCluster.TIMEOUT).until(() -> readDeletes(hub).size() >= 20);
    assertThat(readDeletes(hub))
        .hasSize(20)
        .allMatch(change -> change.getCause() == Cause.EXPIRY && change.hasBefore());
    assertThat(graph.countEdges(hub)).isEqualTo(1);
    api.sendRequest(cluster, ttl.toBuilder().clearTtlMs().build());
    assertThat(listTtls(api)).isEmpty();
  }

  @ParameterizedTest
  @EnumSource
  void timesInMicrosecondsAreRefused(ClientInterface api) {
    VertexId hub = createAccount("microseconds-" + api);
    long timeUs = 1_700_000_000_000_000L;
    Mutation put = Mutations.putEdge(hub, "paid", hub, "", timeUs, Map.of());
    Mutation.Builder delete =
        Mutations.deleteEdges(hub, DeleteEdges.Direction.OUT, List.of()).toBuilder();
    delete.getDeleteEdgesBuilder().setToMs(timeUs);

    assertThatThrownBy(() -> sendMutation(api, put))
        .hasMessageContainingAll("timestamp_ms", "milliseconds");
    assertThatThrownBy(() -> sendMutation(api, delete.build()))
        .hasMessageContainingAll("to_ms", "milliseconds");
    assertThat(graph.countEdges(hub)).isZero();

    api.sendRequest(
        cluster, WriteRequest.newBuilder().addMutations(put).setAllowLargeTimestamps(true).build());
    assertThat(graph.countEdges(hub)).isPositive();
  }

  @ParameterizedTest
  @EnumSource
  void timesInSecondsAreRefusedUnlessTheyAreAllowed(ClientInterface api) {
    VertexId hub = createAccount("seconds-" + api);
    long timeS = 1_799_537_251;
    Mutation put = Mutations.putEdge(hub, "paid", hub, "", timeS, Map.of());
    Mutation.Builder delete =
        Mutations.deleteEdges(hub, DeleteEdges.Direction.OUT, List.of()).toBuilder();
    delete.getDeleteEdgesBuilder().setFromMs(timeS);
    WriteRequest allowed = WriteRequest.newBuilder().setAllowSmallTimestamps(true).build();

    assertThatThrownBy(() -> sendMutation(api, put))
        .hasMessageContainingAll("timestamp_ms", "not seconds", "allow_small_timestamps");
    assertThat(graph.countEdges(hub)).isZero();
    api.sendRequest(cluster, allowed.toBuilder().addMutations(put).build());

    // An update without a timestamp needs no option.
    Mutation.Builder update =
        Mutations.putEdge(hub, "paid", hub, "", Map.of("risk", 1)).toBuilder();
    sendMutation(api, update.build());
    TraverseRequest.Builder read =
        TraverseRequest.newBuilder().addStart(hub).setResult(TraverseRequest.Result.EDGES);
    read.addStepsBuilder().setFromMs(timeS).setToMs(timeS + 1);
    assertThatThrownBy(() -> cluster.getClient().traverse(read.build()))
        .hasMessageContainingAll("from_ms", "not seconds");
    read.getStepsBuilder(0).setAllowSmallTimestamps(true);
    assertThat(cluster.getClient().traverse(read.build()).getEdgesList()).hasSize(1);

    assertThatThrownBy(() -> sendMutation(api, delete.build()))
        .hasMessageContainingAll("from_ms", "not seconds");
    api.sendRequest(cluster, allowed.toBuilder().addMutations(delete).build());
    assertThat(graph.countEdges(hub)).isZero();
  }

  @ParameterizedTest
  @EnumSource
  void deleteEdgesSelectsByLabelDirectionAndWindow(ClientInterface api) {
    VertexId hub = createAccount("selected-" + api);
    graph.putStar(hub, "paid", 10);
    graph.putStar(hub, "used", 10);
    Mutation.Builder delete =
        Mutations.deleteEdges(hub, DeleteEdges.Direction.IN, List.of("paid")).toBuilder();
    delete.getDeleteEdgesBuilder().setFromMs(3).setToMs(7);

    assertThat(sendMutation(api, delete.build())).isEqualTo(Outcome.DELETED);

    assertThat(graph.countEdges(hub)).isEqualTo(18);
    assertThat(readDeletes(hub))
        .allMatch(change -> change.getCause() == Cause.WRITE && change.hasBefore())
        .map(change -> change.getEdge().getTimestampMs())
        .containsExactlyInAnyOrder(3L, 3L, 5L, 5L);
    assertThat(sendMutation(api, delete.build())).isEqualTo(Outcome.UNCHANGED);
  }

  @ParameterizedTest
  @EnumSource
  void eachKindOfErasureOmitsBeforeImages(ClientInterface api) {
    VertexId hub = writeErasableVertex("erased-" + api);

    for (Mutation delete :
        List.of(
            Mutations.deleteEdge(hub, "owns", createAccount("owned"), ""),
            Mutations.deleteEdges(hub, DeleteEdges.Direction.OUT, List.of()),
            Mutations.deleteVertex(hub))) {
      assertThat(sendMutation(api, Mutations.withErasure(delete))).isEqualTo(Outcome.DELETED);
    }

    assertErased(hub);
  }

  @Test
  void writeCommandErasesWithoutJson() {
    VertexId hub = writeErasableVertex("options");

    cluster
        .runCommand(
            "write",
            "--source=account:options",
            "--label=owns",
            "--target=account:owned",
            "--delete",
            "--erase")
        .requireSuccess();
    assertThat(graph.countEdges(hub)).isEqualTo(20);
    cluster
        .runCommand(
            "write", "--vertex=account:options", "--delete-edges=in", "--label=paid", "--erase")
        .requireSuccess();
    assertThat(graph.countEdges(hub)).isEqualTo(16);
    cluster.runCommand("write", "--vertex=account:options", "--delete", "--erase").requireSuccess();

    assertErased(hub);
  }

  /** Writes a vertex with a property and 21 edges, of which 4 are incoming and "paid". */
  private static VertexId writeErasableVertex(String key) {
    VertexId hub = createAccount(key);
    cluster
        .getClient()
        .write(
            Mutations.putVertex(hub, Map.of("name", "Ann")),
            Mutations.putEdge(hub, "owns", createAccount("owned"), "", Map.of("share", 1)));
    graph.putStar(hub, "paid", 9);
    graph.putStar(hub, "used", 11);
    return hub;
  }

  private static void assertErased(VertexId hub) {
    assertThat(cluster.getClient().get(hub).getFound()).isFalse();
    assertThat(readDeletes(hub))
        .hasSize(2 * 21 + 1)
        .allMatch(change -> change.getCause() == Cause.ERASURE && !change.hasBefore());
  }

  private static List<Change> readDeletes(VertexId vertex) {
    return graph.readChanges(
        change ->
            !change.hasAfter()
                && List.of(
                        change.getVertex(),
                        change.getEdge().getSource(),
                        change.getEdge().getTarget())
                    .contains(vertex));
  }

  private static List<EdgeTtl> listTtls(ClientInterface api) {
    return ((ListEdgeTtlsResponse)
            api.sendRequest(cluster, ListEdgeTtlsRequest.getDefaultInstance()))
        .getTtlsList();
  }

  private static Outcome sendMutation(ClientInterface api, Mutation mutation) {
    WriteRequest request =
        WriteRequest.newBuilder()
            .addMutations(mutation)
            .setTimeoutMs((int) TestCluster.TIMEOUT.toMillis())
            .build();
    return ((WriteResponse) api.sendRequest(cluster, request)).getResults(0).getOutcome();
  }
}
