package io.raftgraph.testing.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.raftgraph.cli.cluster.ClusterInitializer;
import io.raftgraph.cli.cluster.ClusterOptions;
import io.raftgraph.cli.cluster.LocalNode;
import io.raftgraph.cli.common.ClientCredentials;
import io.raftgraph.protocol.v1.ClusterMap;
import io.raftgraph.protocol.v1.NodeInfo;
import io.raftgraph.server.config.ConfigFile;
import io.raftgraph.server.config.ServerConfig;
import io.raftgraph.server.config.ServerSettings;
import io.raftgraph.server.loop.Pacer;
import io.raftgraph.server.loop.ServerLoops;
import io.raftgraph.server.peer.PeerSockets;
import io.raftgraph.server.peer.PeerTransport;
import io.raftgraph.server.security.AccessTokens;
import io.raftgraph.server.security.TlsContexts;
import io.raftgraph.testing.process.CommandResult;
import io.raftgraph.testing.process.HttpResult;
import io.raftgraph.testing.process.TestCluster;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Starts nodes with the files and the settings that {@code admin certificates} produces. */
class CertificatesIT {
  @TempDir Path directory;

  @Test
  void printedSectionLoadsTheFilesBesideTheConfiguration() throws IOException {
    Path configFile = installCertificates("730d");

    assertThat(loadContexts(configFile)).isNotNull();
  }

  @Test
  void expiredCertificateIsRefused() throws IOException {
    Path configFile = installCertificates("1ms");

    await()
        .untilAsserted(
            () ->
                assertThatThrownBy(() -> loadContexts(configFile))
                    .hasMessageContainingAll("127.0.0.1.pem expired at", "--renew"));
  }

  @Test
  void mismatchedInvalidAndMissingFilesAreNamed() throws IOException {
    Path configFile = installCertificates("730d");
    Path keyFile = configFile.resolveSibling("127.0.0.1.key");

    Files.copy(configFile.resolveSibling("ca.key"), keyFile, StandardCopyOption.REPLACE_EXISTING);
    assertThatThrownBy(() -> loadContexts(configFile))
        .hasMessageContaining(keyFile + " does not belong to the certificate");
    Files.writeString(keyFile, "text");
    assertThatThrownBy(() -> loadContexts(configFile))
        .hasMessageContaining(keyFile + " holds no unencrypted PKCS #8");
    Files.delete(keyFile);
    assertThatThrownBy(() -> loadContexts(configFile))
        .hasMessageEndingWith("no such file: " + keyFile);
  }

  @Test
  void certificateThatExpiresSoonIsLoggedAndMeasured() throws IOException {
    Path secrets = installCertificates("10d").getParent();
    var tls =
        (JdkSslContext)
            SslContextBuilder.forClient()
                .sslProvider(SslProvider.JDK)
                .trustManager(secrets.resolve("ca.pem").toFile())
                .build();
    try (TestCluster cluster =
            TestCluster.start(
                directory.resolve("cluster"),
                options ->
                    options
                        .setNodeCount(1)
                        .setCredentials(new ClientCredentials(secrets.resolve("ca.pem"), null))
                        .putSetting("security.certificate", secrets + "/127.0.0.1.pem")
                        .putSetting("security.private_key", secrets + "/127.0.0.1.key")
                        .putSetting("security.ca_certificate", secrets + "/ca.pem"));
        HttpClient httpClient = HttpClient.newBuilder().sslContext(tls.context()).build()) {
      URI uri =
          URI.create("https://" + cluster.getLauncher().getNode(1).httpAddress() + "/metrics");

      String metrics = HttpResult.send(httpClient, HttpRequest.newBuilder(uri)).body();

      assertThat(metrics).containsPattern("raftgraph_certificate_expiry_seconds 86\\d{4}\\.0");
      assertThat(Files.readString(cluster.getLauncher().getLogFile(1)))
          .contains("127.0.0.1.pem is valid only until");
    }
  }

  @Test
  void certificateForAnotherHostCannotActAsAMember() throws IOException {
    Path secrets = installCertificates("730d").getParent();
    CommandResult.run("admin", "certificates", "--dir=" + secrets, "--host=unrelated.invalid")
        .requireSuccess();
    try (TestCluster cluster = startCluster(secrets)) {
      cluster.killNodes(2);
      for (String suffix : List.of(".pem", ".key")) {
        Files.copy(
            secrets.resolve("unrelated.invalid" + suffix),
            secrets.resolve("127.0.0.1" + suffix),
            StandardCopyOption.REPLACE_EXISTING);
      }
      cluster.getLauncher().launchNodes(List.of(2));

      await()
          .atMost(TestCluster.TIMEOUT)
          .untilAsserted(
              () ->
                  assertThat(cluster.getLauncher().getLogFile(1))
                      .content()
                      .contains("its certificate does not name the host"));
      assertThat(cluster.getLauncher().getLogFile(1))
          .content()
          .containsOnlyOnce(" connected to node 2");
    }
  }

