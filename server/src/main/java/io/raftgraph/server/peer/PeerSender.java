package io.raftgraph.server.peer;

import io.raftgraph.protocol.wire.WireWriter;
import io.raftgraph.server.loop.ServerLoop;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * Joins live batches for one peer into frames. Any thread adds batches, and the connection's loop
 * does the rest. See journal/fleet-latency.md.
 *
 * <p>A busy node with many peers numbers each frame, and sends the next when the peer has
 * acknowledged it. So the two ends alternate: a reply leaves without waiting, and frames grow with
 * the round trip, whether the network or the peer is slow.
 */
final class PeerSender implements ServerLoop.Output {
  /** A frame ends with the number of the last numbered frame that was sent, and received. */
  static final int TRAILER_BYTES = 2;

  /** Bounds the delay after a lost frame, and on a long round trip. */
  static final long ACKNOWLEDGEMENT_TIMEOUT_NS = TimeUnit.MILLISECONDS.toNanos(10);

  /** A frame of this size gains nothing by waiting. */
  static final int FULL_FRAME_BYTES = 64 << 10;

  private static final int MAX_RETAINED_BYTES = 1 << 20;

  private final FrameCodec.Receiver connection;
  private final Consumer<PeerSender> onFrameStarted;
  private final LongSupplier packetGapNs;
  private final int maxBytes;

  /** When two frames cross, neither acknowledges the other, and one end must continue. */
  private final boolean winsTies;

  // Guarded by this.
  private WireWriter openFrame = new WireWriter();
  private boolean isFrameStarted;

  private WireWriter spareFrame = new WireWriter();
  private byte sentNumber;
  private byte receivedNumber;
  private boolean isAcknowledged = true;
  private long sendTimeNs;
  private long receiveTimeNs;

  PeerSender(
      FrameCodec.Receiver connection,
      Consumer<PeerSender> onFrameStarted,
      LongSupplier packetGapNs,
      int maxBytes,
      boolean winsTies,
      long nowNs) {
    this.connection = connection;
    this.onFrameStarted = onFrameStarted;
    this.packetGapNs = packetGapNs;
    this.maxBytes = maxBytes;
    this.winsTies = winsTies;
    this.sendTimeNs = nowNs;
  }

  /**
   * Adds the first {@code length} bytes of {@code batch}, or returns false if {@code maxBytes} are
   * waiting.
   */
  synchronized boolean addBatch(byte[] batch, int length) {
    if (openFrame.size() >= maxBytes) {
      return false;
    }
    startFrame();
    openFrame.writeRaw(batch, 0, length);
    return true;
  }

  /** Reads the trailer of the peer's {@code frame}, and returns the length of its batches. */
  int readTrailer(byte[] frame, int length, long nowNs) {
    int batchLength = length - TRAILER_BYTES;
    int unacknowledgedCount = (byte) (sentNumber - frame[batchLength + 1]);
    isAcknowledged |= unacknowledgedCount == 0 || (winsTies && unacknowledgedCount == 1);
    if (receivedNumber != frame[batchLength]) {
      receivedNumber = frame[batchLength];
      receiveTimeNs = nowNs;
      startFrame();
    }
    return batchLength;
  }

  @Override
  public boolean tryWrite(long nowNs, boolean isBusy) {
    long gapNs = isBusy ? packetGapNs.getAsLong() : 0;
    WireWriter frame;
    synchronized (this) {
      if (gapNs > 0 && !isFrameDue(nowNs, gapNs)) {
        return false;
      }
      frame = openFrame;
      openFrame = spareFrame;
      isFrameStarted = false;
    }
    if (gapNs > 0 && frame.size() > 0) {
      sentNumber++;
      isAcknowledged = false;
      sendTimeNs = nowNs;
    }
    frame.writeByte(sentNumber).writeByte(receivedNumber);
    connection.onFrame(frame.array(), frame.size());
    spareFrame = frame.array().length > MAX_RETAINED_BYTES ? new WireWriter() : frame.clear();
    return true;
  }

  private boolean isFrameDue(long nowNs, long gapNs) {
    if (openFrame.size() == 0) {
      // An acknowledgement waits for a message to travel with.
      return nowNs - receiveTimeNs >= gapNs / 2;
    }
    return openFrame.size() >= FULL_FRAME_BYTES
        || nowNs - sendTimeNs >= (isAcknowledged ? gapNs : ACKNOWLEDGEMENT_TIMEOUT_NS);
  }

  private synchronized void startFrame() {
    if (!isFrameStarted) {
      isFrameStarted = true;
      onFrameStarted.accept(this);
    }
  }
}
