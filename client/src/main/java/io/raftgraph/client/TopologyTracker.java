package io.raftgraph.client;

import io.grpc.ConnectivityState;
import io.grpc.ManagedChannel;
import io.grpc.Status;
import io.grpc.netty.shaded.io.netty.channel.EventLoop;
import io.raftgraph.protocol.GrpcErrors;
import io.raftgraph.protocol.RaftGraphException;
import io.raftgraph.protocol.v1.ClusterServiceGrpc;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.ErrorDetail;
import io.raftgraph.protocol.v1.RoutingRequest;
import io.raftgraph.protocol.v1.RoutingResponse;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Keeps the routing table current. Only {@link #getTopology} may be called outside the loop. */
final class TopologyTracker {
  /** The time after which a search also asks the next node. */
  private static final long HEDGE_DELAY_MS = 100;

  /** The time for which a search waits for further nodes after an isolated one has answered. */
  private static final long ISOLATED_FALLBACK_DELAY_MS = 1000;

  /** A table of this age is replaced even by a lower version: versions restart with a cluster. */
  private static final long VERSION_VALIDITY_MS = 2000;

  private static final long RECONNECT_INTERVAL_MS = 100;
  private static final long POLL_INTERVAL_MS = 1000;

  private static final long UNKNOWN_OFFSET = Long.MIN_VALUE;

  private final EventLoop loop;
  private final ChannelPool channels;
  private final List<String> seedAddresses;
  private final long timeoutMs;

  /** The addresses of nodes that reached no leader, in the order of their last failures. */
  private final Set<String> isolatedAddresses = new LinkedHashSet<>();

  private volatile Topology topology = new Topology(RoutingResponse.getDefaultInstance());

  /** The last reported {@code cluster_time_ms} minus the monotonic time of its receipt. */
  private volatile long clusterTimeOffsetMs = UNKNOWN_OFFSET;

  private long updateTimeMs;
  private long searchStartMs = Long.MIN_VALUE;
  private long nextPollMs = Long.MIN_VALUE;
  private long nextReconnectMs = Long.MIN_VALUE;
  private @Nullable ErrorDetail searchError;
  private CompletableFuture<String> search = CompletableFuture.completedFuture("");

  TopologyTracker(
      EventLoop loop, ChannelPool channels, List<String> seedAddresses, long timeoutMs) {
    this.loop = loop;
    this.channels = channels;
    this.seedAddresses = seedAddresses;
    this.timeoutMs = timeoutMs;
  }

  Topology getTopology() {
    return topology;
  }

  /** Returns the last reported time plus the time since, or 0 if there is none. Thread-safe. */
  long getClusterTimeMs() {
    long offsetMs = clusterTimeOffsetMs;
    return offsetMs == UNKNOWN_OFFSET ? 0 : MonotonicClock.getTimeMs() + offsetMs;
  }

  void recordClusterTime(long clusterTimeMs, long nowMs) {
    if (clusterTimeMs != 0) {
      clusterTimeOffsetMs = clusterTimeMs - nowMs;
    }
  }

  /** Returns why the last search failed, or null if a node has sent its table since. */
  @Nullable ErrorDetail getSearchError() {
    return searchError;
  }

  /** Refreshes a table that is a second old, because index nodes change without a new version. */
  void pollTopology(long nowMs) {
    if (nowMs >= nextPollMs) {
      nextPollMs = nowMs + POLL_INTERVAL_MS;
      refreshTopology();
    }
  }

  /** Refreshes the table unless a refresh has started within {@code minAgeMs}. */
  void refreshTopologyIfOlder(long minAgeMs, long nowMs) {
    if (nowMs - minAgeMs >= searchStartMs) {
      refreshTopology();
    }
  }

  /** Fetches the table from a random responsive node. Concurrent callers share one search. */
  CompletableFuture<String> refreshTopology() {
    if (search.isDone()) {
      searchStartMs = MonotonicClock.getTimeMs();
      List<String> addresses = listAddresses();
      Collections.shuffle(addresses);
      search = new Search(addresses, false).askNextNode();
    }
    return search;
  }

  /**
   * Returns the address of a node that has just answered, preferring nodes that are not isolated,
   * and then the seed addresses.
   */
  CompletableFuture<String> findResponsiveAddress() {
    reconnectFailedChannels();
    List<String> addresses = listAddresses();
    isolatedAddresses.retainAll(addresses);
    addresses.removeAll(isolatedAddresses);
    addresses.addAll(isolatedAddresses);
    return new Search(addresses, true).askNextNode();
  }

  /** Makes {@link #findResponsiveAddress} ask {@code address} last. */
  void markIsolated(String address) {
    isolatedAddresses.remove(address);
    isolatedAddresses.add(address);
  }

  /**
   * Makes the next call to each failed node wait for a new connection. gRPC would fail it at once,
   * and its backoff grows to two minutes.
   */
  void reconnectFailedChannels() {
    long nowMs = MonotonicClock.getTimeMs();
    if (nowMs < nextReconnectMs) {
      return;
    }
    for (String address : listAddresses()) {
      ManagedChannel channel = channels.getChannel(address);
      if (channel.getState(false) == ConnectivityState.TRANSIENT_FAILURE) {
        nextReconnectMs = nowMs + RECONNECT_INTERVAL_MS;
        channel.enterIdle();
      }
    }
  }

  /** Fetches the table from the node at {@code address}. */
  CompletableFuture<Void> fetchTopology(String address, long fetchTimeoutMs) {
    return fetchRouting(address, fetchTimeoutMs).thenAccept(routing -> {});
  }

  private CompletableFuture<RoutingResponse> fetchRouting(String address, long fetchTimeoutMs) {
    ManagedChannel channel = channels.getChannel(address);
    boolean wasConnected = channel.getState(false) == ConnectivityState.READY;
    return UnaryCalls.sendCall(
            channel,
            ClusterServiceGrpc.getGetRoutingMethod(),
            RoutingRequest.getDefaultInstance(),
            fetchTimeoutMs)
        .whenComplete(
            (routing, failure) -> {
              if (wasConnected
                  && failure != null
                  && Status.fromThrowable(failure).getCode() == Status.Code.DEADLINE_EXCEEDED) {
                // A NAT may have dropped the connection, so later calls get a new one.
                channel.enterIdle();
              }
            })
        .thenApply(
            routing -> {
              acceptRouting(routing, address);
              return routing;
            });
  }

  private void acceptRouting(RoutingResponse routing, String address) {
    // The calls of the first search carry no cluster id, and several of them may be answered.
    channels.bindToCluster(routing.getClusterMap().getClusterId());
    boolean hasNewPlan = channels.followPlan(routing.getClusterMap());
    if (!hasNewPlan
        && routing.getClusterMap().getVersion() < topology.routing().getClusterMap().getVersion()
        && topology.getNodes().stream().noneMatch(node -> node.getGrpcAddress().equals(address))) {
      // A seed may have missed its own removal.
      throw new RaftGraphException(ErrorCode.UNAVAILABLE, address + " has an outdated cluster map");
    }
    searchError = null;
    long nowMs = MonotonicClock.getTimeMs();
    if (hasNewPlan
        || Long.compareUnsigned(routing.getRoutingVersion(), topology.routing().getRoutingVersion())
            >= 0
        || nowMs - updateTimeMs > VERSION_VALIDITY_MS) {
      topology = new Topology(keepKnownLeaders(routing));
      updateTimeMs = nowMs;
    }
    recordClusterTime(routing.getClusterTimeMs(), nowMs);
  }

  /**
   * A node that has just started knows no leader yet, and must not attract all calls by saying so.
   */
  private RoutingResponse keepKnownLeaders(RoutingResponse routing) {
    RoutingResponse.Builder merged = routing.toBuilder();
    for (int shard = 0;
        shard < Math.min(routing.getLeadersCount(), topology.routing().getLeadersCount());
        shard++) {
      if (routing.getLeaders(shard) == 0) {
        merged.setLeaders(shard, topology.getLeader(shard));
      }
    }
    return merged.build();
  }

  private List<String> listAddresses() {
    Set<String> addresses = new LinkedHashSet<>(seedAddresses);
    topology.getNodes().forEach(node -> addresses.add(node.getGrpcAddress()));
    return new ArrayList<>(addresses);
  }

  /** Asks one node after another until one answers or all have failed. */
  private final class Search {
    private final CompletableFuture<String> result = new CompletableFuture<>();
    private final Iterator<String> addresses;
    private final boolean avoidsIsolatedNodes;
    private int remainingCount;
    private @Nullable ErrorDetail error;

    /** The first isolated node that answered. */
    private @Nullable String fallbackAddress;

    private @Nullable Future<?> fallbackTimer;

    Search(List<String> addresses, boolean avoidsIsolatedNodes) {
      this.avoidsIsolatedNodes = avoidsIsolatedNodes;
      this.addresses = addresses.iterator();
      remainingCount = addresses.size();
    }

    CompletableFuture<String> askNextNode() {
      if (!result.isDone() && addresses.hasNext()) {
        String address = addresses.next();
        Future<?> hedge = loop.schedule(this::askNextNode, HEDGE_DELAY_MS, TimeUnit.MILLISECONDS);
        fetchRouting(address, timeoutMs)
            .whenComplete(
                (routing, failure) -> {
                  hedge.cancel(false);
                  if (failure != null) {
                    handleFailure(failure, address);
                  } else if (avoidsIsolatedNodes && routing.getIsolated()) {
                    handleIsolatedNode(address);
                  } else {
                    result.complete(address);
                  }
                });
      }
      return result;
    }

    private void handleIsolatedNode(String address) {
      String fallback = Objects.requireNonNullElse(fallbackAddress, address);
      fallbackAddress = fallback;
      if (fallbackTimer != null) {
        fallbackTimer.cancel(false);
      }
      fallbackTimer =
          loop.schedule(
              () -> result.complete(fallback), ISOLATED_FALLBACK_DELAY_MS, TimeUnit.MILLISECONDS);
      continueSearch();
    }

    private void handleFailure(Throwable failure, String address) {
      // A refusal, such as UNAUTHENTICATED, explains more than an unreachable node does.
      boolean isRefusal = GrpcErrors.findDetail(failure) != null;
      if (error == null || (isRefusal && error.getCode() == ErrorCode.UNAVAILABLE)) {
        error = UnaryCalls.convertFailure(failure, address, ErrorCode.UNAVAILABLE);
      }
      continueSearch();
    }

    private void continueSearch() {
      if (--remainingCount > 0) {
        askNextNode();
      } else if (fallbackAddress != null) {
        result.complete(fallbackAddress);
      } else {
        searchError = Objects.requireNonNull(error);
        result.completeExceptionally(new RaftGraphException(searchError));
      }
    }
  }
}
