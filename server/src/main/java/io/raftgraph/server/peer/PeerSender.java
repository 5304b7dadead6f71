package io.raftgraph.server.peer;

import io.raftgraph.protocol.wire.WireWriter;
import io.raftgraph.server.loop.ServerLoop;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * Joins live batches for one peer into frames. Any thread adds batches, and the connection's loop
 * does the rest. A busy node with many peers keeps its frames a minimum gap apart; see
 * journal/fleet.md.
 */
final class PeerSender implements ServerLoop.Output {
  /** A frame of this size gains nothing by waiting. */
  static final int FULL_FRAME_BYTES = 64 << 10;

  private static final int MAX_RETAINED_BYTES = 1 << 20;

  private final FrameCodec.Receiver connection;
  private final Consumer<PeerSender> onFrameStarted;
  private final LongSupplier packetGapNs;
  private final int maxBytes;

  // Guarded by this.
  private WireWriter openFrame = new WireWriter();
  private boolean isFrameStarted;

  private WireWriter spareFrame = new WireWriter();
  private long sendTimeNs;

  PeerSender(
      FrameCodec.Receiver connection,
      Consumer<PeerSender> onFrameStarted,
      LongSupplier packetGapNs,
      int maxBytes,
      long nowNs) {
    this.connection = connection;
    this.onFrameStarted = onFrameStarted;
    this.packetGapNs = packetGapNs;
    this.maxBytes = maxBytes;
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
    if (!isFrameStarted) {
      isFrameStarted = true;
      onFrameStarted.accept(this);
    }
    openFrame.writeRaw(batch, 0, length);
    return true;
  }

  @Override
  public boolean tryWrite(long nowNs, boolean isBusy) {
    long gapNs = isBusy ? packetGapNs.getAsLong() : 0;
    WireWriter frame;
    synchronized (this) {
      if (gapNs > 0 && nowNs - sendTimeNs < gapNs && openFrame.size() < FULL_FRAME_BYTES) {
        return false;
      }
      frame = openFrame;
      openFrame = spareFrame;
      isFrameStarted = false;
    }
    sendTimeNs = nowNs;
    connection.onFrame(frame.array(), frame.size());
    spareFrame = frame.array().length > MAX_RETAINED_BYTES ? new WireWriter() : frame.clear();
    return true;
  }
}
