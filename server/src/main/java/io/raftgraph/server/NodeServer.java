package io.raftgraph.server;

import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.raftgraph.engine.Engine;
import io.raftgraph.engine.runtime.Endpoints;
import io.raftgraph.engine.runtime.Settings;
import io.raftgraph.engine.runtime.Topology;
import io.raftgraph.graph.state.WriteWarmUp;
import io.raftgraph.protocol.v1.ClusterMap;
import io.raftgraph.protocol.v1.NodeInfo;
import io.raftgraph.server.api.ApiContext;
import io.raftgraph.server.api.ReceiveBudget;
import io.raftgraph.server.api.RequestDispatcher;
import io.raftgraph.server.api.RequestMetrics;
import io.raftgraph.server.api.SendBudget;
import io.raftgraph.server.audit.AuditLog;
import io.raftgraph.server.bolt.BoltServer;
import io.raftgraph.server.config.HostPort;
import io.raftgraph.server.config.NodeDirectories;
import io.raftgraph.server.config.ServerConfig;
import io.raftgraph.server.config.ServerSettings;
import io.raftgraph.server.cypher.NodeCypherService;
import io.raftgraph.server.grpc.GrpcServer;
import io.raftgraph.server.http.HttpServer;
import io.raftgraph.server.loop.Pacer;
import io.raftgraph.server.loop.ServerLoops;
import io.raftgraph.server.loop.ThreadScheduling;
import io.raftgraph.server.metrics.ProcessMetrics;
import io.raftgraph.server.metrics.ReplicaMetrics;
import io.raftgraph.server.metrics.ShardMetrics;
import io.raftgraph.server.peer.PeerSockets;
import io.raftgraph.server.security.AccessTokens;
import io.raftgraph.server.security.Authenticator;
import io.raftgraph.server.security.CredentialLease;
import io.raftgraph.server.security.CredentialStore;
import io.raftgraph.server.security.NodeCertificate;
import io.raftgraph.server.security.TlsContexts;
import io.raftgraph.server.stream.GrpcStreamHandlers;
import io.raftgraph.server.stream.HttpSubscriber;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The node of this process. It has no clean-shutdown state on disk: every start recovers as from a
 * crash, and {@link #drain} only spares clients the failover.
 */
public final class NodeServer {
  private static final Logger LOG = LoggerFactory.getLogger(NodeServer.class);
  private static final long DRAIN_POLL_NS = TimeUnit.MILLISECONDS.toNanos(20);

  /** The time beyond the shutdown timeout in which unfinished Cypher commits are answered. */
  private static final long COMMIT_REPLY_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(2);

  /** The requests that are being received take at most this fraction of the heap's size. */
  private static final int RECEIVE_BUDGET_DIVISOR = 16;

  private static final long MIN_RECEIVE_BUDGET_BYTES = 16 << 20;

  /** Unread responses take at most this fraction of the heap size. */
  private static final int SEND_BUDGET_DIVISOR = 4;

  private static final long MAX_SEND_BUDGET_BYTES = 512 << 20;

  private final ServerConfig config;
  private final NodeDirectories directories;
  private final PrometheusMeterRegistry registry =
      new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
  private final RequestMetrics requestMetrics = new RequestMetrics();
  private final ServerPlatform platform;
  private final EngineStarter starter;
  private final ApiContext api;
  private final NodeCypherService cypher;
  private final GrpcServer grpcServer;
  private final BoltServer boltServer;
  private final ReadinessMonitor readiness;
  private volatile @Nullable Engine runningEngine;

  /**
   * Locks the data directory and starts the event loops.
   *
   * @throws ConfigurationException if a directory or a certificate cannot be used
   */
  public NodeServer(ServerConfig config) {
    this.config = config;
    Settings settings = config.settings();
    TlsContexts tls = TlsContexts.load(config);
    directories = NodeDirectories.open(config);
    ServerLoops loops =
        new ServerLoops(
            settings.get(ServerSettings.EVENT_LOOPS),
            new Pacer(settings.get(ServerSettings.CYCLE_INTERVAL)));
    loops.registerMetrics(registry);
    platform = new ServerPlatform(loops, directories, registry);
    Thread.setDefaultUncaughtExceptionHandler((_, failure) -> platform.halt(failure));
    starter = new EngineStarter(config, loops.size(), platform);
    Endpoints nodeEndpoints = starter.createEndpoints();
    AuditLog auditLog =
        new AuditLog(
            config
                .findPath(ServerSettings.AUDIT_DIRECTORY)
                .orElse(directories.getDataDirectory().resolve("audit")),
            settings.get(ServerSettings.AUDIT_SIZE),
            config.getNodeId());
    auditLog.registerMetrics(registry);
    api =
        new ApiContext(
            settings,
            starter::getClusterId,
            platform::getRecoveryPlans,
            loops,
            IntStream.range(0, loops.size())
                .mapToObj(
                    index ->
                        new RequestDispatcher(
                            loops.get(index),
                            settings,
                            nodeEndpoints,
                            auditLog,
                            requestMetrics,
                            registry))
                .toList(),
            new Authenticator(
                settings.get(ServerSettings.ROOT_TOKEN_HASH),
                new CredentialLease(
                    settings.get(ServerSettings.CREDENTIAL_TIMEOUT), platform::getMonotonicTimeNs),
                settings.get(ServerSettings.ALLOW_UNCONFIRMED_RECOVERY)),
            auditLog,
            new ReceiveBudget(
                Math.max(
                    MIN_RECEIVE_BUDGET_BYTES,
                    Runtime.getRuntime().maxMemory() / RECEIVE_BUDGET_DIVISOR)),
            new SendBudget(
                Math.min(
                    MAX_SEND_BUDGET_BYTES, Runtime.getRuntime().maxMemory() / SEND_BUDGET_DIVISOR)),
            tls);
    cypher =
        new NodeCypherService(settings, api.authenticator(), api.dispatchers(), auditLog, registry);
    grpcServer = new GrpcServer(api, GrpcStreamHandlers.createHandlers(api));
    boltServer = new BoltServer(api, cypher, config.getBoltAddress());
    readiness = new ReadinessMonitor(loops.size(), grpcServer::setReady);
  }

  /**
   * Starts to listen, and returns once the node is in a cluster and serves requests.
   *
   * @throws ConfigurationException if an address cannot be bound
   */
  public void start() {
    PeerSockets sockets = new PeerSockets(config, api.tls(), api.authenticator());
    if (api.authenticator().isEnabled()
        && !starter.findExistingCluster(sockets, api.loops().get(0).getIoLoop())) {
      api.authenticator().allowBootstrapWhile(starter::acceptsRootToken);
    }
    grpcServer.start();
    HttpServer.start(
        api,
        new HttpServer.Sources(
            readiness::isReady, registry::scrape, HttpSubscriber::openStream, cypher));
    boltServer.start(registry);
    Engine engine = starter.awaitEngine(sockets, api.loops().get(0).getIoLoop());
    engine.getNode().setBoltAddress(config.getBoltAddress());
    watchMembership(engine.getNode().getControlLoop().getTopology());
    CredentialStore.install(
        engine, api.authenticator(), starter.isFounder(), AccessTokens::generateToken);
    // Peers refuse a replacement on a new host until replace-node has described it.
    starter.pollSeeds(
        sockets,
        api.loops().get(0).getIoLoop(),
        listMetadataPeers(engine.getNode().getControlLoop().getTopology().getClusterMap()),
        api.authenticator()::needsSeedAdminDigests);
    engine
        .getNode()
        .getLoops()
        .forEach(
            loop ->
                readiness.watchLoop(
                    loop, engine.getReplicas(loop), api.authenticator()::acceptsTokens));
    WitnessMonitor.install(engine, directories);
    ReplicaOpening.awaitReplicas(engine, grpcServer::startAcceptingBatches);
    ShardMetrics shardMetrics = new ShardMetrics(config.settings());
    ReplicaMetrics.install(engine, shardMetrics);

    cypher.attachEngine(engine);
    platform.startEngine(engine, sockets);
    runningEngine = engine;
    registry.getPrometheusRegistry().register(requestMetrics);
    registry.getPrometheusRegistry().register(shardMetrics);
    ProcessMetrics.register(registry, directories.getDataDirectory());
    starter.onServing();
    NodeCertificate certificate = api.tls() == null ? null : api.tls().certificate();
    NodeCertificate.registerExpiryGauge(certificate, registry);
    if (certificate == null) {
      ConnectionWarmUp.start(config.settings().get(ServerSettings.GRPC.listenAddress()).resolve());
    } else {
      certificate.scheduleExpiryWarnings(api.loops().get(0).getIoLoop());
    }
    if (starter.isFounder() && api.loops().size() == Runtime.getRuntime().availableProcessors()) {
      startWriteWarmUp();
    }
    NodeInfo node = config.createNodeInfo();
    LOG.info(
        "node {} of cluster {} serves gRPC at {} and HTTP at {} with {} event loops",
        node.getId(),
        config.getClusterName(),
        node.getGrpcAddress(),
        node.getHttpAddress(),
        api.loops().size());
  }

  private List<HostPort> listMetadataPeers(ClusterMap map) {
    return map.getNodesList().stream()
        .filter(node -> node.getId() != config.getNodeId())
        .filter(node -> map.getMetadataGroup().getNodesList().contains(node.getId()))
        .map(node -> HostPort.parse(node.getPeerAddress()))
        .toList();
  }

  private void watchMembership(Topology topology) {
    NodeInfo self = config.createNodeInfo();
    Topology.Listener listener =
        new Topology.Listener() {
          @Override
          public void onMapChanged() {
            api.authenticator()
                .setInClusterMap(
                    topology.getClusterMap().getNodesList().stream()
                        .anyMatch(
                            node ->
                                node.getId() == self.getId()
                                    && node.getPeerAddress().equals(self.getPeerAddress())));
          }
        };
    topology.addListener(listener);
    listener.onMapChanged();
  }

  /** Hands over all leaderships and finishes the admitted requests. The process can then exit. */
  public void drain() {
    long timeoutNs = config.settings().get(ServerSettings.SHUTDOWN_TIMEOUT).toNanos();
    long deadlineNs = System.nanoTime() + timeoutNs;
    readiness.markStopping();
    Engine engine = runningEngine;
    if (engine == null) {
      return;
    }
    LOG.info("handing over leadership before stopping");
    CompletableFuture<Boolean> handover = new CompletableFuture<>();
    engine.handOverLeadership(() -> handover.complete(true));
    handover.completeOnTimeout(false, timeoutNs, TimeUnit.NANOSECONDS).join();
    grpcServer.stopAccepting();
    api.dispatchers().forEach(RequestDispatcher::stopAdmitting);
    cypher.stopAdmitting();
    awaitIdle(
        () ->
            requestMetrics.getPendingCount() == 0
                && isCypherIdle()
                && api.sendBudget().isUnused()
                && !grpcServer.hasOpenUnaryCalls(),
        deadlineNs);
    if (!isCypherIdle()) {
      cypher.abandonCommits();
      awaitIdle(this::isCypherIdle, System.nanoTime() + COMMIT_REPLY_TIMEOUT_NS);
    }
    grpcServer
        .closeBatchStreams()
        .completeOnTimeout(null, deadlineNs - System.nanoTime(), TimeUnit.NANOSECONDS)
        .join();
    LOG.info("stopped");
  }

  private boolean isCypherIdle() {
    return cypher.isIdle() && !boltServer.isResponding();
  }

  /**
   * A response is uncounted between two of its stages, and a small HTTP one always, so one idle
   * poll is not enough.
   */
  private static void awaitIdle(BooleanSupplier isIdle, long deadlineNs) {
    int idlePollCount = 0;
    do {
      LockSupport.parkNanos(DRAIN_POLL_NS);
      idlePollCount = isIdle.getAsBoolean() ? idlePollCount + 1 : 0;
    } while (idlePollCount < 2 && System.nanoTime() - deadlineNs < 0);
  }

  /**
   * A new cluster is idle until its first import, which then saturates the CPUs and starves the
   * compiler. Nodes that share their CPUs skip this. See journal/import.md.
   */
  private static void startWriteWarmUp() {
    ThreadScheduling.createLowPriorityBuilder().name("write-warm-up").start(WriteWarmUp::runRounds);
  }
}
