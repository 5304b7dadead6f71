package io.raftgraph.server.api;

import io.raftgraph.engine.runtime.Settings;
import io.raftgraph.server.loop.ServerLoop;
import io.raftgraph.server.loop.ServerLoops;
import io.raftgraph.server.security.Authenticator;
import io.raftgraph.server.security.TlsContexts;
import java.util.List;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * What the gRPC and HTTP servers of a node share.
 *
 * @param clusterId returns 0 until the node is in a cluster
 */
public record ApiContext(
    Settings settings,
    LongSupplier clusterId,
    ServerLoops loops,
    List<RequestDispatcher> dispatchers,
    Authenticator authenticator,
    ReceiveBudget receiveBudget,
    SendBudget sendBudget,
    @Nullable TlsContexts tls) {

  /** Returns the dispatcher of the calling loop. */
  public RequestDispatcher getCurrentDispatcher() {
    return dispatchers.get(ServerLoop.getCurrent().getIndex());
  }
}