  @Test
  void nodeThatIsNotInTheMapIsRefused() throws IOException {
    Path secrets = installCertificates("730d").getParent();
    try (TestCluster cluster =
            TestCluster.start(
                directory.resolve("cluster"), options -> configureTls(options, secrets));
        ServerLoops loops = new ServerLoops(1, new Pacer(Duration.ZERO))) {
      Map<String, String> settings = ConfigFile.read(cluster.getLauncher().getConfigFile(2));
      settings.put("node.id", "99");
      ServerConfig config = ServerConfig.create(settings, directory, false);
      ClusterMap map = cluster.getClient().getTopology().routing().getClusterMap();
      cluster.killNodes(2);
      await()
          .atMost(TestCluster.TIMEOUT)
          .ignoreExceptions()
          .until(() -> cluster.getClient().getStatus().getMetadataGroup().getLeader() % 2 == 1);
      new PeerTransport(
              loops, new PeerSockets(config, TlsContexts.load(config)), map, new IdleListener())
          .start();

      Path logFile = cluster.getLauncher().getLogFile(1);
      await()
          .atMost(TestCluster.TIMEOUT)
          .untilAsserted(
              () ->
                  assertThat(logFile)
                      .content()
                      .containsPattern("connected to node 99|refused the peer.*node 99"));
      assertThat(logFile).content().doesNotContain("connected to node 99");
    }
  }

  @Test
  void nodeThatIsNotInTheMapConnectsAfterARecoverySoThatItCanBeFenced() throws IOException {
    Path secrets = installCertificates("730d").getParent();
    try (TestCluster cluster =
            TestCluster.start(
                directory.resolve("cluster"), options -> configureTls(options, secrets));
        ServerLoops loops = new ServerLoops(1, new Pacer(Duration.ZERO))) {
      Map<String, String> settings = ConfigFile.read(cluster.getLauncher().getConfigFile(2));
      settings.put("node.id", "99");
      ServerConfig config = ServerConfig.create(settings, directory, false);
      ClusterMap map = cluster.getClient().getTopology().routing().getClusterMap();
      cluster.killNodes(2, 3);
      cluster
          .runCommand(
              "admin",
              "force-leader",
              "--accept-data-loss",
              "--ca-certificate=" + secrets.resolve("ca.pem"))
          .requireSuccess();
      new PeerTransport(
              loops, new PeerSockets(config, TlsContexts.load(config)), map, new IdleListener())
          .start();

      Path logFile = cluster.getLauncher().getLogFile(1);
      await()
          .atMost(TestCluster.TIMEOUT)
          .untilAsserted(
              () ->
                  assertThat(logFile)
                      .content()
                      .containsPattern("connected to node 99|refused the peer.*node 99"));
      assertThat(logFile).content().contains("connected to node 99");
    }
  }

  @Test
  void connectionEndsOnceTheMapGivesItsNodeIdAnotherHost() throws IOException {
    try (TestCluster cluster = startCluster(installCertificates("730d").getParent());
        ServerLoops loops = new ServerLoops(1, new Pacer(Duration.ZERO))) {
      ServerConfig config =
          ServerConfig.create(
              ConfigFile.read(cluster.getLauncher().getConfigFile(2)), directory, false);
      ClusterMap.Builder map =
          cluster.getClient().getTopology().routing().getClusterMap().toBuilder();
      NodeInfo firstNode = map.getNodes(0);
      cluster.killNodes(2);
      IdleListener listener = new IdleListener();
      PeerTransport transport =
          new PeerTransport(
              loops,
              new PeerSockets(config, TlsContexts.load(config)),
              map.removeNodes(0).build(),
              listener);
      transport.start();
      await().atMost(TestCluster.TIMEOUT).until(() -> listener.isConnected);

      transport.updateMap(
          map.addNodes(
                  firstNode.toBuilder()
                      .setPeerAddress(firstNode.getPeerAddress().replace("127.0.0.1", "localhost")))
              .build());

      await()
          .atMost(TestCluster.TIMEOUT)
          .during(Duration.ofSeconds(2))
          .until(() -> !listener.isConnected);
    }
  }

