package io.raftgraph.cli.cluster;

import io.raftgraph.cli.common.CommandException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.ThreadLocalRandom;

/**
 * A range of free loopback ports for a temporary cluster.
 *
 * <p>The range lies below the kernel's ephemeral ports, so no outgoing connection takes a port
 * while its node is down. A socket on the range's last port reserves it against other processes
 * that use this class.
 */
public final class PortRange implements AutoCloseable {
  public static final int PORT_COUNT = 383;

  private static final int DEFAULT_FIRST_PORT = 20_000;
  private static final int FIRST_UNPRIVILEGED_PORT = 1024;
  private static final Path EPHEMERAL_RANGE_FILE =
      Path.of("/proc/sys/net/ipv4/ip_local_port_range");
  private static final int RANGE_COUNT = 32;

  private final ServerSocket reservation;

  private PortRange(ServerSocket reservation) {
    this.reservation = reservation;
  }

  public static PortRange reserve() {
    int firstRange = ThreadLocalRandom.current().nextInt(RANGE_COUNT);
    int firstPort = findFirstPort();
    IOException lastFailure = null;
    for (int attempt = 0; attempt < RANGE_COUNT; attempt++) {
      try {
        return reserveFrom(firstPort + ((firstRange + attempt) % RANGE_COUNT) * (PORT_COUNT + 1));
      } catch (IOException e) {
        lastFailure = e;
      }
    }
    throw new CommandException(
        "no range of " + PORT_COUNT + " free ports was found: " + lastFailure);
  }

  public int getBasePort() {
    return reservation.getLocalPort() - PORT_COUNT;
  }

  @Override
  public void close() {
    try {
      reservation.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Moves the ranges down if the kernel's ephemeral ports start lower than by default. */
  private static int findFirstPort() {
    if (!Files.isReadable(EPHEMERAL_RANGE_FILE)) {
      return DEFAULT_FIRST_PORT;
    }
    try {
      int firstEphemeralPort =
          Integer.parseInt(Files.readAllLines(EPHEMERAL_RANGE_FILE).getFirst().split("\\s+")[0]);
      return Math.clamp(
          firstEphemeralPort - RANGE_COUNT * (PORT_COUNT + 1L),
          FIRST_UNPRIVILEGED_PORT,
          DEFAULT_FIRST_PORT);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static PortRange reserveFrom(int basePort) throws IOException {
    ServerSocket reservation = bindPort(basePort + PORT_COUNT);
    try {
      for (int offset = 0; offset < PORT_COUNT; offset++) {
        bindPort(basePort + offset).close();
      }
      return new PortRange(reservation);
    } catch (IOException e) {
      reservation.close();
      throw e;
    }
  }

  static ServerSocket bindPort(int port) throws IOException {
    return new ServerSocket(port, 1, InetAddress.getLoopbackAddress());
  }
}
