package io.raftgraph.testing.bolt;

import static org.awaitility.Awaitility.await;

import io.raftgraph.cli.security.LoopbackSecurity;
import io.raftgraph.testing.process.TestCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import org.neo4j.driver.AuthToken;
import org.neo4j.driver.AuthTokens;
import org.neo4j.driver.Config;
import org.neo4j.driver.Driver;
import org.neo4j.driver.GraphDatabase;

/** Three nodes with TLS and tokens, and Java drivers for them. */
record SecuredCluster(TestCluster nodes, Path caCertificate, String rootToken)
    implements AutoCloseable {
  static SecuredCluster start(Path directory) throws IOException {
    LoopbackSecurity security = LoopbackSecurity.create(directory);
    TestCluster nodes =
        TestCluster.start(
            directory,
            options -> {
              options.setCredentials(security.credentials());
              security.settings().forEach(options::putSetting);
              options.putSetting("security.credential_timeout", "8s");
            });
    SecuredCluster cluster =
        new SecuredCluster(
            nodes, security.credentials().caCertificate(), security.credentials().token());
    try {
      cluster.awaitToken(cluster.rootToken);
    } catch (RuntimeException e) {
      cluster.close();
      throw e;
    }
    return cluster;
  }

  String getAddress(int nodeId) {
    return nodes.getLauncher().getNode(nodeId).boltAddress();
  }

  Driver openDriver(String scheme, int nodeId) {
    return openDriver(scheme, nodeId, AuthTokens.basic("neo4j", rootToken));
  }

  Driver openDriver(String scheme, int nodeId, AuthToken token) {
    return GraphDatabase.driver(
        scheme + "://" + getAddress(nodeId),
        token,
        Config.builder()
            .withEncryption()
            .withTrustStrategy(
                Config.TrustStrategy.trustCustomCertificateSignedBy(caCertificate.toFile()))
            .withEventLoopThreads(2)
            .withMaxTransactionRetryTime(TestCluster.TIMEOUT.toSeconds(), TimeUnit.SECONDS)
            .build());
  }

  /** Waits until every node accepts {@code token}. */
  void awaitToken(String token) {
    for (int nodeId : nodes.getLauncher().getNodeIds()) {
      try (Driver driver = openDriver("neo4j", nodeId, AuthTokens.bearer(token))) {
        await()
            .atMost(TestCluster.TIMEOUT)
            .ignoreExceptions()
            .untilAsserted(driver::verifyConnectivity);
      }
    }
  }

  @Override
  public void close() {
    nodes.close();
  }
}
