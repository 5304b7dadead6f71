package io.raftgraph.client;

import io.grpc.netty.shaded.io.netty.channel.IoHandle;
import io.grpc.netty.shaded.io.netty.channel.IoHandler;
import io.grpc.netty.shaded.io.netty.channel.IoHandlerContext;
import io.grpc.netty.shaded.io.netty.channel.IoRegistration;
import java.util.concurrent.locks.LockSupport;

/**
 * Polls the sockets of an event loop at most once per interval. No packet, timer or task wakes the
 * thread in between, so they share one wake-up. Owned by that loop, except for {@link #wakeup}.
 */
final class PacedIoHandler implements IoHandler {
  private final IoHandler delegate;
  private final long intervalNs;
  private long nextPollNs = System.nanoTime();

  PacedIoHandler(IoHandler delegate, long intervalNs) {
    this.delegate = delegate;
    this.intervalNs = intervalNs;
  }

  @Override
  public int run(IoHandlerContext context) {
    if (context.canBlock()) {
      LockSupport.parkNanos(nextPollNs - System.nanoTime());
    }
    nextPollNs = System.nanoTime() + intervalNs;
    return delegate.run(context);
  }

  @Override
  public void initialize() {
    delegate.initialize();
  }

  @Override
  public void prepareToDestroy() {
    delegate.prepareToDestroy();
  }

  @Override
  public void destroy() {
    delegate.destroy();
  }

  @Override
  public IoRegistration register(IoHandle handle) throws Exception {
    return delegate.register(handle);
  }

  @Override
  public void wakeup() {
    delegate.wakeup();
  }

  @Override
  public boolean isCompatible(Class<? extends IoHandle> handleType) {
    return delegate.isCompatible(handleType);
  }
}
