package io.raftgraph.client;

import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ChannelCredentials;
import io.grpc.ClientCall;
import io.grpc.ClientInterceptor;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.netty.shaded.io.netty.channel.EventLoop;
import io.grpc.stub.MetadataUtils;
import io.raftgraph.protocol.ClusterIdHeader;
import io.raftgraph.protocol.CompactResultsHeader;
import io.raftgraph.protocol.PlanIdHeader;
import io.raftgraph.protocol.PriorityHeader;
import io.raftgraph.protocol.RackLocalHeader;
import io.raftgraph.protocol.v1.ClusterMap;
import io.raftgraph.protocol.v1.NodeInfo;
import io.raftgraph.protocol.v1.RecoveryPlan;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** One lazily connected gRPC channel per address. Thread-safe. */
final class ChannelPool {
  private static final int FLOW_CONTROL_WINDOW_BYTES = 1 << 20;

  private final Map<String, ManagedChannel> channels = new HashMap<>();
  private final EventLoop loop;
  private final ChannelCredentials credentials;
  private final List<ClientInterceptor> interceptors;
  private final Metadata headers = new Metadata();
  private boolean closed;

  /** The value of {@link ClusterIdHeader}, or null before the first routing table. */
  private volatile @Nullable String clusterId;

  /** The value of {@link PlanIdHeader}, or null while no routing table has had a recovery plan. */
  private volatile @Nullable String planId;

  ChannelPool(
      EventLoop loop,
      ChannelCredentials credentials,
      @Nullable ClientInterceptor interceptor,
      @Nullable String token,
      boolean isRackLocal,
      boolean acceptsCompactResults,
      boolean isBulk) {
    this.loop = loop;
    this.interceptors = interceptor == null ? List.of() : List.of(interceptor);
    this.credentials = credentials;
    if (isRackLocal) {
      headers.put(RackLocalHeader.KEY, "true");
    }
    if (acceptsCompactResults) {
      headers.put(CompactResultsHeader.KEY, CompactResultsHeader.FORMAT_VERSION);
      headers.put(CompactResultsHeader.RUNS_KEY, CompactResultsHeader.FORMAT_VERSION);
    }
    if (isBulk) {
      headers.put(PriorityHeader.KEY, PriorityHeader.BULK);
    }
    if (token != null) {
      headers.put(
          Metadata.Key.of("authorization", Metadata.ASCII_STRING_MARSHALLER), "Bearer " + token);
    }
  }

  synchronized ManagedChannel getChannel(String address) {
    ManagedChannel channel = channels.computeIfAbsent(address, this::createChannel);
    return closed ? channel.shutdownNow() : channel;
  }

  /**
   * Restricts all later calls to the cluster of the first {@code nodeClusterId}.
   *
   * @throws io.raftgraph.protocol.RaftGraphException if they are restricted to another cluster
   */
  synchronized void bindToCluster(long nodeClusterId) {
    ClusterIdHeader.checkCluster(clusterId, nodeClusterId);
    clusterId = Long.toUnsignedString(nodeClusterId);
  }

  /**
   * Restricts all later calls to the last recovery plan of {@code map} and its successors. A new
   * plan ends the open calls to the nodes that it has fenced.
   *
   * @return whether the plan is new
   * @throws io.raftgraph.protocol.RaftGraphException if it is no successor of the known plan
   */
  synchronized boolean followPlan(ClusterMap map) {
    List<RecoveryPlan> plans = map.getRecoveryPlansList();
    PlanIdHeader.checkPlan(planId, plans);
    RecoveryPlan plan = plans.isEmpty() ? null : plans.get(plans.size() - 1);
    if (plan == null || PlanIdHeader.formatValue(plan).equals(planId)) {
      return false;
    }
    planId = PlanIdHeader.formatValue(plan);
    for (NodeInfo node : map.getNodesList()) {
      if (!plan.getMembersList().contains(node.getId())) {
        Optional.ofNullable(channels.remove(node.getGrpcAddress()))
            .ifPresent(ManagedChannel::shutdownNow);
      }
    }
    return true;
  }

  synchronized void close() {
    closed = true;
    channels.values().forEach(ManagedChannel::shutdownNow);
  }

  private ManagedChannel createChannel(String address) {
    return ClientThreads.bindChannel(HostResolver.createChannelBuilder(address, credentials), loop)
        .disableRetry()
        .disableServiceConfigLookUp()
        .flowControlWindow(FLOW_CONTROL_WINDOW_BYTES)
        .maxInboundMessageSize(Integer.MAX_VALUE)
        .intercept(new HeaderInterceptor())
        .intercept(interceptors)
        .build();
  }

  private final class HeaderInterceptor implements ClientInterceptor {
    @Override
    public <Q, R> ClientCall<Q, R> interceptCall(
        MethodDescriptor<Q, R> method, CallOptions options, Channel next) {
      Metadata callHeaders = new Metadata();
      callHeaders.merge(headers);
      String boundClusterId = clusterId;
      if (boundClusterId != null) {
        callHeaders.put(ClusterIdHeader.KEY, boundClusterId);
      }
      String boundPlanId = planId;
      if (boundPlanId != null) {
        callHeaders.put(PlanIdHeader.KEY, boundPlanId);
      }
      return MetadataUtils.newAttachHeadersInterceptor(callHeaders)
          .interceptCall(method, options, next);
    }
  }
}
