package io.raftgraph.server;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.netty.channel.EventLoop;
import io.raftgraph.engine.Engine;
import io.raftgraph.engine.archive.RestoreArea;
import io.raftgraph.engine.runtime.Endpoints;
import io.raftgraph.engine.runtime.NodeConfig;
import io.raftgraph.engine.runtime.Platform;
import io.raftgraph.engine.runtime.RequestContext;
import io.raftgraph.protocol.RaftGraphException;
import io.raftgraph.protocol.v1.ClusterMap;
import io.raftgraph.protocol.v1.DescribeNodeRequest;
import io.raftgraph.protocol.v1.DescribeNodeResponse;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.InitRequest;
import io.raftgraph.protocol.v1.InitResponse;
import io.raftgraph.protocol.v1.NodeInfo;
import io.raftgraph.protocol.v1.PrepareInitRequest;
import io.raftgraph.protocol.v1.PrepareInitResponse;
import io.raftgraph.server.config.HostPort;
import io.raftgraph.server.config.ServerConfig;
import io.raftgraph.server.config.ServerSettings;
import io.raftgraph.server.loop.ServerLoop;
import io.raftgraph.server.peer.DiscoveryHistory;
import io.raftgraph.server.peer.PeerSockets;
import io.raftgraph.server.security.InitPermit;
import java.security.SecureRandom;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides how the engine starts: from the data directory, as a founding member named by {@code
 * admin init}, or as an empty member of the cluster that a seed describes. Thread-safe.
 */
final class EngineStarter {
  private static final Logger LOG = LoggerFactory.getLogger(EngineStarter.class);
  private static final long SEED_POLL_MS = 500;
  private static final long FIRST_SEED_TIMEOUT_SECONDS = 5;
  private static final long INIT_WINDOW_NS = TimeUnit.MINUTES.toNanos(1);

  private final ServerConfig config;
  private final NodeConfig nodeConfig;
  private final Platform platform;
  private final long initNonce = new SecureRandom().nextLong();

  private final InitPreparation preparation;
  private final InitPermit permit;
  private final RestoreArea restoreArea;

  private final CompletableFuture<Supplier<Engine>> decision = new CompletableFuture<>();
  private final CompletableFuture<Boolean> serving = new CompletableFuture<>();
  private long joinAllowedAtNs = System.nanoTime();
  private Set<Integer> preparedNodeIds = Set.of();
  private long reservationEndNs = System.nanoTime();
  private volatile @Nullable ClusterMap foundingMap;

  /** The nodes of a new cluster, which are polled like seeds. */
  private volatile List<HostPort> foundingPeers;

  private volatile boolean isFounder;
  private volatile long clusterId;
  private volatile boolean isMemberOfSeedCluster;

  EngineStarter(ServerConfig config, int loopCount, Platform platform) {
    this.config = config;
    this.nodeConfig = new NodeConfig(config.getNodeId(), loopCount, config.settings());
    this.platform = platform;
    preparation = new InitPreparation(platform);
    permit = new InitPermit(config.getDataDirectory());
    restoreArea =
        new RestoreArea(
            platform.getFileSystem(),
            config.settings(),
            task -> platform.runInBackground(Platform.Pool.MAINTENANCE, task));
    foundingPeers = preparation.getPeers();
    Engine.loadClusterMap(nodeConfig, platform)
        .ifPresent(map -> selectCluster(map, () -> Engine.open(nodeConfig, platform)));
  }

  /** Returns 0 until the node is in a cluster. */
  long getClusterId() {
    return clusterId;
  }

  /** Returns the handlers of {@code NodeService}. */
  Endpoints createEndpoints() {
    Endpoints endpoints = new Endpoints();
    DescribeNodeResponse description =
        DescribeNodeResponse.newBuilder()
            .setNode(config.createNodeInfo())
            .setClusterName(config.getClusterName())
            .setMaxFeatureLevel(nodeConfig.featureRange().max())
            .build();
    endpoints.register(
        DescribeNodeRequest.class,
        (_, context) -> context.respond(description.toBuilder().setClusterId(clusterId).build()));
    endpoints.register(PrepareInitRequest.class, this::prepareInit);
    endpoints.register(InitRequest.class, this::initialize);
    new RestoreEndpoints(restoreArea, platform, this::requireUndecided).install(endpoints);
    return endpoints;
  }

