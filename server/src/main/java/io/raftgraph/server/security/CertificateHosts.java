package io.raftgraph.server.security;

import io.netty.channel.Channel;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.NetUtil;
import io.raftgraph.server.config.TlsHostNames;
import java.net.IDN;
import java.security.cert.CertificateParsingException;
import java.security.cert.X509Certificate;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.bouncycastle.asn1.x500.RDN;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x500.style.BCStyle;
import org.bouncycastle.asn1.x500.style.IETFUtils;
import org.bouncycastle.asn1.x509.GeneralName;

/**
 * Matches the certificate of a dialing node against a host, by the rules that the JDK applies to an
 * accepting node. The JDK offers that check only during a client's handshake, with which {@code
 * CertificateHostsTest} compares this class.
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
    return TlsHostNames.isVerifiable(host)
        && (names.isEmpty() ? readCommonName(certificate) : names)
            .stream().anyMatch(name -> matchesName(TlsHostNames.removeRootLabel(host), name));
  }

  /** A wildcard counts only in the leftmost label of a {@code name} with further labels. */
  private static boolean matchesName(String host, String name) {
    if (!TlsHostNames.isDomainName(name.replace('*', 'z'))) {
      return false;
    }
    String normalizedName = normalizeName(name);
    int labelEnd = Math.max(0, normalizedName.indexOf('.'));
    String labelPattern =
        Pattern.quote(normalizedName.substring(0, labelEnd)).replace("*", "\\E[^.]*\\Q");
    return normalizeName(host)
        .matches(labelPattern + Pattern.quote(normalizedName.substring(labelEnd)));
  }

  private static String normalizeName(String name) {
    return IDN.toUnicode(name).toLowerCase(Locale.ROOT);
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

  /** Returns the most specific common name, if there is one. */
  private static List<String> readCommonName(X509Certificate certificate) {
    RDN[] names =
        X500Name.getInstance(certificate.getSubjectX500Principal().getEncoded())
            .getRDNs(BCStyle.CN);
    return names.length == 0
        ? List.of()
        : List.of(IETFUtils.valueToString(names[names.length - 1].getFirst().getValue()));
  }
}
