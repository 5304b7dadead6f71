package io.raftgraph.server.connection;

import com.sun.management.UnixOperatingSystemMXBean;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.lang.management.ManagementFactory;
import java.net.SocketAddress;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The first handler of a listening socket. Bounds the number of its connections, and the memory of
 * those that have not authenticated. At a limit it closes an unauthenticated or idle connection, so
 * that these cannot block other clients. Thread-safe.
 */
public final class ConnectionLimiter extends ChannelInboundHandlerAdapter {
  private static final Logger LOG = LoggerFactory.getLogger(ConnectionLimiter.class);

  /** All listeners together leave about a quarter of the descriptors unused. */
  private static final int CLIENT_DESCRIPTOR_DIVISOR = 4;

  private static final int BOLT_DESCRIPTOR_DIVISOR = 8;
  private static final int HANDSHAKE_DESCRIPTOR_DIVISOR = 16;
  private static final long HEAP_BYTES_PER_CONNECTION = 64 << 10;
  private static final int UNAUTHENTICATED_HEAP_DIVISOR = 32;
  private static final long MIN_UNAUTHENTICATED_BYTES = 16 << 20;

  /**
   * Evicted connections close on their own loops. Until then, the limit is higher by this fraction.
   */
  private static final int CLOSING_DIVISOR = 8;

  /**
   * Up to this fraction of the connections, unauthenticated ones are presumed to be new clients.
   */
  private static final int NEW_CONNECTION_DIVISOR = 8;

  private static final int MAX_SCAN_LENGTH = 256;
  private static final long WARNING_INTERVAL_NS = TimeUnit.MINUTES.toNanos(1);

  private record Addresses(SocketAddress local, SocketAddress remote) {}

  private final LongSupplier connectionLimit;
  private final long maxUnauthenticatedBytes;
  private final ToIntFunction<Channel> requestCounter;
  private final Map<Addresses, TrackedConnection> connectionsByAddresses = new HashMap<>();

  /** The connections that were not evicted, in the order in which they are considered for it. */
  private final LinkedHashSet<TrackedConnection> evictionOrder = new LinkedHashSet<>();

  /** The estimated memory of each unauthenticated connection, oldest first. */
  private final Map<TrackedConnection, Long> unauthenticatedSizes = new LinkedHashMap<>();

  private long unauthenticatedBytes;
  private long nextWarningNs = System.nanoTime();

  ConnectionLimiter(
      LongSupplier connectionLimit,
      long maxUnauthenticatedBytes,
      ToIntFunction<Channel> requestCounter) {
    this.connectionLimit = connectionLimit;
    this.maxUnauthenticatedBytes = maxUnauthenticatedBytes;
    this.requestCounter = requestCounter;
  }

  /**
   * Creates the limiter of the gRPC or HTTP listener.
   *
   * @param requestCounter returns a connection's number of requests in progress. It is also called
   *     outside the connection's loop, and may then return a stale value.
   */
  public static ConnectionLimiter createForClients(ToIntFunction<Channel> requestCounter) {
    return create(CLIENT_DESCRIPTOR_DIVISOR, requestCounter);
  }

  /** Like {@link #createForClients}, with half as many file descriptors. */
  public static ConnectionLimiter createForBolt(ToIntFunction<Channel> requestCounter) {
    return create(BOLT_DESCRIPTOR_DIVISOR, requestCounter);
  }

  /** Creates a limiter for connections that {@link #releaseConnection} after their handshake. */
  public static ConnectionLimiter createForHandshakes() {
    return create(HANDSHAKE_DESCRIPTOR_DIVISOR, _ -> 1);
  }

  /** Exempts {@code channel} from the limits of its listener, if it has one. Called on its loop. */
  public static void releaseConnection(Channel channel) {
    TrackedConnection connection = channel.pipeline().get(TrackedConnection.class);
    if (connection != null) {
      connection.release();
    }
  }

  /** Returns the open connection between the two addresses, or null. */
  public synchronized @Nullable TrackedConnection findConnection(
      SocketAddress local, SocketAddress remote) {
    return connectionsByAddresses.get(new Addresses(local, remote));
  }

  /** Returns the open connections that have an event loop. */
  public synchronized List<Channel> listChannels() {
    return evictionOrder.stream()
        .map(connection -> connection.channel)
        .filter(Channel::isRegistered)
        .toList();
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    Channel channel = (Channel) message;
    if (admitConnection(channel)) {
      context.fireChannelRead(channel);
    } else {
      // The channel has no event loop yet.
      channel.unsafe().closeForcibly();
    }
  }

