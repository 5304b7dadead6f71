package io.raftgraph.server.config;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A network address whose host is not yet resolved. An IPv6 {@code host} has no brackets. */
public record HostPort(String host, int port) {
  private static final Pattern FORMAT =
      Pattern.compile("(?:([\\w.-]+)|\\[([0-9A-Fa-f:.]+)]):(\\d{1,5})");
  private static final int MAX_PORT = 65535;

  /** Parses {@code HOST:PORT}, or throws {@link IllegalArgumentException}. */
  public static HostPort parse(String text) {
    Matcher matcher = FORMAT.matcher(text.strip());
    int port = matcher.matches() ? Integer.parseInt(matcher.group(3)) : 0;
    if (port < 1 || port > MAX_PORT) {
      throw new IllegalArgumentException("expected HOST:PORT with a port from 1 to " + MAX_PORT);
    }
    return new HostPort(Objects.requireNonNullElse(matcher.group(1), matcher.group(2)), port);
  }

  /** Looks up the host, which may block. The result is unresolved if the lookup fails. */
  public InetSocketAddress resolve() {
    return new InetSocketAddress(host, port);
  }

  /** Returns whether only this machine can reach the address. May block. */
  public boolean isLoopback() {
    InetAddress address = resolve().getAddress();
    return address != null && address.isLoopbackAddress();
  }

  boolean isWildcard() {
    return host.equals("0.0.0.0") || host.equals("::");
  }

  @Override
  public String toString() {
    return (host.contains(":") ? "[" + host + "]" : host) + ":" + port;
  }
}
