package io.raftgraph.bench.cluster;

import io.raftgraph.bench.load.LatencySeries;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.neo4j.driver.AuthTokens;
import org.neo4j.driver.Config;
import org.neo4j.driver.Driver;
import org.neo4j.driver.GraphDatabase;
import org.neo4j.driver.SessionConfig;

/** Where and how a driver connects. {@code caCertificate} enables TLS. */
public record BoltEndpoint(String uri, @Nullable Path caCertificate, @Nullable String token) {
  /** A session without a database would begin with a routing request. */
  public static final SessionConfig SESSION = SessionConfig.forDatabase("neo4j");

  private static final int MAX_CONNECTIONS_PER_NODE = 128;

  public Driver openDriver(int threadCount) {
    Config.ConfigBuilder config =
        Config.builder()
            .withEventLoopThreads(threadCount)
            .withTelemetryDisabled(true)
            .withMaxConnectionPoolSize(MAX_CONNECTIONS_PER_NODE)
            .withConnectionAcquisitionTimeout(
                LatencySeries.FAILURE_LATENCY.toMillis(), TimeUnit.MILLISECONDS);
    if (caCertificate != null) {
      config
          .withEncryption()
          .withTrustStrategy(
              Config.TrustStrategy.trustCustomCertificateSignedBy(caCertificate.toFile()));
    }
    return GraphDatabase.driver(
        uri, token == null ? AuthTokens.none() : AuthTokens.bearer(token), config.build());
  }
}
