package io.raftgraph.server.config;

import io.netty.util.NetUtil;
import javax.net.ssl.SNIHostName;

/** The host names that the JDK's TLS accepts. */
public final class TlsHostNames {
  public static final String RULE =
      "TLS verifies only IP addresses and DNS names of letters, digits and inner hyphens";

  private TlsHostNames() {}

  /** Returns whether the JDK can match {@code host} with a certificate. It refuses {@code db_1}. */
  public static boolean isVerifiable(String host) {
    return NetUtil.createByteArrayFromIpAddressString(host) != null
        || isDomainName(removeRootLabel(host));
  }

  /** Returns whether the JDK accepts {@code name} as a DNS name. */
  public static boolean isDomainName(String name) {
    try {
      var _ = new SNIHostName(name);
      return true;
    } catch (IllegalArgumentException _) {
      return false;
    }
  }

  /** Returns {@code host} without a trailing dot. */
  public static String removeRootLabel(String host) {
    return host.endsWith(".") ? host.substring(0, host.length() - 1) : host;
  }
}
