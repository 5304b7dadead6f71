package io.raftgraph.bench.payments;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.TextFormat;
import io.raftgraph.bench.check.WriteHistory;
import io.raftgraph.bench.cluster.BenchmarkSchema;
import io.raftgraph.bench.cluster.BulkLoader;
import io.raftgraph.bench.cluster.ClientGroup;
import io.raftgraph.bench.cluster.ClusterControl;
import io.raftgraph.bench.cluster.ClusterShape;
import io.raftgraph.bench.cluster.CpuPlan;
import io.raftgraph.bench.load.LatencySeries;
import io.raftgraph.bench.load.Schedule;
import io.raftgraph.bench.workload.DataSet;
import io.raftgraph.bench.workload.Workload;
import io.raftgraph.client.ClientBuilder;
import io.raftgraph.client.ClientThreads;
import io.raftgraph.client.RaftGraphClient;
import io.raftgraph.protocol.v1.AccessRole;
import io.raftgraph.protocol.v1.ApplySchemaRequest;
import io.raftgraph.protocol.v1.CreateCredentialRequest;
import io.raftgraph.protocol.v1.CredentialServiceGrpc;
import io.raftgraph.protocol.v1.NodeInfo;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.neo4j.driver.Driver;

/** A cluster, its data set and the clients of any number of consecutive {@link PaymentRun}s. */
public final class BenchmarkSession implements Closeable {
  private static final Duration LOAD_TIMEOUT = Duration.ofMinutes(2);
  private static final String LOADER_PURPOSE = "loader";
  private static final String CONSUMER_PURPOSE = "consumer";

  /** Counts as delivery latency. Requests have none, because their limits are ten times tighter. */
  private static final Duration CONSUMER_POLL_INTERVAL = Duration.ofMillis(4);

  private static final long MAX_IN_FLIGHT_BYTES = 256L << 20;
  private static final int MAX_DEFAULT_THREADS = 8;
  private static final int PRODUCTION_CLIENT_COUNT = 60;

  private final SessionOptions options;
  private final Consumer<String> progress;
  private final Workload workload;
  private final WriteHistory history;
  private final CpuPlan cpuPlan;
  private final @Nullable ClusterControl control;
  private final Supplier<ClientBuilder> clientBuilders;
  private final Map<String, ClientGroup> clientGroups = new ConcurrentHashMap<>();

  /** Replaces the root token of a secured cluster that the session has started. */
  private @Nullable String applicationToken;

  private @Nullable Driver boltDriver;

  /** Starts the cluster, unless it is external. {@code progress} receives lines for the user. */
  public BenchmarkSession(SessionOptions options, Consumer<String> progress)
      throws IOException, InterruptedException {
    this(options, false, progress);
  }

  BenchmarkSession(SessionOptions options, boolean allowsNetworkFaults, Consumer<String> progress)
      throws IOException, InterruptedException {
    this.options = options;
    this.progress = progress;
    progress.accept("Seed " + options.seed());
    workload = new Workload(new DataSet(options.seed(), options.scale(), options.variant()));
    switch (options.cluster()) {
      case SessionOptions.Launched cluster -> {
        cpuPlan = CpuPlan.create(cluster.nodeCount(), cluster.coresPerNode());
        progress.accept(
            "Starting %d nodes, %s"
                .formatted(
                    cluster.nodeCount(),
                    cpuPlan.getCoresPerNode() == 0
                        ? "not pinned"
                        : "each pinned to " + cpuPlan.getCoresPerNode() + " cores"));
        control =
            cluster
                .launcher()
                .startCluster(
                    new ClusterShape(
                        cluster.nodeCount(),
                        cluster.shardCount(),
                        cpuPlan.getNodeCpuLists(),
                        cluster.indexNodeCount(),
                        options.variant().isProduction(),
                        allowsNetworkFaults));
        clientBuilders = control::createClientBuilder;
        if (options.variant().isProduction()) {
          applicationToken = createApplicationToken();
        }
      }
      case SessionOptions.External cluster -> {
        cpuPlan = CpuPlan.create(1, 0);
        control = null;
        clientBuilders = cluster.clientBuilders();
      }
    }
    history = new WriteHistory(getAdminClient().getTopology().getShardCount());
  }

  /** Declares the schema, and writes this generator's share of the data set. */
  public void loadDataSet() {
    loadDataSet(options.schema());
  }

  /** Returns when every shard enforces {@code schema}, and its index is ready. */
  public void applySchema(BenchmarkSchema schema) {
    getAdminClient()
        .applySchema(ApplySchemaRequest.newBuilder().setSchema(schema.createSchema()).build());
  }

  /** Like {@link #loadDataSet()}, with another schema than that of the options. */
  public void loadDataSet(BenchmarkSchema schema) {
    if (schema != BenchmarkSchema.NONE && options.generator().index() == 0) {
      applySchema(schema);
    }
    long edgeCount = workload.getDataSet().getTotalEdgeCount() / options.generator().count();
    progress.accept("Loading %,d edges".formatted(edgeCount));
    long startNs = System.nanoTime();
    createLoader().loadDataSet(workload.getDataSet());
    double seconds = (System.nanoTime() - startNs) / 1e9;
    progress.accept("Loaded in %.1f s: %,.0f edges/s".formatted(seconds, edgeCount / seconds));
  }

