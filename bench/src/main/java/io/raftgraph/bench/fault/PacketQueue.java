package io.raftgraph.bench.fault;

import io.netty.buffer.ByteBuf;
import io.netty.channel.FileRegion;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Consumer;

/**
 * The messages of one connection that wait for an {@link EmulatedLink}. Only the first packet has
 * reserved bandwidth, so connections share the link evenly. Owned by the connection's event loop.
 */
final class PacketQueue {
  private static final int MAX_PACKET_BYTES = 16 << 10;

  private final EmulatedLink link;
  private final Deque<Packet> packets = new ArrayDeque<>();
  private long queuedBytes;
  private boolean hasReservation;
  private long dueNs;

  private record Packet(Object message, long byteCount, long earliestNs) {}

  PacketQueue(EmulatedLink link) {
    this.link = link;
  }

  /** Counts {@code message}, and takes it unless it can pass at once. */
  boolean offerMessage(Object message) {
    link.countBytes(getSize(message));
    if (packets.isEmpty() && !link.isSlow()) {
      return false;
    }
    queuedBytes += getSize(message);
    long earliestNs = System.nanoTime() + link.getDelayNs();
    while (message instanceof ByteBuf bytes && bytes.readableBytes() > MAX_PACKET_BYTES) {
      packets.add(
          new Packet(bytes.readRetainedSlice(MAX_PACKET_BYTES), MAX_PACKET_BYTES, earliestNs));
    }
    long byteCount = getSize(message);
    packets.add(new Packet(compactMessage(message), byteCount, earliestNs));
    return true;
  }

  /**
   * Passes the packets that are due to {@code consumer}. Returns the time until the next one, or 0
   * if none is left.
   */
  long deliverPackets(long nowNs, Consumer<Object> consumer) {
    while (!packets.isEmpty()) {
      if (!hasReservation) {
        dueNs =
            Math.max(
                packets.getFirst().earliestNs,
                link.reserveBandwidth(packets.getFirst().byteCount, nowNs));
        hasReservation = true;
      }
      if (dueNs > nowNs) {
        return dueNs - nowNs;
      }
      consumer.accept(removeMessage());
    }
    return 0;
  }

  void deliverAll(Consumer<Object> consumer) {
    while (!packets.isEmpty()) {
      consumer.accept(removeMessage());
    }
  }

  boolean isEmpty() {
    return packets.isEmpty();
  }

  long getQueuedBytes() {
    return queuedBytes;
  }

  /** A node reads each packet into a large buffer, which a waiting packet must not hold. */
  private static Object compactMessage(Object message) {
    if (!(message instanceof ByteBuf bytes) || bytes.readableBytes() >= bytes.capacity() / 2) {
      return message;
    }
    ByteBuf copy = bytes.copy();
    bytes.release();
    return copy;
  }

  private Object removeMessage() {
    hasReservation = false;
    queuedBytes -= packets.getFirst().byteCount;
    return packets.remove().message;
  }

  private static long getSize(Object message) {
    return message instanceof FileRegion region
        ? region.count()
        : ((ByteBuf) message).readableBytes();
  }
}
