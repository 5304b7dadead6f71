package io.raftgraph.server.peer;

import io.raftgraph.protocol.wire.WireWriter;
import io.raftgraph.server.loop.ServerLoop;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;

/**
 * Joins live batches for one peer into frames. A busy node sends its next frame when the peer has
 * sent one since the last, so frames grow with the round trip, whether the network or the peer is
 * slow. Any thread adds batches, and the connection's loop writes. See journal/loop-threads.md.
 */
final class PeerSender implements ServerLoop.Output {
  /** Some frames need no answer. */
  static final long ANSWER_TIMEOUT_NS = TimeUnit.MILLISECONDS.toNanos(3);

  /** A frame of this size gains nothing by waiting. */
  static final int FULL_FRAME_BYTES = 64 << 10;

  /** Limits a thread to 20,000 frames per second, however many peers it has. */
  private static final long MIN_GAP_PER_PEER_NS = TimeUnit.MICROSECONDS.toNanos(50);

  private static final int MAX_RETAINED_BYTES = 1 << 20;

  private final FrameCodec.Receiver connection;
  private final Consumer<PeerSender> onFrameStarted;
  private final LongSupplier receiveTimeNs;
  private final IntSupplier peerCount;
  private final int maxBytes;

  /** Guarded by this. */
  private WireWriter openFrame = new WireWriter();

  // Confined to the connection's loop.
  private WireWriter spareFrame = new WireWriter();
  private long sendTimeNs;

  PeerSender(
      FrameCodec.Receiver connection,
      Consumer<PeerSender> onFrameStarted,
      LongSupplier receiveTimeNs,
      IntSupplier peerCount,
      int maxBytes) {
    this.peerCount = peerCount;
    this.connection = connection;
    this.onFrameStarted = onFrameStarted;
    this.receiveTimeNs = receiveTimeNs;
    this.maxBytes = maxBytes;
    this.sendTimeNs = receiveTimeNs.getAsLong();
  }

  /**
   * Adds the first {@code length} bytes of {@code batch}, or returns false if {@code maxBytes} are
   * waiting.
   */
  synchronized boolean addBatch(byte[] batch, int length) {
    if (openFrame.size() >= maxBytes) {
      return false;
    }
    if (openFrame.size() == 0) {
      onFrameStarted.accept(this);
    }
    openFrame.writeRaw(batch, 0, length);
    return true;
  }

  @Override
  public boolean tryWrite(long nowNs, boolean isBusy) {
    boolean isAwaitingAnswer =
        nowNs - sendTimeNs < Math.min(peerCount.getAsInt() * MIN_GAP_PER_PEER_NS, ANSWER_TIMEOUT_NS)
            || (receiveTimeNs.getAsLong() - sendTimeNs < 0
                && nowNs - sendTimeNs < ANSWER_TIMEOUT_NS);
    WireWriter frame;
    synchronized (this) {
      if (isBusy && isAwaitingAnswer && openFrame.size() < FULL_FRAME_BYTES) {
        return false;
      }
      frame = openFrame;
      openFrame = spareFrame;
    }
    sendTimeNs = nowNs;
    connection.onFrame(frame.array(), frame.size());
    spareFrame = frame.array().length > MAX_RETAINED_BYTES ? new WireWriter() : frame.clear();
    return true;
  }
}
