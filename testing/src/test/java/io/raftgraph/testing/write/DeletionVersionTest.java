package io.raftgraph.testing.write;

import static org.assertj.core.api.Assertions.assertThat;

import io.raftgraph.client.Mutations;
import io.raftgraph.protocol.v1.Change;
import io.raftgraph.protocol.v1.DeleteEdges;
import io.raftgraph.protocol.v1.MutationResult;
import io.raftgraph.protocol.v1.VertexId;
import io.raftgraph.protocol.v1.WriteRequest;
import io.raftgraph.protocol.v1.WriteResponse;
import io.raftgraph.testing.simulation.BlockingCluster;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class DeletionVersionTest {
  private static final VertexId ACCOUNT = BlockingCluster.findVertex("account", 0);
  private static final VertexId DEVICE = BlockingCluster.findVertex("device", 0);
  private static final VertexId NEIGHBOR = BlockingCluster.findVertex("account", 1);

  @AutoClose private final BlockingCluster cluster = new BlockingCluster(1, Map.of());

  @Test
  void stepwiseDeletesReportTheirLastChangeAlsoToARetryAfterAFailover() {
    cluster.write(
        List.of(
            Mutations.putEdge(ACCOUNT, "paid", NEIGHBOR, "", Map.of()),
            Mutations.putEdge(NEIGHBOR, "used", DEVICE, "", Map.of())));
    WriteRequest.Builder request =
        WriteRequest.newBuilder()
            .setRequestId("delete")
            .addMutations(Mutations.deleteVertex(ACCOUNT));
    request
        .addMutationsBuilder()
        .getDeleteEdgesBuilder()
        .setVertex(DEVICE)
        .setDirection(DeleteEdges.Direction.IN);

    List<MutationResult> results =
        cluster.call(request.build(), WriteResponse.parser()).getResultsList();

    assertThat(results.getFirst().getVersion())
        .isEqualTo(findSequence(Change.Operation.DELETE_VERTEX));
    assertThat(results.getLast().getVersion())
        .isBetween(
            findSequence(Change.Operation.DELETE_IN_EDGE),
            cluster.getChanges(0).getLast().getSequence());

    int leader = cluster.findLeader(0).orElseThrow();
    cluster.isolateNode(leader);
    WriteResponse retry =
        cluster.call(
            leader % BlockingCluster.NODE_COUNT + 1, request.build(), WriteResponse.parser());
    assertThat(retry.getResultsList()).isEqualTo(results);
  }

  private long findSequence(Change.Operation operation) {
    return cluster.getChanges(0).stream()
        .filter(change -> change.getOperation() == operation)
        .findFirst()
        .orElseThrow()
        .getSequence();
  }
}
