package io.raftgraph.server.bolt;

import static java.util.Objects.requireNonNullElse;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.netty.channel.Channel;
import io.netty.channel.ChannelOption;
import io.raftgraph.bolt.codec.MemoryPool;
import io.raftgraph.bolt.connection.BoltContext;
import io.raftgraph.bolt.connection.BoltHandler;
import io.raftgraph.cypher.session.CypherService;
import io.raftgraph.protocol.Limits;
import io.raftgraph.server.api.ApiContext;
import io.raftgraph.server.api.ReceiveBudget;
import io.raftgraph.server.config.ServerSettings;
import io.raftgraph.server.connection.ConnectionLimiter;
import io.raftgraph.server.connection.TrackedConnection;
import io.raftgraph.server.loop.Sockets;
import io.raftgraph.server.security.TlsContexts;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** The Bolt listener. */
public final class BoltServer {
  /** Large requests and unread records take at most this fraction of the heap's size. */
  private static final int MEMORY_DIVISOR = 8;

  private final ApiContext api;
  private final BoltContext context;
  private final Map<Channel, BoltHandler> handlersByChannel = new ConcurrentHashMap<>();

  public BoltServer(ApiContext api, CypherService cypher, String advertisedAddress) {
    this.api = api;
    String version =
        requireNonNullElse(BoltServer.class.getPackage().getImplementationVersion(), "unreleased");
    context =
        new BoltContext(
            cypher,
            new RoutingTable(api, advertisedAddress)::listAddresses,
            createMemoryPool(),
            api.settings()
                .get(ServerSettings.BOLT_AGENT)
                .orElse("Neo4j/5.26.0 compatible (raftgraph " + version + ")"),
            Limits.MAX_REQUEST_BYTES,
            api.settings().get(ServerSettings.CONNECTION_IDLE_TIMEOUT));
  }

  /** Starts to listen, if Bolt is enabled. The listener closes with the loops. */
  public void start(MeterRegistry registry) {
    Gauge.builder("raftgraph.bolt.connections", handlersByChannel::size).register(registry);
    if (ServerSettings.BOLT.isEnabled(api.settings())) {
      Sockets.listen(
          api.loops(),
          api.settings(),
          ServerSettings.BOLT,
          ConnectionLimiter.createForBolt(this::countRequests),
          this::initializeChannel);
    }
  }

  /** Returns whether a request is being answered, or its response is unsent. */
  public boolean isResponding() {
    return handlersByChannel.values().stream().anyMatch(BoltHandler::isResponding);
  }

  private void initializeChannel(Channel channel) {
    channel.config().setOption(ChannelOption.SO_KEEPALIVE, true);
    TlsContexts tls = api.tls();
    if (tls != null) {
      channel.pipeline().addLast(tls.bolt().newHandler(channel.alloc()));
    }
    TrackedConnection tracked = channel.pipeline().get(TrackedConnection.class);
    BoltHandler handler = new BoltHandler(context, channel, tracked::markAuthenticated);
    handlersByChannel.put(channel, handler);
    channel.closeFuture().addListener(_ -> handlersByChannel.remove(channel));
    channel.pipeline().addLast(handler);
  }

  private int countRequests(Channel channel) {
    BoltHandler handler = handlersByChannel.get(channel);
    return handler == null || handler.isIdle() ? 0 : 1;
  }

  /** The pool is Bolt's own, so that slow readers cannot block the other listeners' requests. */
  private static MemoryPool createMemoryPool() {
    return new ReceiveBudget(Runtime.getRuntime().maxMemory() / MEMORY_DIVISOR)::reserve;
  }
}