  @ParameterizedTest
  @CsvSource({"true,1", "false,1", "true,2"})
  void replaceNodeMovesANodeIdToAnotherHost(boolean hasEmptyDisk, int startCount)
      throws IOException {
    Path secrets = installCertificates("730d").getParent();
    Path tokenFile = secrets.resolve("root.token");
    String token = Files.readString(tokenFile).strip();
    CommandResult.run("admin", "certificates", "--dir=" + secrets, "--host=localhost")
        .requireSuccess();
    try (TestCluster cluster =
        TestCluster.start(
            directory.resolve("cluster"),
            options ->
                configureTls(options, secrets)
                    .setCredentials(new ClientCredentials(secrets.resolve("ca.pem"), token))
                    .putSetting("security.root_token_hash", AccessTokens.hashToken(token)))) {
      LocalNode node = cluster.getLauncher().getNode(3);
      String newAddress = node.grpcAddress().replace("127.0.0.1", "localhost");
      cluster.killNodes(3);
      if (hasEmptyDisk) {
        cluster.getDisk(3).wipe();
      }
      cluster
          .getLauncher()
          .updateSettings(
              3,
              Map.of(
                  ServerSettings.GRPC.advertisedAddress().key(),
                  newAddress,
                  ServerSettings.PEER.advertisedAddress().key(),
                  node.peerAddress().replace("127.0.0.1", "localhost"),
                  "security.certificate",
                  secrets + "/localhost.pem",
                  "security.private_key",
                  secrets + "/localhost.key"));
      for (int startIndex = 0; startIndex < startCount; startIndex++) {
        if (startIndex > 0) {
          cluster.killNodes(3);
        }
        cluster.getLauncher().launchNodes(List.of(3));
        int expectedLineCount = startIndex + 1;
        await()
            .atMost(TestCluster.TIMEOUT)
            .until(
                () ->
                    Files.readAllLines(cluster.getLauncher().getLogFile(3)).stream()
                            .filter(line -> line.contains("serves gRPC at " + newAddress))
                            .count()
                        == expectedLineCount);
      }

      if (startCount > 1 || !hasEmptyDisk) {
        // A node with a stored map can serve before a seed has answered.
        await()
            .atMost(TestCluster.TIMEOUT)
            .untilAsserted(
                () ->
                    assertThatCode(
                            () ->
                                ClusterInitializer.describeNode(
                                    cluster.getLauncher().createClientBuilder(), newAddress))
                        .doesNotThrowAnyException());
      }

      CommandResult.run(
              "admin",
              "replace-node",
              "--node=3",
              "--with=" + newAddress,
              "--wait=60s",
              "--timeout=60s",
              "--address=" + cluster.getLauncher().getNode(1).grpcAddress(),
              "--ca-certificate=" + secrets.resolve("ca.pem"),
              "--token-file=" + tokenFile)
          .requireSuccess();
    }
  }

  private static final class IdleListener implements PeerTransport.Listener {
    volatile boolean isConnected;

    @Override
    public void onBatch(int loopIndex, int senderNode, byte[] batch, int length) {}

    @Override
    public void onConnected(int nodeId) {
      isConnected = true;
    }

    @Override
    public void onDisconnected(int nodeId) {
      isConnected = false;
    }
  }

  private TestCluster startCluster(Path secrets) {
    return TestCluster.start(
        directory.resolve("cluster"), options -> configureTls(options, secrets).setNodeCount(2));
  }

  private static ClusterOptions configureTls(ClusterOptions options, Path secrets) {
    return options
        .setShardCount(1)
        .setCredentials(new ClientCredentials(secrets.resolve("ca.pem"), null))
        .putSetting("security.certificate", secrets + "/127.0.0.1.pem")
        .putSetting("security.private_key", secrets + "/127.0.0.1.key")
        .putSetting("security.ca_certificate", secrets + "/ca.pem");
  }

  /** Returns the configuration file, which is in another directory than the issued files were. */
  private Path installCertificates(String validity) throws IOException {
    String output =
        CommandResult.run(
                "admin",
                "certificates",
                "--dir=" + directory.resolve("secrets"),
                "--host=127.0.0.1",
                "--validity=" + validity)
            .requireSuccess()
            .output();
    Path installed = Files.move(directory.resolve("secrets"), directory.resolve("etc"));
    return Files.writeString(
        installed.resolve("raftgraph.yaml"),
        "cluster: {name: test}\nnode: {id: 1, data_directory: data}\n"
            + output.substring(output.indexOf('#')));
  }

  private static TlsContexts loadContexts(Path configFile) {
    return TlsContexts.load(ServerConfig.load(configFile, Map.of(), false));
  }
}
