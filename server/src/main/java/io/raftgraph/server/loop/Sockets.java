package io.raftgraph.server.loop;

import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.ServerChannel;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.epoll.EpollTcpInfo;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.raftgraph.engine.runtime.Settings;
import io.raftgraph.server.config.ListenerSettings;
import io.raftgraph.server.connection.ConnectionLimiter;
import java.net.InetSocketAddress;
import java.util.function.Consumer;

/** Creates sockets on epoll where it is available, and on NIO elsewhere. */
public final class Sockets {
  private static final int CONNECT_TIMEOUT_MS = 1000;
  private static final int UNACKNOWLEDGED_DATA_TIMEOUT_MS = 5000;

  /**
   * Linux ignores the probe count when a user timeout is set, and counts that timeout from the last
   * received packet. So probes must start early enough for several to fit within it.
   */
  private static final int KEEPALIVE_IDLE_SECONDS = 2;

  private static final int KEEPALIVE_INTERVAL_SECONDS = 1;

  private Sockets() {}

  static IoHandlerFactory createIoHandlerFactory() {
    return Epoll.isAvailable()
        ? executor -> new HalfCloseEpollHandler(EpollIoHandler.newFactory().newHandler(executor))
        : NioIoHandler.newFactory();
  }

  /** Returns an unbound listening socket whose connections {@code limiter} admits. */
  public static ServerChannel createServerChannel(ConnectionLimiter limiter) {
    ServerChannel channel =
        Epoll.isAvailable() ? new EpollServerSocketChannel() : new NioServerSocketChannel();
    channel.pipeline().addFirst(limiter);
    return channel;
  }

  /**
   * Listens on the address of {@code listener}, and passes each connection to {@code initializer}.
   */
  public static Channel listen(
      ServerLoops loops,
      Settings settings,
      ListenerSettings listener,
      ConnectionLimiter limiter,
      Consumer<Channel> initializer) {
    ChannelFuture binding =
        new ServerBootstrap()
            .group(loops.get(0).getIoLoop(), loops.createGroup())
            .channelFactory(() -> createServerChannel(limiter))
            .childHandler(createHandler(initializer))
            .bind(settings.get(listener.listenAddress()).resolve())
            .awaitUninterruptibly();
    if (!binding.isSuccess()) {
      throw listener.createBindFailure(settings, binding.cause());
    }
    return binding.channel();
  }

  /**
   * Starts to connect to {@code address}. Runs {@code onClosed} once, on any thread, when that
   * fails or the connection ends.
   */
  public static void connect(
      EventLoop loop, InetSocketAddress address, Consumer<Channel> initializer, Runnable onClosed) {
    ChannelFuture attempt =
        new Bootstrap()
            .group(loop)
            .channel(Epoll.isAvailable() ? EpollSocketChannel.class : NioSocketChannel.class)
            .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MS)
            .disableResolver()
            .handler(createHandler(initializer))
            .connect(address);
    attempt.addListener(
        _ -> {
          if (attempt.isSuccess()) {
            attempt.channel().closeFuture().addListener(_ -> onClosed.run());
          } else {
            // If the socket could not be created, the close future never completes.
            onClosed.run();
          }
        });
  }

  /**
   * Makes the kernel close {@code channel} when the other end stops acknowledging. Otherwise TCP's
   * retransmission backoff would keep it silent for up to minutes after a network cut has healed.
   */
  public static void enableDeadPeerDetection(Channel channel) {
    channel.config().setOption(ChannelOption.SO_KEEPALIVE, true);
    if (Epoll.isAvailable()) {
      channel
          .config()
          .setOption(EpollChannelOption.TCP_USER_TIMEOUT, UNACKNOWLEDGED_DATA_TIMEOUT_MS);
      channel.config().setOption(EpollChannelOption.TCP_KEEPIDLE, KEEPALIVE_IDLE_SECONDS);
      channel.config().setOption(EpollChannelOption.TCP_KEEPINTVL, KEEPALIVE_INTERVAL_SECONDS);
    }
  }

  /**
   * Returns the time since the kernel last delivered data of the open {@code channel}, or {@link
   * Long#MAX_VALUE} without epoll.
   */
  public static long getSendIdleTimeMs(Channel channel) {
    if (!(channel instanceof EpollSocketChannel socket)) {
      return Long.MAX_VALUE;
    }
    EpollTcpInfo info = socket.tcpInfo();
    return Math.max(info.lastDataSent(), info.lastAckRecv());
  }

  private static ChannelHandler createHandler(Consumer<Channel> initializer) {
    return new ChannelInitializer<>() {
      @Override
      protected void initChannel(Channel channel) {
        initializer.accept(channel);
      }
    };
  }
}
