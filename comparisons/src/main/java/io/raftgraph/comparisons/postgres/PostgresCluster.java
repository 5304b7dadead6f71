package io.raftgraph.comparisons.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.raftgraph.bench.cluster.CpuPlan;
import io.raftgraph.bench.workload.DataSet;
import io.raftgraph.bench.workload.RiskQuery;
import io.raftgraph.bench.workload.Variant;
import io.raftgraph.cli.security.LoopbackSecurity;
import io.raftgraph.comparisons.harness.ComparisonOptions;
import io.raftgraph.comparisons.harness.PeerProcesses;
import io.raftgraph.server.config.ServerSettings;
import io.vertx.core.Context;
import io.vertx.core.Future;
import io.vertx.core.Vertx;
import io.vertx.core.VertxOptions;
import io.vertx.core.internal.VertxInternal;
import io.vertx.core.net.ClientSSLOptions;
import io.vertx.core.net.PemTrustOptions;
import io.vertx.pgclient.PgConnectOptions;
import io.vertx.pgclient.PgConnection;
import io.vertx.pgclient.SslMode;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;

/** A primary that holds the data set, and two standbys. All three share the server cores. */
final class PostgresCluster implements AutoCloseable {
  private final PeerProcesses processes = new PeerProcesses();
  private final Vertx vertx = Vertx.vertx(new VertxOptions().setPreferNativeTransport(true));

  private final Path programs;
  private final CpuPlan cpuPlan;
  private final Variant variant;

  PostgresCluster(Path programs, CpuPlan cpuPlan, DataSet dataSet, Map<String, String> settings)
      throws IOException, InterruptedException {
    variant = dataSet.getVariant();
    this.programs = programs;
    this.cpuPlan = cpuPlan;
    List<String> configuration = new ArrayList<>(List.of(readResource("postgresql.conf", variant)));
    assignToServerUser(processes.getDirectory());
    if (variant.isProduction()) {
      Map<String, String> security = LoopbackSecurity.create(processes.getDirectory()).settings();
      Path keyFile = Path.of(requireNonNull(security.get(ServerSettings.TLS_PRIVATE_KEY.key())));
      assignToServerUser(keyFile);
      Collections.addAll(
          configuration,
          "ssl = on",
          "ssl_key_file = '" + keyFile + "'",
          "ssl_cert_file = '" + security.get(ServerSettings.TLS_CERTIFICATE.key()) + "'");
    }
    settings.forEach((name, value) -> configuration.add(name + " = '" + value + "'"));
    createPrimary(dataSet, configuration);
    for (int standby = 1; standby < ComparisonOptions.NODE_COUNT; standby++) {
      processes.awaitSuccess(
          processes.startProcess(
              List.of(),
              List.of(
                  "cp",
                  "-a",
                  getDataDirectory(0).toString(),
                  getDataDirectory(standby).toString())));
      Files.createFile(getDataDirectory(standby).resolve("standby.signal"));
    }
    // Writeback of the load must not compete with the measured commits.
    processes.awaitSuccess(
        processes.startProcess(
            List.of(), List.of("sync", "--file-system", processes.getDirectory().toString())));
    // The tables and indexes take about 150 GB at scale 1.
    long bufferMib = Math.max(128, (long) (dataSet.getScale() * 240_000));
    for (int node = 0; node < ComparisonOptions.NODE_COUNT; node++) {
      startInstance(
          node,
          "--shared_buffers=" + bufferMib + "MB",
          "--primary_conninfo=host=127.0.0.1 user=postgres port=" + processes.getPort(0));
    }
    // The division fails until both standbys are streaming.
    processes.retryUntilReady(
        () ->
            executeStatement(
                "SELECT 1 / (count(*) / 2) FROM pg_stat_replication WHERE sync_state = 'quorum'"));
    executeStatement(
        "CREATE EXTENSION pg_prewarm; SELECT pg_prewarm(oid) FROM pg_class WHERE relnamespace = 'public'::regnamespace");
  }

  /** Returns a context on the next of the client's event loops. */
  Context createContext() {
    return ((VertxInternal) vertx).createEventLoopContext();
  }

