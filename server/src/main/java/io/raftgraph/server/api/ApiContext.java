package io.raftgraph.server.api;

import io.raftgraph.engine.runtime.Settings;
import io.raftgraph.server.loop.LoopThread;
import io.raftgraph.server.loop.LoopThreads;
import io.raftgraph.server.security.Authenticator;
import io.raftgraph.server.security.TlsContexts;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What the gRPC and HTTP servers of a node share. */
public record ApiContext(
    Settings settings,
    LoopThreads loops,
    List<RequestDispatcher> dispatchers,
    Authenticator authenticator,
    ReceiveBudget receiveBudget,
    SendBudget sendBudget,
    @Nullable TlsContexts tls) {

  /** Returns the dispatcher of the calling loop thread. */
  public RequestDispatcher getCurrentDispatcher() {
    return dispatchers.get(LoopThread.getCurrent().getIndex());
  }
}
