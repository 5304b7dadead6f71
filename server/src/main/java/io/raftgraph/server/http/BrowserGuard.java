package io.raftgraph.server.http;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.util.NetUtil;
import io.raftgraph.protocol.RaftGraphException;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.server.config.HostPort;
import java.util.regex.Pattern;

/** Refuses the requests that a web page other than the node's console makes a browser send. */
final class BrowserGuard {
  private static final Pattern PORT_SUFFIX = Pattern.compile(":\\d*$");

  private final boolean isLoopback;
  private final String advertisedHost;
  private final String originPrefix;
  private final boolean usesTls;

  BrowserGuard(HostPort listenAddress, HostPort advertisedAddress, boolean usesTls) {
    this.usesTls = usesTls;
    this.isLoopback = listenAddress.isLoopback();
    this.advertisedHost = advertisedAddress.host();
    this.originPrefix = usesTls ? "https://" : "http://";
  }

  /**
   * Throws {@code PERMISSION_DENIED} if {@code headers} may be those of another origin's request.
   *
   * @param isUnauthenticatedRead whether this is a GET that returns data without a token. Without
   *     TLS, a page's GET has no header that marks it
   */
  void checkHeaders(HttpHeaders headers, boolean isUnauthenticatedRead) {
    String host = headers.get(HttpHeaderNames.HOST);
    String origin = headers.get(HttpHeaderNames.ORIGIN);
    // The value "none" marks an address that the user typed.
    String site = headers.get("sec-fetch-site", "none");
    if ((origin != null && (host == null || !origin.equalsIgnoreCase(originPrefix + host)))
        || !(site.equals("none") || site.equals("same-origin"))) {
      throw new RaftGraphException(
          ErrorCode.PERMISSION_DENIED,
          "requests from other web pages are refused: the Origin or Sec-Fetch-Site header names another origin");
    }
    // After DNS rebinding, another page is of the same origin.
    boolean mayBeFromPage =
        origin != null || !site.equals("none") || (isUnauthenticatedRead && !usesTls);
    if ((isLoopback || mayBeFromPage)
        && host != null
        && !isLocalHost(PORT_SUFFIX.matcher(host).replaceFirst(""))) {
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
