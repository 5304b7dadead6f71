package io.raftgraph.server.api;

import io.grpc.Metadata;
import io.raftgraph.engine.runtime.Settings;
import io.raftgraph.protocol.ClusterIdHeader;
import io.raftgraph.protocol.PlanIdHeader;
import io.raftgraph.protocol.v1.RecoveryPlan;
import io.raftgraph.server.loop.ServerLoop;
import io.raftgraph.server.loop.ServerLoops;
import io.raftgraph.server.security.Authenticator;
import io.raftgraph.server.security.TlsContexts;
import java.util.List;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What the gRPC and HTTP servers of a node share.
 *
 * @param clusterId returns 0 until the node is in a cluster
 */
public record ApiContext(
    Settings settings,
    LongSupplier clusterId,
    Supplier<List<RecoveryPlan>> recoveryPlans,
    ServerLoops loops,
    List<RequestDispatcher> dispatchers,
    Authenticator authenticator,
    ReceiveBudget receiveBudget,
    SendBudget sendBudget,
    @Nullable TlsContexts tls) {

  /**
   * Refuses a call whose headers name another cluster, or a recovery plan that this node has not
   * followed.
   */
  public void checkTarget(Function<Metadata.Key<String>, @Nullable String> getHeader) {
    ClusterIdHeader.checkCluster(getHeader.apply(ClusterIdHeader.KEY), clusterId.getAsLong());
    PlanIdHeader.checkPlan(getHeader.apply(PlanIdHeader.KEY), recoveryPlans.get());
  }

  /** Returns the dispatcher of the calling loop. */
  public RequestDispatcher getCurrentDispatcher() {
    return dispatchers.get(ServerLoop.getCurrent().getIndex());
  }
}
