package io.raftgraph.testing.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.raftgraph.client.Elements;
import io.raftgraph.client.Mutations;
import io.raftgraph.protocol.v1.VertexId;
import io.raftgraph.testing.process.TestCluster;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ShutdownIT {
  private static final int EDGE_COUNT = 200;

  @Test
  void stoppingNodeSendsAllOfAnAdmittedResponse(@TempDir Path directory) throws IOException {
    try (TestCluster cluster = TestCluster.start(directory, options -> options.setNodeCount(1));
        Socket socket = new Socket()) {
      VertexId hub = Elements.createVertexId("account", "hub");
      for (int index = 0; index < EDGE_COUNT; index++) {
        cluster
            .getClient()
            .write(
                Mutations.putEdge(
                    hub, "paid", hub, "k" + index, Map.of("note", "x".repeat(50_000))));
      }
      String body =
          "{\"start\":[{\"label\":\"account\",\"key\":\"hub\"}],\"steps\":[{}],\"result\":\"EDGES\",\"edge_properties\":[\"note\"]}";
      URI uri = cluster.getHttpUri(1, "/v1/traverse");
      socket.setReceiveBufferSize(4096);
      socket.connect(new InetSocketAddress(uri.getHost(), uri.getPort()));
      socket
          .getOutputStream()
          .write(
              "POST /v1/traverse HTTP/1.1\r\nHost: 127.0.0.1\r\nConnection: close\r\nContent-Length: %d\r\n\r\n%s"
                  .formatted(body.length(), body)
                  .getBytes(UTF_8));
      assertThat(new String(socket.getInputStream().readNBytes(12), UTF_8))
          .isEqualTo("HTTP/1.1 200");

      CompletableFuture<Void> stop = CompletableFuture.runAsync(() -> cluster.stopNodes(1));
      // The client is slower than a node that does not wait for it.
      stop.copy().completeOnTimeout(null, 2, TimeUnit.SECONDS).join();

      assertThat(socket.getInputStream().readAllBytes().length).isGreaterThan(EDGE_COUNT * 50_000);
      stop.join();
    }
  }
}
