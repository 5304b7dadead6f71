package io.raftgraph.server.loop;

import io.micrometer.core.instrument.MeterRegistry;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.IoEventLoop;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/** The event loops of a node. */
public final class ServerLoops implements AutoCloseable {
  private static final long CLOSE_TIMEOUT_SECONDS = 5;

  private final List<ServerLoop> loops;

  private final Thread policyMonitor;
  private final LoadMonitor load;
  private final LoopTimes times;

  /** Starts {@code count} threads. */
  public ServerLoops(int count, Pacer pacer) {
    loops =
        IntStream.range(0, count).mapToObj(index -> new ServerLoop(index, count, pacer)).toList();
    load = new LoadMonitor(loops, pacer);
    times = new LoopTimes(loops);
    loops.forEach(Thread::start);
    policyMonitor = IdlePolicyMonitor.start(pacer);
  }

  public void registerMetrics(MeterRegistry registry) {
    times.start(registry);
  }

  public LoadMonitor getLoad() {
    return load;
  }

  public int size() {
    return loops.size();
  }

  public ServerLoop get(int index) {
    return loops.get(index);
  }

  /** Returns a Netty group that assigns connections to these loops in its own round robin. */
  public EventLoopGroup createGroup() {
    Iterator<ServerLoop> remaining = loops.iterator();
    return new MultiThreadIoEventLoopGroup(loops.size(), Sockets.createIoHandlerFactory()) {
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
    times.stop();
    for (ServerLoop loop : loops) {
      loop.getIoLoop().shutdownGracefully(0, CLOSE_TIMEOUT_SECONDS, TimeUnit.SECONDS);
    }
    for (ServerLoop loop : loops) {
      loop.getIoLoop()
          .terminationFuture()
          .awaitUninterruptibly(CLOSE_TIMEOUT_SECONDS, TimeUnit.SECONDS);
    }
  }
}