  /** Returns the cluster's schema on one line, without asking a cluster that should have none. */
  String describeSchema() {
    return options.schema() == BenchmarkSchema.NONE
        ? "none"
        : TextFormat.printer()
            .emittingSingleLine(true)
            .printToString(getAdminClient().getSchema().getSchema())
            .strip();
  }

  public BulkLoader createLoader() {
    return new BulkLoader(
        getClients(LOADER_PURPOSE, 1, 1, LOAD_TIMEOUT, null).getFirst(),
        options.generator(),
        getRequestThreadCount());
  }

  /** Subscribes the consumers and starts the load. The caller must finish the run. */
  public PaymentRun startRun(Schedule schedule) throws IOException, InterruptedException {
    return new PaymentRun(this, schedule, null);
  }

  /** Returns a client for status and other requests outside the measured load. */
  public RaftGraphClient getAdminClient() {
    return getClients("admin", 1, 1, LatencySeries.FAILURE_LATENCY, null).getFirst();
  }

  /** Returns this generator's share of the scoring clients: at least one per request thread. */
  public List<RaftGraphClient> getRequestClients() {
    int clientCount =
        options.variant().isProduction() ? options.generator().getSize(PRODUCTION_CLIENT_COUNT) : 0;
    return getClients(
        "request",
        Math.max(clientCount, getRequestThreadCount()),
        getRequestThreadCount(),
        LatencySeries.FAILURE_LATENCY,
        applicationToken);
  }

  /** Returns a driver that has the cluster's routing table, and closes with the session. */
  public synchronized Driver getBoltDriver() {
    if (boltDriver == null) {
      boltDriver = getControl().getBoltEndpoint().openDriver(getRequestThreadCount());
      boltDriver.verifyConnectivity();
    }
    return boltDriver;
  }

  public ClusterControl getControl() {
    return requireNonNull(
        control, "the nodes of an external cluster cannot be killed or restarted");
  }

  /** Ends the benchmark if a node that it started has ended by itself. */
  void requireRunningNodes() {
    if (control != null) {
      control.requireRunningNodes();
    }
  }

  /** Returns the ids of the nodes in the rack that the seed selects for failure. */
  public List<Integer> listNodesOfFailingRack() {
    List<NodeInfo> nodes = getAdminClient().getTopology().getNodes();
    String rack = nodes.get(Math.floorMod(options.seed(), nodes.size())).getRack();
    return nodes.stream().filter(node -> node.getRack().equals(rack)).map(NodeInfo::getId).toList();
  }

  public Workload getWorkload() {
    return workload;
  }

  public WriteHistory getHistory() {
    return history;
  }

  public CpuPlan getCpuPlan() {
    return cpuPlan;
  }

  public SessionOptions getOptions() {
    return options;
  }

  public void reportProgress(String line) {
    progress.accept(line);
  }

  @Override
  public void close() throws IOException {
    clientGroups.values().forEach(ClientGroup::close);
    if (boltDriver != null) {
      boltDriver.close();
    }
    if (control != null) {
      control.close();
    }
  }

  /** Returns the clients of this generator's consumer sets, of which there is at least one. */
  List<RaftGraphClient> getConsumerClients() {
    int setCount = Math.max(1, options.generator().getSize(options.consumerSetCount()));
    return getClients(
        CONSUMER_PURPOSE,
        setCount * options.consumersPerSet(),
        Math.max(1, isFullFanout() ? getThreadCount() / 2 : getThreadCount() / 4),
        LatencySeries.FAILURE_LATENCY,
        applicationToken);
  }

  private List<RaftGraphClient> getClients(
      String purpose, int clientCount, int threadCount, Duration timeout, @Nullable String token) {
    return clientGroups
        .computeIfAbsent(
            purpose,
            _ ->
                new ClientGroup(
                    (token == null ? clientBuilders.get() : clientBuilders.get().setToken(token))
                        .setBulk(purpose.equals(LOADER_PURPOSE))
                        .setTimeout(timeout)
                        .setMaxInFlightBytes(MAX_IN_FLIGHT_BYTES),
                    clientCount,
                    new ClientThreads(
                        threadCount,
                        purpose.equals(CONSUMER_PURPOSE) ? CONSUMER_POLL_INTERVAL : Duration.ZERO)))
        .getClients();
  }

  private String createApplicationToken() {
    return getAdminClient()
        .call(
            CredentialServiceGrpc.getCreateCredentialMethod(),
            CreateCredentialRequest.newBuilder()
                .setName("payments")
                .addRoles(AccessRole.ROLE_READ)
                .addRoles(AccessRole.ROLE_WRITE)
                .addRoles(AccessRole.ROLE_STREAM)
                .build())
        .getToken();
  }

  /** Requests cost most of the generator's CPU. See journal/client-and-generator.md. */
  private int getRequestThreadCount() {
    if (isFullFanout()) {
      return Math.ceilDiv(getThreadCount(), 2);
    }
    // The packets of 60 clients cost so much that the consumers' threads must share one core.
    return Math.max(
        1, options.variant().isProduction() ? getThreadCount() * 7 / 8 : getThreadCount() * 3 / 4);
  }

  private boolean isFullFanout() {
    return options.consumersPerSet() == 1;
  }

  private int getThreadCount() {
    return options.threadCount() > 0
        ? options.threadCount()
        : Math.min(MAX_DEFAULT_THREADS, cpuPlan.getGeneratorCoreCount());
  }
}