  synchronized void updateUnauthenticatedSize(TrackedConnection connection, long byteCount) {
    Long previousBytes = unauthenticatedSizes.replace(connection, byteCount);
    if (previousBytes != null) {
      unauthenticatedBytes += byteCount - previousBytes;
      evictUnauthenticated(maxUnauthenticatedBytes);
    }
  }

  synchronized void removeUnauthenticated(TrackedConnection connection) {
    unauthenticatedBytes -= Objects.requireNonNullElse(unauthenticatedSizes.remove(connection), 0L);
  }

  synchronized void removeConnection(TrackedConnection connection) {
    removeUnauthenticated(connection);
    evictionOrder.remove(connection);
    connectionsByAddresses.remove(
        new Addresses(connection.localAddress, connection.remoteAddress), connection);
  }

  private static ConnectionLimiter create(
      int descriptorDivisor, ToIntFunction<Channel> requestCounter) {
    long heapBytes = Runtime.getRuntime().maxMemory();
    LongSupplier availableDescriptors = createDescriptorBudget();
    return new ConnectionLimiter(
        () ->
            Math.min(
                availableDescriptors.getAsLong() / descriptorDivisor,
                heapBytes / HEAP_BYTES_PER_CONNECTION),
        Math.max(MIN_UNAUTHENTICATED_BYTES, heapBytes / UNAUTHENTICATED_HEAP_DIVISOR),
        requestCounter);
  }

  /** Supplies the descriptor limit, less the libraries and data files that are open by now. */
  private static LongSupplier createDescriptorBudget() {
    if (!(ManagementFactory.getOperatingSystemMXBean()
        instanceof UnixOperatingSystemMXBean system)) {
      return () -> Long.MAX_VALUE;
    }
    long openCount = system.getOpenFileDescriptorCount();
    return () -> {
      // Read for each connection, because prlimit can change it. It is negative if unlimited.
      long limit = system.getMaxFileDescriptorCount();
      return limit < 0 ? Long.MAX_VALUE : Math.max(limit - openCount, limit / 4);
    };
  }

  private synchronized boolean admitConnection(Channel channel) {
    long maxConnectionCount = connectionLimit.getAsLong();
    if (connectionsByAddresses.size() > maxConnectionCount + maxConnectionCount / CLOSING_DIVISOR) {
      return false;
    }
    if (evictionOrder.size() >= maxConnectionCount) {
      warnOfLimit(channel, maxConnectionCount);
      TrackedConnection victim =
          unauthenticatedSizes.size() > maxConnectionCount / NEW_CONNECTION_DIVISOR
              ? findLargestUnauthenticated()
              : findIdleConnection();
      if (victim == null) {
        return false;
      }
      evictConnection(victim);
    }
    evictUnauthenticated(maxUnauthenticatedBytes - TrackedConnection.UNIT_BYTES);
    TrackedConnection connection = new TrackedConnection(this, channel, requestCounter);
    connectionsByAddresses.put(
        new Addresses(connection.localAddress, connection.remoteAddress), connection);
    evictionOrder.add(connection);
    unauthenticatedSizes.put(connection, TrackedConnection.UNIT_BYTES);
    unauthenticatedBytes += TrackedConnection.UNIT_BYTES;
    channel.pipeline().addFirst(connection);
    return true;
  }

  private void evictUnauthenticated(long maxRemainingBytes) {
    while (unauthenticatedBytes > maxRemainingBytes) {
      evictConnection(findLargestUnauthenticated());
    }
  }

  /** Returns the oldest of the largest. */
  private TrackedConnection findLargestUnauthenticated() {
    return Collections.max(unauthenticatedSizes.entrySet(), Map.Entry.comparingByValue()).getKey();
  }

  private @Nullable TrackedConnection findIdleConnection() {
    for (int count = 0; count < MAX_SCAN_LENGTH; count++) {
      TrackedConnection candidate = evictionOrder.getFirst();
      if (candidate.countRequests() == 0) {
        return candidate;
      }
      evictionOrder.addLast(candidate);
    }
    return null;
  }

  private void evictConnection(TrackedConnection connection) {
    removeUnauthenticated(connection);
    evictionOrder.remove(connection);
    connection.closeSocket();
  }

  private void warnOfLimit(Channel channel, long maxConnectionCount) {
    long nowNs = System.nanoTime();
    if (nowNs - nextWarningNs >= 0) {
      nextWarningNs = nowNs + WARNING_INTERVAL_NS;
      LOG.warn(
          "{} has reached its limit of {} connections, and closes idle or new ones; the limit grows with the file descriptor limit (ulimit -n) and the heap",
          channel.localAddress(),
          maxConnectionCount);
    }
  }
}
