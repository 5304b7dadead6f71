package io.raftgraph.testing.query;

import static org.awaitility.Awaitility.await;

import io.raftgraph.client.Elements;
import io.raftgraph.client.RaftGraphClient;
import io.raftgraph.protocol.v1.Step;
import io.raftgraph.protocol.v1.TraverseRequest;
import io.raftgraph.testing.process.TestCluster;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class RackLocalIT {
  @Test
  void hopOfAClientWithARackCallsOnlyThatRacksNode(@TempDir Path directory) {
    try (TestCluster cluster = TestCluster.start(directory);
        RaftGraphClient rackClient =
            cluster
                .getLauncher()
                .createClientBuilder()
                .setRack(cluster.getClient().getTopology().getNodes().getFirst().getRack())
                .connect()) {
      await()
          .atMost(TestCluster.TIMEOUT)
          .until(() -> countCalls(cluster.getClient()) == 3 && countCalls(rackClient) == 1);
    }
  }

  private static long countCalls(RaftGraphClient client) {
    TraverseRequest.Builder request =
        TraverseRequest.newBuilder()
            .addSteps(Step.newBuilder().addLabels("paid").setLimit(1))
            .setProfile(true);
    for (int index = 0; index < 40; index++) {
      request.addStart(Elements.createVertexId("card", "c" + index));
    }
    return client.traverse(request.build()).getProfile().getSteps(0).getMessages();
  }
}
