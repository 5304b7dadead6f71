package io.raftgraph.server.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ServerConfigTest {
  private static final String MINIMAL = "cluster.name: 007\nnode: {id: 1, data_directory: data}\n";

  @TempDir Path directory;

  private ServerConfig load(String yaml, Map<String, String> environment, boolean allowInsecure)
      throws IOException {
    return ServerConfig.load(
        Files.writeString(directory.resolve("node.yaml"), yaml), environment, allowInsecure);
  }

  @Test
  void nestedKeysListsAndRelativePathsAreResolved() throws IOException {
    ServerConfig config =
        load(MINIMAL + "cluster: {seeds: ['localhost:1', '[::1]:2']}", Map.of(), false);

    assertThat(config.getClusterName()).isEqualTo("007");
    assertThat(config.getDataDirectory()).isEqualTo(directory.resolve("data"));
    assertThat(config.settings().get(ServerSettings.SEEDS))
        .containsExactly(new HostPort("localhost", 1), new HostPort("::1", 2));
    assertThat(config.createNodeInfo().getGrpcAddress()).isEqualTo("127.0.0.1:7400");
  }

  @Test
  void boltListensOnlyIfItsAddressIsSet() throws IOException {
    assertThat(load(MINIMAL, Map.of(), false).getBoltAddress()).isEmpty();
    assertThat(load(MINIMAL + "bolt.listen_address: localhost:9", Map.of(), false).getBoltAddress())
        .isEqualTo("localhost:9");
  }

  @Test
  void environmentOverridesTheFile() throws IOException {
    assertThat(load(MINIMAL, Map.of("RAFTGRAPH_NODE_ID", "17"), false).getNodeId()).isEqualTo(17);
  }

  @Test
  void aliasAndSecondDocumentAreRefused() throws IOException {
    for (String setting : List.of("node.rack: *name", "cluster.seeds: [*name]")) {
      assertThatThrownBy(() -> load(MINIMAL.replace("007", "&name a") + setting, Map.of(), false))
          .hasMessageContaining("YAML alias");
    }
    assertThatThrownBy(() -> load(MINIMAL + "---\nnode.rack: a", Map.of(), false))
        .hasMessageContaining("second YAML document");
    assertThat(load("---\n" + MINIMAL + "---\n", Map.of(), false).getNodeId()).isEqualTo(1);
  }

  @ParameterizedTest
  @CsvSource({"grpc.advertised_address", "peer.advertised_address", "cluster.seeds"})
  void hostThatTlsCannotVerifyIsRefusedOnlyWithTls(String key) throws IOException {
    String yaml = MINIMAL + key + ": graph_db1:7402\n";
    String tls = "security: {certificate: a, private_key: b, ca_certificate: c}";

    assertThat(load(yaml, Map.of(), false).isTlsEnabled()).isFalse();
    assertThatThrownBy(() -> load(yaml + tls, Map.of(), false))
        .hasMessageContainingAll(key, "graph_db1");
  }

  @Test
  void shippedConfigurationIsValid() {
    assertThat(ServerConfig.load(Path.of("../conf/raftgraph.yaml"), Map.of(), false).getNodeId())
        .isEqualTo(1);
  }

  @Test
  void missingRequiredSettingIsNamed() {
    assertThatThrownBy(() -> load("cluster.name: a", Map.of(), false))
        .hasMessageContainingAll("'node.id' is required", "RAFTGRAPH_NODE_ID");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
      log.retension.time: 1h             | unknown setting 'log.retension.time'
      node.shutdown_timeout: 5           | expected a duration
      wal.file.size: 0B                  | expected a value above zero
      log.segment.size: 0MiB             | expected a value above zero
      raft.heartbeat.interval: 0ms       | expected a value above zero
      node.id: 2                         | 'node.id' is given twice
      grpc.listen_address: localhost     | expected HOST:PORT
      cluster.seeds: [{a: b}]            | must be scalars
      a: [                               | cannot read the configuration
      security.certificate: node.pem     | set all of
      security.root_token_hash: secret   | must be a SHA-256 hash
      grpc.listen_address: 0.0.0.0:7400  | --insecure
      http.listen_address: 0.0.0.0:7401  | --insecure
      peer.listen_address: 0.0.0.0:7402  | --insecure
      bolt.listen_address: 0.0.0.0:7687  | --insecure
      """)
  void invalidOrUnsafeSettingIsRefused(String line, String expectedMessage) {
    assertThatThrownBy(() -> load(MINIMAL + line, Map.of(), false))
        .isInstanceOf(ConfigurationException.class)
        .hasMessageContaining(expectedMessage)
        .hasMessageNotContaining("secret");
  }

  @Test
  void insecureFlagAllowsAWildcardAddressWithAnAdvertisedAddress() throws IOException {
    String yaml = MINIMAL + "grpc.listen_address: 0.0.0.0:7400\n";

    assertThatThrownBy(() -> load(yaml, Map.of(), true))
        .hasMessageContaining("grpc.advertised_address");
    assertThat(
            load(yaml + "grpc.advertised_address: localhost:9", Map.of(), true)
                .createNodeInfo()
                .getGrpcAddress())
        .isEqualTo("localhost:9");
  }
}