  /**
   * Returns whether the data directory or a seed shows that this node is in a cluster. Blocks until
   * that is known, all seeds have been asked, or a timeout.
   */
  boolean findExistingCluster(PeerSockets sockets, EventLoop loop) {
    if (!decision.isDone()) {
      CompletableFuture<?>[] attempts =
          config.settings().get(ServerSettings.SEEDS).stream()
              .map(seed -> querySeed(sockets, loop, seed))
              .toArray(CompletableFuture<?>[]::new);
      CompletableFuture.anyOf(decision, CompletableFuture.allOf(attempts))
          .completeOnTimeout(false, FIRST_SEED_TIMEOUT_SECONDS, TimeUnit.SECONDS)
          .join();
    }
    return decision.isDone() || isMemberOfSeedCluster;
  }

  /** Blocks until the node has a cluster, and returns its engine. */
  Engine awaitEngine(PeerSockets sockets, EventLoop loop) {
    if (!decision.isDone()) {
      List<HostPort> seeds = config.settings().get(ServerSettings.SEEDS);
      LOG.info(
          "the data directory is empty; waiting for 'raftgraph admin init', or until a cluster at the seeds {} has node {}",
          seeds,
          config.getNodeId());
      pollSeeds(sockets, loop, () -> !decision.isDone());
    }
    Supplier<Engine> engineFactory = decision.join();
    restoreArea.close();
    Engine engine = engineFactory.get();
    if (foundingMap != null && foundingMap.getInitNoncesList().contains(initNonce)) {
      sockets.getDiscoveryHistory().markComplete();
    }
    preparation.deleteFiles();
    permit.revoke();
    return engine;
  }

  /** Asks the seeds periodically on {@code loop}, until {@code isNeeded} returns false. */
  void pollSeeds(PeerSockets sockets, EventLoop loop, BooleanSupplier isNeeded) {
    List<HostPort> seeds = config.settings().get(ServerSettings.SEEDS);
    CompletableFuture<Boolean> ended = new CompletableFuture<>();
    var polling =
        loop.scheduleWithFixedDelay(
            () -> {
              if (isNeeded.getAsBoolean()) {
                Stream.concat(seeds.stream(), foundingPeers.stream())
                    .distinct()
                    .forEach(address -> querySeed(sockets, loop, address));
              } else {
                ended.complete(true);
              }
            },
            0,
            SEED_POLL_MS,
            TimeUnit.MILLISECONDS);
    ended.thenRun(() -> polling.cancel(false));
  }

  /** Returns whether this process took part in creating the cluster. */
  boolean isFounder() {
    return isFounder;
  }

  /** Returns whether the node is permitted to create a cluster, or has just created one. */
  boolean acceptsRootToken() {
    // In this order, because isFounder is set before the decision.
    return (permit.isGranted() && !decision.isDone()) || isFounder;
  }

  /** Answers the {@code Init} call, if there was one. */
  void onServing() {
    serving.complete(true);
  }

  @CanIgnoreReturnValue
  private CompletableFuture<Boolean> querySeed(PeerSockets sockets, EventLoop loop, HostPort seed) {
    return sockets.querySeed(
        loop,
        seed,
        (map, isFirstProcess) -> joinIfMember(map, isFirstProcess, sockets.getDiscoveryHistory()));
  }

  private synchronized void joinIfMember(
      ClusterMap map, boolean isFirstProcess, DiscoveryHistory history) {
    boolean isMember =
        map.getNodesList().stream().anyMatch(node -> node.getId() == config.getNodeId());
    isMemberOfSeedCluster |= isMember;
    Optional<Long> ownNonce =
        map.getInitNoncesList().stream().filter(nonce -> canFoundCluster(map, nonce)).findAny();
    if (isMember && ownNonce.isPresent()) {
      foundCluster(map, ownNonce.get(), isOlderThanCluster(map, ownNonce.get()));
    } else if (isFirstProcess && mustFetchMap(map)) {
      foundingPeers = listPeerAddresses(map);
      if (history.isConfirmedByAll(map, config.getNodeId())) {
        selectCluster(map, () -> Engine.resumeCreation(nodeConfig, platform, map));
      }
    } else if (isMember && System.nanoTime() - joinAllowedAtNs >= 0) {
      selectCluster(map, () -> Engine.join(nodeConfig, platform, map));
    }
  }

  private synchronized void prepareInit(PrepareInitRequest request, RequestContext context) {
    requireUndecided();
    restoreArea.checkFounding(request.getRestoredClusterId());
    List<HostPort> peers = parsePeerAddresses(request.getPeerAddressesList());
    reserveForNodes(new TreeSet<>(request.getNodesList()));
    preparation.store(initNonce, peers);
    foundingPeers = peers;
    // Otherwise repeated calls would keep an emptied node out of its cluster.
    if (!isMemberOfSeedCluster) {
      joinAllowedAtNs = System.nanoTime() + INIT_WINDOW_NS;
    }
    context.respond(PrepareInitResponse.newBuilder().setNonce(initNonce).build());
  }

