package io.raftgraph.bench.fault;

import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.channel.ChannelPromise;
import io.netty.util.ReferenceCountUtil;
import java.nio.channels.ClosedChannelException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.TimeUnit;

/**
 * Passes one connection's bytes through {@link NetworkConditions}, below TLS, with the backpressure
 * of a socket.
 */
final class SlowSocketHandler extends ChannelDuplexHandler {
  /** Linux's default maximum. A write completes once it fits this buffer. */
  private static final int SEND_BUFFER_BYTES = 4 << 20;

  /** Further input waits in the kernel's buffers. */
  private static final int MAX_INPUT_BYTES = 256 << 10;

  private final PacketQueue output;
  private final PacketQueue input;
  private final Deque<PendingWrite> pendingWrites = new ArrayDeque<>();
  private long writtenBytes;
  private boolean isOutputScheduled;
  private boolean isInputScheduled;
  private boolean hasPausedReads;

  private record PendingWrite(long endOffset, ChannelPromise promise) {}

  SlowSocketHandler(NetworkConditions conditions) {
    output = new PacketQueue(conditions.outbound);
    input = new PacketQueue(conditions.inbound);
  }

  @Override
  public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
    long previousBytes = output.getQueuedBytes();
    if (output.offerMessage(message)) {
      writtenBytes += output.getQueuedBytes() - previousBytes;
      pendingWrites.add(new PendingWrite(writtenBytes, promise));
    } else {
      context.write(message, promise);
    }
  }

  @Override
  public void flush(ChannelHandlerContext context) {
    scheduleOutput(context, 0);
    context.flush();
  }

  @Override
  public void close(ChannelHandlerContext context, ChannelPromise promise) {
    output.deliverAll(context::write);
    context.flush().close(promise);
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    if (!input.offerMessage(message)) {
      context.fireChannelRead(message);
      return;
    }
    if (input.getQueuedBytes() > MAX_INPUT_BYTES && context.channel().config().isAutoRead()) {
      hasPausedReads = true;
      context.channel().config().setAutoRead(false);
    }
    scheduleInput(context, 0);
  }

  @Override
  public void read(ChannelHandlerContext context) {
    if (!hasPausedReads) {
      context.read();
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    input.deliverAll(context::fireChannelRead);
    output.deliverAll(ReferenceCountUtil::release);
    while (!pendingWrites.isEmpty()) {
      pendingWrites.remove().promise.tryFailure(new ClosedChannelException());
    }
    context.fireChannelInactive();
  }

  private void scheduleOutput(ChannelHandlerContext context, long delayNs) {
    if (!isOutputScheduled && !output.isEmpty()) {
      isOutputScheduled = true;
      context.executor().schedule(() -> deliverOutput(context), delayNs, TimeUnit.NANOSECONDS);
    }
  }

  private void deliverOutput(ChannelHandlerContext context) {
    isOutputScheduled = false;
    scheduleOutput(context, output.deliverPackets(System.nanoTime(), context::write));
    context.flush();
    while (!pendingWrites.isEmpty()
        && pendingWrites.getFirst().endOffset
            <= writtenBytes - output.getQueuedBytes() + SEND_BUFFER_BYTES) {
      pendingWrites.remove().promise.trySuccess();
    }
    ChannelOutboundBuffer buffer = context.channel().unsafe().outboundBuffer();
    if (buffer != null) {
      buffer.setUserDefinedWritability(
          1,
          output.getQueuedBytes() - SEND_BUFFER_BYTES
              <= context.channel().config().getWriteBufferHighWaterMark());
    }
  }

  private void scheduleInput(ChannelHandlerContext context, long delayNs) {
    if (!isInputScheduled && !input.isEmpty()) {
      isInputScheduled = true;
      context.executor().schedule(() -> deliverInput(context), delayNs, TimeUnit.NANOSECONDS);
    }
  }

  private void deliverInput(ChannelHandlerContext context) {
    isInputScheduled = false;
    scheduleInput(context, input.deliverPackets(System.nanoTime(), context::fireChannelRead));
    context.fireChannelReadComplete();
    if (hasPausedReads && input.getQueuedBytes() <= MAX_INPUT_BYTES) {
      hasPausedReads = false;
      context.channel().config().setAutoRead(true);
    }
  }
}
