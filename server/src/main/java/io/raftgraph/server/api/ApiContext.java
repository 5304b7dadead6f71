package io.raftgraph.server.api;

import io.grpc.Metadata;
import io.raftgraph.engine.runtime.Settings;
import io.raftgraph.protocol.ClusterIdHeader;
import io.raftgraph.protocol.PlanIdHeader;
import io.raftgraph.protocol.RaftGraphException;
import io.raftgraph.protocol.v1.AccessRole;
import io.raftgraph.protocol.v1.ErrorDetail;
import io.raftgraph.protocol.v1.RecoveryPlan;
import io.raftgraph.server.audit.AuditCaller;
import io.raftgraph.server.audit.AuditLog;
import io.raftgraph.server.loop.ServerLoop;
import io.raftgraph.server.loop.ServerLoops;
import io.raftgraph.server.security.Authenticator;
import io.raftgraph.server.security.Principal;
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
    AuditLog auditLog,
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

  /**
   * Returns the caller, or records a refusal and throws {@link RaftGraphException} if it may not
   * call {@code method}.
   *
   * @param connection has no principal yet
   */
  public Principal authorize(
      ApiMethod method, @Nullable String authorization, AuditCaller connection) {
    return authorize(
        method.name(),
        () -> method.authenticate(authenticator, authorization),
        method::findRefusal,
        connection);
  }

  /** Like the other {@code authorize}, for an {@code action} that is not an RPC. */
  public Principal authorize(
      String action, AccessRole role, @Nullable String authorization, AuditCaller connection) {
    return authorize(
        action,
        () -> authenticator.authenticate(authorization, false),
        principal -> principal.findRefusal(role),
        connection);
  }

  private Principal authorize(
      String action,
      Supplier<Principal> authentication,
      Function<Principal, @Nullable ErrorDetail> findRefusal,
      AuditCaller connection) {
    Principal principal = Principal.ANONYMOUS;
    try {
      principal = authentication.get();
      ErrorDetail refusal = findRefusal.apply(principal);
      if (refusal != null) {
        throw new RaftGraphException(refusal);
      }
      return principal;
    } catch (RaftGraphException e) {
      auditLog.recordRefusal(connection.withPrincipal(principal.getName()), action, e.getDetail());
      throw e;
    }
  }

  /** Returns the dispatcher of the calling loop. */
  public RequestDispatcher getCurrentDispatcher() {
    return dispatchers.get(ServerLoop.getCurrent().getIndex());
  }
}
