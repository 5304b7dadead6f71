package io.raftgraph.client;

import io.grpc.netty.shaded.io.grpc.netty.NettyChannelBuilder;
import io.grpc.netty.shaded.io.netty.channel.Channel;
import io.grpc.netty.shaded.io.netty.channel.EventLoop;
import io.grpc.netty.shaded.io.netty.channel.EventLoopGroup;
import io.grpc.netty.shaded.io.netty.channel.IoHandlerFactory;
import io.grpc.netty.shaded.io.netty.channel.MultiThreadIoEventLoopGroup;
import io.grpc.netty.shaded.io.netty.channel.epoll.Epoll;
import io.grpc.netty.shaded.io.netty.channel.epoll.EpollIoHandler;
import io.grpc.netty.shaded.io.netty.channel.epoll.EpollSocketChannel;
import io.grpc.netty.shaded.io.netty.channel.nio.NioIoHandler;
import io.grpc.netty.shaded.io.netty.channel.socket.nio.NioSocketChannel;
import io.grpc.netty.shaded.io.netty.util.concurrent.DefaultThreadFactory;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.concurrent.TimeUnit;

/**
 * I/O threads that several clients can share. Clients are assigned one thread each, round-robin.
 */
public final class ClientThreads implements AutoCloseable {
  private final EventLoopGroup group;

  public ClientThreads(int threadCount) {
    this(threadCount, Duration.ZERO);
  }

  /**
   * Creates threads that wake at most once per {@code pollInterval}. A request and its response may
   * each wait that much longer. It saves CPU on threads that serve thousands of packets per second,
   * which is unusual, so the default is 0. See journal/client-and-generator.md.
   */
  public ClientThreads(int threadCount, Duration pollInterval) {
    if (pollInterval.isNegative()) {
      throw new IllegalArgumentException(
          "pollInterval is " + pollInterval + "; expected at least 0");
    }
    IoHandlerFactory factory =
        Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory();
    group =
        new MultiThreadIoEventLoopGroup(
            threadCount,
            new DefaultThreadFactory("raftgraph-client", true),
            pollInterval.isZero()
                ? factory
                : executor ->
                    new PacedIoHandler(factory.newHandler(executor), pollInterval.toNanos()));
  }

  EventLoop getNextLoop() {
    return group.next();
  }

  /** Makes a channel run its I/O and its callbacks on {@code loop}. */
  static NettyChannelBuilder bindChannel(NettyChannelBuilder builder, EventLoop loop) {
    return builder
        .eventLoopGroup(loop)
        .executor(loop)
        .channelFactory(ClientThreads::createSocketChannel, InetSocketAddress.class);
  }

  private static Channel createSocketChannel() {
    Channel channel = Epoll.isAvailable() ? new EpollSocketChannel() : new NioSocketChannel();
    channel.pipeline().addFirst(new EmptyFlushFilter.Installer());
    return channel;
  }

  /** Stops the threads. Close their clients first. */
  @Override
  public void close() {
    group.shutdownGracefully(100, 5000, TimeUnit.MILLISECONDS);
  }
}
