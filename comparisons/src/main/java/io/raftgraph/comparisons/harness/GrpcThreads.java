package io.raftgraph.comparisons.harness;

import io.grpc.ManagedChannel;
import io.grpc.netty.NettyChannelBuilder;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollSocketChannel;
import java.io.Closeable;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;

/** Event loops and gRPC channels to a peer, arranged as raftgraph's client arranges its own. */
public final class GrpcThreads implements Closeable {
  private final EventLoopGroup group;
  private final List<ManagedChannel> channels = new ArrayList<>();

  public GrpcThreads(int threadCount) {
    group = new MultiThreadIoEventLoopGroup(threadCount, EpollIoHandler.newFactory());
  }

  public EventLoop getNextLoop() {
    return group.next();
  }

  /** Returns a channel to the loopback {@code port} whose I/O and callbacks run on {@code loop}. */
  public ManagedChannel createChannel(EventLoop loop, int port) {
    channels.add(
        NettyChannelBuilder.forAddress(
                new InetSocketAddress(InetAddress.getLoopbackAddress(), port))
            .usePlaintext()
            .disableRetry()
            .eventLoopGroup(loop)
            .executor(loop)
            .channelType(EpollSocketChannel.class)
            .build());
    return channels.getLast();
  }

  /** Makes channels to a restarted node reconnect without their backoff. */
  public void reconnectChannels() {
    channels.forEach(ManagedChannel::resetConnectBackoff);
  }

  @Override
  public void close() {
    channels.forEach(ManagedChannel::shutdownNow);
    group.shutdownGracefully();
  }
}