  private List<HostPort> parsePeerAddresses(List<String> addresses) {
    try {
      return addresses.stream()
          .filter(address -> !address.equals(config.createNodeInfo().getPeerAddress()))
          .map(HostPort::parse)
          .toList();
    } catch (IllegalArgumentException e) {
      throw new RaftGraphException(ErrorCode.INVALID_ARGUMENT, "peer_addresses: " + e.getMessage());
    }
  }

  /**
   * The lowest node orders commands with equal {@code nodeIds}; others could each get some nodes.
   */
  private void reserveForNodes(Set<Integer> nodeIds) {
    long remainingNs = reservationEndNs - System.nanoTime();
    if (remainingNs > 0 && !nodeIds.equals(preparedNodeIds)) {
      throw new RaftGraphException(
          ErrorCode.CONDITION_FAILED,
          "another 'admin init' has prepared node %d for a cluster of the nodes %s; if that command has ended, retry in %d s"
              .formatted(
                  config.getNodeId(),
                  preparedNodeIds,
                  TimeUnit.NANOSECONDS.toSeconds(remainingNs) + 1));
    }
    preparedNodeIds = nodeIds;
    reservationEndNs = System.nanoTime() + INIT_WINDOW_NS;
  }

  private synchronized void initialize(InitRequest request, RequestContext context) {
    // The map may have arrived through a seed first.
    if (!request.getClusterMap().equals(foundingMap)) {
      requireUndecided();
    }
    if (!canFoundCluster(request.getClusterMap(), request.getNonce())
        || !request.getClusterMap().getNodesList().contains(config.createNodeInfo())) {
      throw new RaftGraphException(
          ErrorCode.INVALID_ARGUMENT,
          "node "
              + config.getNodeId()
              + " is not in cluster_map, or since PrepareInit has lost its data directory or, with replica_count 1, been rebooted");
    }
    if (mustFetchMap(request.getClusterMap())) {
      LOG.info(
          "received Init; waiting for the map from the peer.advertised_address of another node");
      foundingPeers = listPeerAddresses(request.getClusterMap());
    } else {
      foundCluster(request.getClusterMap(), request.getNonce(), true);
    }
    serving.thenRunAsync(
        () -> context.respond(InitResponse.getDefaultInstance()),
        ServerLoop.getCurrent().getIoLoop());
  }

  /**
   * After a restart, the disk may be a copy from before saved writes. Only another replica can then
   * refuse an empty log, so {@code nonce} founds a lone replica only if it is provably unused.
   */
  private boolean canFoundCluster(ClusterMap map, long nonce) {
    return nonce == initNonce
        || preparation.isUnusedNonce(nonce)
        || (preparation.isEarlierNonce(nonce) && map.getReplicaCount() > 1);
  }

  /**
   * Returns whether this node founds its replicas only with a map from a peer, so that {@link
   * DiscoveryHistory} can prove to a later process that it has not. The lowest node has the map
   * first.
   */
  private boolean mustFetchMap(ClusterMap map) {
    return map.getReplicaCount() == 1
        && map.getInitNoncesCount() > 0
        && map.getNodesList().contains(config.createNodeInfo())
        && map.getNodesList().stream().anyMatch(node -> node.getId() < config.getNodeId());
  }

  private List<HostPort> listPeerAddresses(ClusterMap map) {
    return parsePeerAddresses(map.getNodesList().stream().map(NodeInfo::getPeerAddress).toList());
  }

  private void foundCluster(ClusterMap map, long nonce, boolean isNewCluster) {
    if (!decision.isDone()) {
      foundingMap = map;
      isFounder = isNewCluster;
      selectCluster(
          map,
          () ->
              isOlderThanCluster(map, nonce)
                  ? Engine.create(nodeConfig, platform, map)
                  : Engine.resumeCreation(nodeConfig, platform, map));
    }
  }

  /** Returns whether {@code map} is the first, and was prepared with this process. */
  private boolean isOlderThanCluster(ClusterMap map, long nonce) {
    return nonce == initNonce
        && map.getVersion() == 1
        && map.getNodesList().contains(config.createNodeInfo());
  }

  private synchronized void selectCluster(ClusterMap map, Supplier<Engine> engineFactory) {
    if (!decision.isDone()) {
      clusterId = map.getClusterId();
      decision.complete(engineFactory);
    }
  }

  private void requireUndecided() {
    if (decision.isDone()) {
      throw new RaftGraphException(
          ErrorCode.CONDITION_FAILED,
          "node "
              + config.getNodeId()
              + " is already in a cluster; a cluster is created only once");
    }
  }
}
