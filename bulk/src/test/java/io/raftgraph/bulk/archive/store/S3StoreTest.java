package io.raftgraph.bulk.archive.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class S3StoreTest {
  @BeforeEach
  void setCredentials() {
    System.setProperty("aws.accessKeyId", "test-access-key");
    System.setProperty("aws.secretAccessKey", "test-secret-key");
  }

  @AfterEach
  void clearCredentials() {
    System.clearProperty("aws.accessKeyId");
    System.clearProperty("aws.secretAccessKey");
  }

  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void uploadThatTheServerDoesNotReadTimesOut() throws IOException {
    try (ServerSocket server = new ServerSocket(0, 16, InetAddress.getLoopbackAddress());
        ObjectStore store = openStore(server.getLocalPort(), Duration.ofMillis(500))) {
      assertThatThrownBy(() -> store.createObject("key", new byte[16 << 20]))
          .isInstanceOf(UncheckedIOException.class)
          .hasMessageContaining("timeout");
    }
  }

  @Test
  void uploadHasTheChecksumThatObjectLockRequires() throws IOException {
    List<String> checksums = new CopyOnWriteArrayList<>();
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/",
        exchange -> {
          checksums.add(exchange.getRequestHeaders().getFirst("Content-MD5"));
          var _ = exchange.getRequestBody().readAllBytes();
          exchange.sendResponseHeaders(200, -1);
          exchange.close();
        });
    server.start();
    try (ObjectStore store = openStore(server.getAddress().getPort(), Duration.ofMinutes(1))) {
      store.replaceObject("key", new byte[] {'a'});
    } finally {
      server.stop(0);
    }

    assertThat(checksums).containsExactly("DMF1ucDxtqgxw5niaXcmYQ==");
  }

  private static ObjectStore openStore(int port, Duration timeout) {
    return new S3Store(
        "s3://bucket/prefix", URI.create("http://127.0.0.1:" + port), "us-east-1", _ -> timeout);
  }
}
