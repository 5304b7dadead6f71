package io.raftgraph.server.http;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.util.NetUtil;
import io.raftgraph.protocol.RaftGraphException;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.server.config.HostPort;
import java.util.regex.Pattern;

/** Refuses the requests that a web page can make the user's browser send to a node. */
final class BrowserGuard {
  private static final Pattern PORT_SUFFIX = Pattern.compile(":\\d*$");

  private final boolean isLoopback;
  private final String advertisedHost;

  BrowserGuard(HostPort listenAddress, HostPort advertisedAddress) {
    this.isLoopback = listenAddress.isLoopback();
    this.advertisedHost = advertisedAddress.host();
  }

  /**
   * Throws {@code PERMISSION_DENIED} if {@code headers} show that a web page caused the request.
   */
  void checkHeaders(HttpHeaders headers) {
    // The value "none" marks an address that the user typed.
    if (headers.contains(HttpHeaderNames.ORIGIN)
        || !headers.get("sec-fetch-site", "none").equals("none")) {
      throw new RaftGraphException(
          ErrorCode.PERMISSION_DENIED,
          "requests from web pages are refused: the request has an Origin or Sec-Fetch-Site header");
    }
    String host = headers.get(HttpHeaderNames.HOST);
    if (isLoopback && host != null && !isLocalHost(PORT_SUFFIX.matcher(host).replaceFirst(""))) {
      throw new RaftGraphException(
          ErrorCode.PERMISSION_DENIED,
          "the Host header must be localhost, an IP address or the host of http.advertised_address");
    }
  }

  /** DNS rebinding needs a name that the page's author controls. */
  private boolean isLocalHost(String host) {
    return NetUtil.isValidIpV4Address(host)
        || NetUtil.isValidIpV6Address(host)
        || host.equalsIgnoreCase("localhost")
        || host.equalsIgnoreCase(advertisedHost);
  }
}
