package io.raftgraph.server.loop;

import io.netty.channel.EventLoopGroup;
import io.netty.channel.IoEventLoop;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/** The event loop threads of a node. */
public final class LoopThreads implements AutoCloseable {
  private static final long CLOSE_TIMEOUT_SECONDS = 5;

  private final List<LoopThread> threads;
  private final Thread policyMonitor;
  private final LoadMonitor load;

  /** Starts {@code count} threads. */
  public LoopThreads(int count, Pacer pacer) {
    threads =
        IntStream.range(0, count).mapToObj(index -> new LoopThread(index, count, pacer)).toList();
    threads.forEach(Thread::start);
    load = new LoadMonitor(threads);
    policyMonitor = IdlePolicyMonitor.start(pacer);
  }

  public LoadMonitor getLoad() {
    return load;
  }

  public int size() {
    return threads.size();
  }

  public LoopThread get(int index) {
    return threads.get(index);
  }

  /** Returns a Netty group that assigns connections to these threads in its own round robin. */
  public EventLoopGroup createGroup() {
    Iterator<LoopThread> remaining = threads.iterator();
    return new MultiThreadIoEventLoopGroup(threads.size(), Sockets.createIoHandlerFactory()) {
      @Override
      protected IoEventLoop newChild(
          Executor executor, IoHandlerFactory factory, Object... arguments) {
        return (IoEventLoop) remaining.next().getIoLoop();
      }
    };
  }

  /** Closes all sockets and waits for the threads to end. */
  @Override
  public void close() {
    policyMonitor.interrupt();
    for (LoopThread thread : threads) {
      thread.getIoLoop().shutdownGracefully(0, CLOSE_TIMEOUT_SECONDS, TimeUnit.SECONDS);
    }
    for (LoopThread thread : threads) {
      thread
          .getIoLoop()
          .terminationFuture()
          .awaitUninterruptibly(CLOSE_TIMEOUT_SECONDS, TimeUnit.SECONDS);
    }
  }
}
