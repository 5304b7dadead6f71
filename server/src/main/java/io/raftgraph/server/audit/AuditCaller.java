package io.raftgraph.server.audit;

import io.netty.util.NetUtil;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import org.jspecify.annotations.Nullable;

/**
 * Who made a call, and from where.
 *
 * @param principal empty without authentication, or if the token was not accepted
 * @param protocol {@code grpc}, {@code http} or {@code bolt}
 * @param address the peer of the connection, which no header can change
 */
public record AuditCaller(String principal, String protocol, String address) {
  /** Returns a caller that has no principal yet. */
  public static AuditCaller ofConnection(String protocol, @Nullable SocketAddress address) {
    return new AuditCaller(
        "",
        protocol,
        address instanceof InetSocketAddress socket ? NetUtil.toSocketAddressString(socket) : "");
  }

  public AuditCaller withPrincipal(String name) {
    return new AuditCaller(name, protocol, address);
  }
}
