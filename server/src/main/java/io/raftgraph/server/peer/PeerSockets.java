package io.raftgraph.server.peer;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoop;
import io.netty.channel.WriteBufferWaterMark;
import io.raftgraph.engine.runtime.Topology;
import io.raftgraph.engine.wire.FeatureRange;
import io.raftgraph.protocol.v1.ClusterMap;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;
import io.raftgraph.server.config.HostPort;
import io.raftgraph.server.config.ServerConfig;
import io.raftgraph.server.config.ServerSettings;
import io.raftgraph.server.connection.ConnectionLimiter;
import io.raftgraph.server.connection.DirectSocket;
import io.raftgraph.server.loop.ServerLoops;
import io.raftgraph.server.loop.Sockets;
import io.raftgraph.server.security.Authenticator;
import io.raftgraph.server.security.CredentialLease;
import io.raftgraph.server.security.TlsContexts;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Opens and accepts framed connections between nodes, with mutual TLS if it is configured. */
public final class PeerSockets {
  /** Host lookups block, so they run off the event loops. */
  private static final Executor RESOLVER =
      Executors.newCachedThreadPool(Thread.ofPlatform().name("peer-resolver").daemon().factory());

  private static final int MAX_READS_PER_POLL = 8;

  private final ServerConfig config;
  private final Authenticator authenticator;

  private final DiscoveryHistory discoveryHistory =
      new DiscoveryHistory(new SecureRandom().nextLong());
  private final LongAdder sentFrames = new LongAdder();
  private final LongAdder droppedFrames = new LongAdder();
  private final @Nullable TlsContexts tls;
  private final WriteBufferWaterMark sendBufferLimit;
  private volatile int featureLevel;

  /** Creates sockets that exchange no admin tokens with seeds or empty nodes. */
  public PeerSockets(ServerConfig config, @Nullable TlsContexts tls) {
    this(
        config,
        tls,
        new Authenticator(
            Optional.empty(), new CredentialLease(Duration.ZERO, System::nanoTime), false));
  }

  public PeerSockets(ServerConfig config, @Nullable TlsContexts tls, Authenticator authenticator) {
    this.authenticator = authenticator;
    this.config = config;
    this.tls = tls;
    int limitBytes =
        (int)
            Math.min(
                config.settings().get(ServerSettings.PEER_SEND_BUFFER_SIZE), Integer.MAX_VALUE);
    this.sendBufferLimit = new WriteBufferWaterMark(limitBytes, limitBytes);
  }

  /**
   * Asks the node at {@code seed} for its cluster map. Calls {@code onMap} only on success, and
   * completes the result when the attempt has ended either way.
   */
  @CanIgnoreReturnValue
  public CompletableFuture<Boolean> fetchClusterMap(
      EventLoop loop, HostPort seed, Consumer<ClusterMap> onMap) {
    return querySeed(loop, seed, (map, _) -> onMap.accept(map));
  }

  /**
   * Like {@link #fetchClusterMap}. {@code onReply} also learns whether the seed's {@link
   * DiscoveryHistory} confirms this process as the first of its node.
   */
  @CanIgnoreReturnValue
  public CompletableFuture<Boolean> querySeed(
      EventLoop loop, HostPort seed, BiConsumer<ClusterMap, Boolean> onReply) {
    CompletableFuture<Boolean> ended = new CompletableFuture<>();
    dial(
        loop,
        seed,
        createHello(
            PeerHello.Purpose.DISCOVERY, discoveryHistory.getProcessId(), Topology.NO_NODE, 0),
        (channel, reply) -> {
          channel.close();
          ClusterMap map = reply.readMessage(ClusterMap.parser());
          int seedNodeId = reply.readVarint32();
          boolean isFirstProcess = reply.readBoolean();
          if (isFirstProcess) {
            discoveryHistory.recordConfirmation(seedNodeId, map.getClusterId());
          }
          List<String> adminDigests = new ArrayList<>();
          while (reply.hasRemaining()) {
            adminDigests.add(reply.readString());
          }
          authenticator.updateSeedAdminDigests(adminDigests);
          onReply.accept(map, isFirstProcess);
        },
        () -> ended.complete(true));
    return ended;
  }

