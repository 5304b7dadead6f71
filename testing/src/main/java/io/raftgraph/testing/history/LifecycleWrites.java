package io.raftgraph.testing.history;

import io.raftgraph.client.Mutations;
import io.raftgraph.protocol.v1.DeleteEdges;
import io.raftgraph.protocol.v1.Filter;
import io.raftgraph.protocol.v1.PutEdge;
import io.raftgraph.protocol.v1.VertexId;
import io.raftgraph.protocol.v1.WriteRequest;
import java.util.random.RandomGenerator;

/**
 * Extends a {@link Workload} by {@code if_exists}, {@code if_match}, {@code delete_edges} and
 * erasure.
 */
final class LifecycleWrites {
  private final RandomGenerator random;
  private final Workload workload;

  LifecycleWrites(RandomGenerator random, Workload workload) {
    this.random = random;
    this.workload = workload;
  }

  WriteRequest createWrite() {
    WriteRequest.Builder write = workload.beginWrite();
    VertexId vertex = workload.pickVertex();
    boolean ifExists = random.nextBoolean();
    Filter ifMatch = WorkloadFilters.createFilter(random, () -> Workload.COUNT_PROPERTY, 2);
    switch (random.nextInt(10)) {
      case 0, 1 -> workload.addPutVertex(write, vertex).setIfMatch(ifMatch);
      case 2, 3, 4 ->
          workload.addPutEdge(
              write,
              PutEdge.newBuilder()
                  .setSource(vertex)
                  .setLabel(Workload.EDGE_LABEL)
                  .setTarget(workload.pickVertex())
                  .setTimestampMs(drawTimestampMs())
                  .setIfMatch(ifMatch));
      case 5, 6 ->
          write
              .addMutationsBuilder()
              .getDeleteEdgeBuilder()
              .setSource(vertex)
              .setLabel(Workload.EDGE_LABEL)
              .setTarget(workload.pickVertex())
              .setIfMatch(ifMatch)
              .setErase(random.nextBoolean());
      case 7 ->
          write
              .addMutationsBuilder()
              .getDeleteVertexBuilder()
              .setVertex(vertex)
              .setIfMatch(ifMatch)
              .setErase(random.nextInt(4) > 0);
      default -> write.addMutationsBuilder().setDeleteEdges(createDeleteEdges(vertex));
    }
    int last = write.getMutationsCount() - 1;
    if (ifExists && !write.getMutations(last).hasDeleteEdges()) {
      write.setMutations(last, Mutations.withIfExists(write.getMutations(last)));
    }
    return write.build();
  }

  private DeleteEdges.Builder createDeleteEdges(VertexId vertex) {
    DeleteEdges.Builder delete =
        DeleteEdges.newBuilder()
            .setVertex(vertex)
            .setDirectionValue(random.nextInt(3))
            .setErase(random.nextInt(3) == 0);
    if (random.nextBoolean()) {
      delete.addLabels(Workload.EDGE_LABEL);
    }
    if (random.nextBoolean()) {
      delete.setFromMs(drawTimestampMs()).setToMs(delete.getFromMs() + 1 + drawTimestampMs());
    }
    return delete;
  }

  private int drawTimestampMs() {
    return random.nextInt(Workload.OLD_TIMESTAMP_LIMIT_MS);
  }
}
