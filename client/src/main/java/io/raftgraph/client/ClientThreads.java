package io.raftgraph.client;

import io.grpc.netty.NettyChannelBuilder;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.concurrent.TimeUnit;

/**
 * I/O threads that several clients can share. Clients are assigned one thread each, round-robin.
 */
public final class ClientThreads implements AutoCloseable {
  private final EventLoopGroup group;

  public ClientThreads(int threadCount) {
    group =
        new MultiThreadIoEventLoopGroup(
            threadCount,
            new DefaultThreadFactory("raftgraph-client", true),
            Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory());
  }

  EventLoop getNextLoop() {
    return group.next();
  }

  /** Makes a channel run its I/O and its callbacks on {@code loop}. */
  static NettyChannelBuilder bindChannel(NettyChannelBuilder builder, EventLoop loop) {
    return builder
        .eventLoopGroup(loop)
        .executor(loop)
        .channelType(Epoll.isAvailable() ? EpollSocketChannel.class : NioSocketChannel.class);
  }

  /** Stops the threads. Close their clients first. */
  @Override
  public void close() {
    group.shutdownGracefully(100, 5000, TimeUnit.MILLISECONDS);
  }
}