  /** Connects to the primary. Each statement is prepared once, and statements are pipelined. */
  Future<PgConnection> openConnection() {
    return PgConnection.connect(
        vertx,
        new PgConnectOptions()
            .setHost("127.0.0.1")
            .setPort(processes.getPort(0))
            .setUser("postgres")
            .setDatabase("postgres")
            .setSslMode(variant.isProduction() ? SslMode.VERIFY_CA : SslMode.DISABLE)
            .setSslOptions(
                variant.isProduction()
                    ? new ClientSSLOptions()
                        .setHostnameVerificationAlgorithm("")
                        .setTrustOptions(
                            new PemTrustOptions()
                                .addCertPath(processes.getDirectory().resolve("ca.pem").toString()))
                    : null)
            .setCachePreparedStatements(true));
  }

  /** Runs {@code sql} on its own connection, and returns its row count. */
  int executeStatement(String sql) {
    return openConnection()
        .compose(connection -> connection.query(sql).execute().eventually(connection::close))
        .await()
        .rowCount();
  }

  /** Replaces the placeholders of the resource with their values in {@code variant}. */
  static String readResource(String name, Variant variant) {
    try (InputStream input =
        requireNonNull(PostgresCluster.class.getResourceAsStream("/postgresql/" + name))) {
      return new String(input.readAllBytes(), UTF_8)
          .replace("{vertex_key_type}", variant.isProduction() ? "uuid" : "text")
          .replace(
              "{amount_filter}",
              variant.isProduction() ? "AND amount >= " + RiskQuery.MIN_AMOUNT : "")
          .replace("{min_risk}", Integer.toString(RiskQuery.MIN_RISK));
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  @Override
  public void close() throws IOException {
    vertx.close().await();
    // Unlike SIGKILL, an immediate shutdown releases the shared memory.
    for (int node = 0; node < ComparisonOptions.NODE_COUNT; node++) {
      stopInstance(node, "immediate").onExit().join();
    }
    processes.close();
  }

  private void createPrimary(DataSet dataSet, List<String> configuration)
      throws IOException, InterruptedException {
    processes.awaitSuccess(
        startProgram(
            "initdb",
            List.of(
                "--username=postgres",
                "--locale=C",
                "--no-sync",
                "--no-data-checksums",
                getDataDirectory(0).toString())));
    Files.write(getDataDirectory(0).resolve("postgresql.conf"), configuration);
    startInstance(
        0,
        "--fsync=off",
        "--synchronous_commit=off",
        "--full_page_writes=off",
        "--wal_keep_size=0",
        "--max_wal_size=8GB",
        "--shared_buffers=1GB");
    processes.retryUntilReady(() -> executeStatement("SELECT 1"));
    new PostgresLoader(this::executeStatement, dataSet, processes.getDirectory()).loadDataSet();
    processes.awaitSuccess(stopInstance(0, "fast"));
  }

  private void startInstance(int node, String... settings) throws IOException {
    List<String> arguments =
        new ArrayList<>(
            List.of("-D", getDataDirectory(node).toString(), "--port=" + processes.getPort(node)));
    Collections.addAll(arguments, settings);
    startProgram("postgres", arguments);
  }

  private Process stopInstance(int node, String mode) throws IOException {
    return startProgram(
        "pg_ctl", List.of("stop", "--mode=" + mode, "--pgdata=" + getDataDirectory(node)));
  }

  /** PostgreSQL requires an unprivileged user. */
  private Process startProgram(String name, List<String> arguments) throws IOException {
    List<String> command =
        new ArrayList<>(
            isRoot()
                ? List.of("setpriv", "--reuid=nobody", "--regid=65534", "--clear-groups")
                : List.of());
    command.add(programs.resolve(name).toString());
    command.addAll(arguments);
    return processes.startProcess(cpuPlan.getNodeCpuLists(), command);
  }

  private static void assignToServerUser(Path path) throws IOException {
    if (isRoot()) {
      Files.setOwner(
          path,
          path.getFileSystem().getUserPrincipalLookupService().lookupPrincipalByName("nobody"));
    }
  }

  private static boolean isRoot() {
    return "root".equals(System.getProperty("user.name"));
  }

  private Path getDataDirectory(int node) {
    return processes.getDirectory().resolve("node-" + node);
  }
}
