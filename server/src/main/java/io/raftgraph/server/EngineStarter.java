package io.raftgraph.server;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.netty.channel.EventLoop;
import io.raftgraph.engine.Engine;
import io.raftgraph.engine.archive.RestoreArea;
import io.raftgraph.engine.runtime.Endpoints;
import io.raftgraph.engine.runtime.NodeConfig;
import io.raftgraph.engine.runtime.Platform;
import io.raftgraph.engine.runtime.RequestContext;
import io.raftgraph.protocol.v1.ClusterMap;
import io.raftgraph.protocol.v1.DescribeNodeRequest;
import io.raftgraph.protocol.v1.DescribeNodeResponse;
import io.raftgraph.protocol.v1.InitRequest;
import io.raftgraph.protocol.v1.InitResponse;
import io.raftgraph.protocol.v1.PrepareInitRequest;
import io.raftgraph.protocol.v1.PrepareInitResponse;
import io.raftgraph.server.config.HostPort;
import io.raftgraph.server.config.ServerConfig;
import io.raftgraph.server.config.ServerSettings;
import io.raftgraph.server.founding.FoundingProtocol;
import io.raftgraph.server.founding.FoundingProtocol.Decision;
import io.raftgraph.server.loop.ServerLoop;
import io.raftgraph.server.peer.PeerSockets;
import io.raftgraph.server.security.InitPermit;
import java.security.SecureRandom;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Connects the {@link FoundingProtocol} to {@code NodeService} and the seeds, and starts the engine
 * as it decides. Thread-safe.
 */
final class EngineStarter {
  private static final Logger LOG = LoggerFactory.getLogger(EngineStarter.class);
  private static final long FIRST_SEED_TIMEOUT_SECONDS = 5;

  private final ServerConfig config;
  private final NodeConfig nodeConfig;
  private final Platform platform;
  private final FoundingProtocol protocol;
  private final InitPermit permit;
  private final RestoreArea restoreArea;
  private final CompletableFuture<Decision> decision;
  private final CompletableFuture<Boolean> serving = new CompletableFuture<>();

  EngineStarter(ServerConfig config, int loopCount, Platform platform) {
    this.config = config;
    this.nodeConfig = new NodeConfig(config.getNodeId(), loopCount, config.settings());
    this.platform = platform;
    protocol =
        new FoundingProtocol(
            config.createNodeInfo(),
            platform.getFileSystem(),
            platform.getWitnessFileSystem(),
            platform::getMonotonicTimeNs,
            new SecureRandom().nextLong());
    decision = protocol.getDecision();
    permit = new InitPermit(config.getDataDirectory());
    restoreArea =
        new RestoreArea(
            platform.getFileSystem(),
            config.settings(),
            task -> platform.runInBackground(Platform.Pool.MAINTENANCE, task));
    Engine.loadClusterMap(nodeConfig, platform).ifPresent(protocol::selectStoredMap);
  }

  /** Returns 0 until the node is in a cluster. */
  long getClusterId() {
    return protocol.getClusterId();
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
        (_, context) ->
            context.respond(description.toBuilder().setClusterId(getClusterId()).build()));
    endpoints.register(PrepareInitRequest.class, this::prepareInit);
    endpoints.register(InitRequest.class, this::initialize);
    new RestoreEndpoints(restoreArea, platform, protocol::requireUndecided).install(endpoints);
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
    return decision.isDone() || protocol.isMemberOfSeedCluster();
  }

  /** Blocks until the node has a cluster, and returns its engine. */
  Engine awaitEngine(PeerSockets sockets, EventLoop loop) {
    if (!decision.isDone()) {
      List<HostPort> seeds = config.settings().get(ServerSettings.SEEDS);
      LOG.info(
          "the data directory is empty; waiting for 'raftgraph admin init', or until a cluster at the seeds {} has node {}",
          seeds,
          config.getNodeId());
      pollSeeds(sockets, loop, List.of(), () -> !decision.isDone());
    }
    Decision start = decision.join();
    restoreArea.close();
    Engine engine =
        switch (start.mode()) {
          case OPEN -> Engine.open(nodeConfig, platform);
          case CREATE -> Engine.create(nodeConfig, platform, start.map());
          case RESUME_CREATION -> Engine.resumeCreation(nodeConfig, platform, start.map());
          case JOIN -> Engine.join(nodeConfig, platform, start.map());
        };
    protocol.finishStart(sockets.getDiscoveryHistory());
    permit.revoke();
    return engine;
  }

  /**
   * Asks the seeds and {@code knownPeers} periodically on {@code loop}, until {@code isNeeded}
   * returns false.
   */
  void pollSeeds(
      PeerSockets sockets, EventLoop loop, List<HostPort> knownPeers, BooleanSupplier isNeeded) {
    List<HostPort> seeds = config.settings().get(ServerSettings.SEEDS);
    CompletableFuture<Boolean> ended = new CompletableFuture<>();
    var polling =
        loop.scheduleWithFixedDelay(
            () -> {
              if (isNeeded.getAsBoolean()) {
                Stream.of(seeds, knownPeers, protocol.getFoundingPeers())
                    .flatMap(Collection::stream)
                    .distinct()
                    .forEach(address -> querySeed(sockets, loop, address));
              } else {
                ended.complete(true);
              }
            },
            0,
            FoundingProtocol.SEED_POLL_INTERVAL_MS,
            TimeUnit.MILLISECONDS);
    ended.thenRun(() -> polling.cancel(false));
  }

  /** Returns whether this process took part in creating the cluster. */
  boolean isFounder() {
    return protocol.isFounder();
  }

  /** Returns whether the node is permitted to create a cluster, or has just created one. */
  boolean acceptsRootToken() {
    // In this order, because isFounder is set before the decision.
    return (permit.isGranted() && !decision.isDone()) || isFounder();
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
        (map, isFirstProcess) ->
            protocol.acceptSeedMap(
                map, isFirstProcess, sockets.getDiscoveryHistory(), restoreArea));
  }

  private void prepareInit(PrepareInitRequest request, RequestContext context) {
    protocol.requireUndecided();
    restoreArea.checkFounding(request.getRestoredClusterId());
    context.respond(
        PrepareInitResponse.newBuilder().setNonce(protocol.prepareInit(request)).build());
  }

  private void initialize(InitRequest request, RequestContext context) {
    ClusterMap map = request.getClusterMap();
    if (decision.isDone()) {
      protocol.acceptInit(request);
    } else {
      restoreArea.beginFounding(
          map.getRestoreEpoch() == 0 ? 0 : map.getClusterId(), () -> protocol.acceptInit(request));
    }
    serving.thenRunAsync(
        () -> context.respond(InitResponse.getDefaultInstance()),
        ServerLoop.getCurrent().getIoLoop());
  }
}