  /** Returns a seed's reply to {@link #fetchClusterMap}. */
  byte[] encodeDiscoveryReply(ClusterMap map, PeerHello request) {
    boolean isFirstProcess =
        discoveryHistory.recordRequest(map, request.senderNode(), request.clusterId());
    WireWriter reply =
        new WireWriter()
            .writeMessage(map)
            .writeVarint(config.getNodeId())
            .writeBoolean(isFirstProcess);
    authenticator.listAdminDigests().forEach(reply::writeString);
    return reply.toByteArray();
  }

  public DiscoveryHistory getDiscoveryHistory() {
    return discoveryHistory;
  }

  /** Returns the number of frames with messages that this node has written. */
  public LongAdder getSentFrames() {
    return sentFrames;
  }

  public LongAdder getDroppedFrames() {
    return droppedFrames;
  }

  /** Sets the level that each later hello names. */
  void setFeatureLevel(int featureLevel) {
    this.featureLevel = featureLevel;
  }

  int getSendBufferBytes() {
    return sendBufferLimit.high();
  }

  ServerConfig getConfig() {
    return config;
  }

  PeerHello createHello(
      PeerHello.Purpose purpose, long clusterId, int receiverNode, int loopIndex) {
    return new PeerHello(
        purpose,
        config.getClusterName(),
        clusterId,
        config.getNodeId(),
        receiverNode,
        loopIndex,
        ServerSettings.PEER.getAdvertisedAddress(config.settings()).toString(),
        FeatureRange.SUPPORTED,
        featureLevel);
  }

  /**
   * Connects to {@code address} and sends {@code hello}. Both callbacks run on {@code loop}.
   *
   * @param onClosed runs when the attempt fails or the connection ends
   */
  void dial(
      EventLoop loop,
      HostPort address,
      PeerHello hello,
      BiConsumer<Channel, WireReader> onReply,
      Runnable onClosed) {
    Consumer<Channel> initializer =
        channel -> {
          DirectSocket.install(channel, FrameCodec.FRAMING, MAX_READS_PER_POLL);
          if (tls != null) {
            channel
                .pipeline()
                .addLast(
                    tls.peerClient()
                        .createHandler(
                            context ->
                                context.newHandler(
                                    channel.alloc(), address.host(), address.port())));
          }
          channel.pipeline().addLast(createHelloSender(hello.withFeatureLevel(featureLevel)));
          configureChannel(channel, onReply);
        };
    CompletableFuture<@Nullable Void> ended = new CompletableFuture<>();
    ended.whenCompleteAsync((_, _) -> onClosed.run(), loop);
    CompletableFuture.supplyAsync(address::resolve, RESOLVER)
        .thenAcceptAsync(
            resolved -> Sockets.connect(loop, resolved, initializer, () -> ended.complete(null)),
            loop)
        .exceptionally(
            failure -> {
              ended.completeExceptionally(failure);
              return null;
            });
  }

  /** Accepts connections, and passes each one's first frame to {@code onHello}. */
  void listen(ServerLoops loops, BiConsumer<Channel, PeerHello> onHello) {
    Sockets.listen(
        loops,
        config.settings(),
        ServerSettings.PEER,
        ConnectionLimiter.createForHandshakes(),
        channel -> {
          DirectSocket.install(channel, FrameCodec.FRAMING, MAX_READS_PER_POLL);
          if (tls != null) {
            channel
                .pipeline()
                .addLast(
                    tls.peerServer().createHandler(context -> context.newHandler(channel.alloc())));
          }
          configureChannel(channel, (_, frame) -> onHello.accept(channel, PeerHello.decode(frame)));
        });
  }

  private void configureChannel(Channel channel, BiConsumer<Channel, WireReader> onFirstFrame) {
    Sockets.enableDeadPeerDetection(channel);
    channel.config().setWriteBufferWaterMark(sendBufferLimit);
    FrameCodec.install(
        channel,
        (payload, length) -> onFirstFrame.accept(channel, new WireReader(payload, 0, length)));
  }

  private static ChannelHandler createHelloSender(PeerHello hello) {
    return new ChannelInboundHandlerAdapter() {
      @Override
      public void channelActive(ChannelHandlerContext context) {
        FrameCodec.writeFrame(context.channel(), hello.encode());
        context.pipeline().remove(this);
      }
    };
  }
}
