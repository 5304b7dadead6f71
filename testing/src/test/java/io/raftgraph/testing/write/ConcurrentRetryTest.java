package io.raftgraph.testing.write;

import static org.assertj.core.api.Assertions.assertThat;

import io.raftgraph.client.Elements;
import io.raftgraph.client.Mutations;
import io.raftgraph.protocol.v1.Mutation;
import io.raftgraph.protocol.v1.WriteRequest;
import io.raftgraph.protocol.v1.WriteResponse;
import io.raftgraph.testing.simulation.BlockingCluster;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class ConcurrentRetryTest {
  @Test
  void exactlyOneConcurrentCopyOfAMultiShardRequestIsNotADuplicate() throws IOException {
    List<Mutation> mutations =
        IntStream.range(0, 20)
            .mapToObj(
                index ->
                    Mutations.putVertex(Elements.createVertexId("account", "a" + index), Map.of()))
            .toList();
    WriteRequest request =
        WriteRequest.newBuilder().setRequestId("id").addAllMutations(mutations).build();
    try (BlockingCluster cluster = new BlockingCluster(1, Map.of())) {
      var responses =
          IntStream.rangeClosed(1, BlockingCluster.NODE_COUNT)
              .mapToObj(nodeId -> cluster.send(nodeId, request))
              .toList();
      List<Boolean> duplicateFlags = new ArrayList<>();
      for (CompletableFuture<byte[]> response : responses) {
        cluster.runUntil(response::isDone);
        duplicateFlags.add(WriteResponse.parseFrom(response.join()).getDuplicate());
      }

      assertThat(duplicateFlags).containsExactlyInAnyOrder(false, true, true);
    }
  }
}
