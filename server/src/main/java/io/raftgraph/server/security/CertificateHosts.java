package io.raftgraph.server.security;

import io.netty.channel.Channel;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.NetUtil;
import java.security.cert.CertificateParsingException;
import java.security.cert.X509Certificate;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x500.style.BCStyle;
import org.bouncycastle.asn1.x500.style.IETFUtils;
import org.bouncycastle.asn1.x509.GeneralName;

/**
 * Matches the certificate of a dialing node against a host, by the rules that the JDK applies to an
 * accepting node. The JDK offers that check only during a client's handshake.
 */
public final class CertificateHosts {
  private CertificateHosts() {}

  /**
   * Returns whether the peer of {@code channel}, whose handshake is complete, may act as {@code
   * host}.
   */
  public static boolean matchesPeer(Channel channel, String host) {
    SslHandler tls = channel.pipeline().get(SslHandler.class);
    try {
      return tls == null
          || matchesHost(
              (X509Certificate) tls.engine().getSession().getPeerCertificates()[0], host);
    } catch (SSLPeerUnverifiedException | CertificateParsingException _) {
      return false;
    }
  }

  static boolean matchesHost(X509Certificate certificate, String host)
      throws CertificateParsingException {
    byte[] address = NetUtil.createByteArrayFromIpAddressString(host);
    if (address != null) {
      return readAlternativeNames(certificate, GeneralName.iPAddress).stream()
          .anyMatch(
              name -> Arrays.equals(address, NetUtil.createByteArrayFromIpAddressString(name)));
    }
    List<String> names = readAlternativeNames(certificate, GeneralName.dNSName);
    String hostName = host.endsWith(".") ? host.substring(0, host.length() - 1) : host;
    return (names.isEmpty() ? readCommonNames(certificate) : names)
        .stream()
            .anyMatch(
                name ->
                    hostName.matches(
                        "(?i)\\Q" + name.replace("\\", "/").replace("*", "\\E[^.]*\\Q") + "\\E"));
  }

  private static List<String> readAlternativeNames(X509Certificate certificate, int type)
      throws CertificateParsingException {
    Collection<List<?>> names = certificate.getSubjectAlternativeNames();
    return names == null
        ? List.of()
        : names.stream()
            .filter(name -> name.getFirst().equals(type))
            .map(name -> name.get(1).toString())
            .toList();
  }

  private static List<String> readCommonNames(X509Certificate certificate) {
    return Arrays.stream(
            X500Name.getInstance(certificate.getSubjectX500Principal().getEncoded())
                .getRDNs(BCStyle.CN))
        .map(name -> IETFUtils.valueToString(name.getFirst().getValue()))
        .toList();
  }
}
