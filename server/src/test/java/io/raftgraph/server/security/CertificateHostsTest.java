package io.raftgraph.server.security;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslProvider;
import java.math.BigInteger;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Date;
import javax.net.ssl.SSLException;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.IPAddress;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CertificateHostsTest {
  @ParameterizedTest
  @CsvSource({
    "db1.example.com, DB1.example.com, true",
    "db1.example.com, db1xexample.com, false",
    "db1.example.com, db1.example.com., true",
    "db1.example.com., db1.example.com, false",
    "*.example.com, db1.example.com, true",
    "*.example.com, a.db1.example.com, false",
    "*.example.com, db_1.example.com, false",
    "d*1.example.com, db1.example.com, true",
    "*.*.com, db1.example.com, false",
    "db1.*.com, db1.example.com, false",
    "*, db1, false",
    "db*, db1, false",
    "db_1, db_1, false",
    "xn--bcher-kva.com, b\u00fccher.com, true",
    "xn--*.com, xn--bcher-kva.com, false",
    "0:0:0:0:0:0:0:1, ::1, true",
    "10.0.0.1, 10.0.0.2, false",
    "10.0.0.1, common.example.com, true",
    "10.0.0.1, outer.example.com, false",
    "db1.example.com, common.example.com, false"
  })
  void hostIsMatchedAsInAHandshakeOfTheJdk(String alternativeName, String host, boolean expected)
      throws Exception {
    KeyPair keys = KeyPairGenerator.getInstance("EC").generateKeyPair();
    X500Name name = new X500Name("CN=outer.example.com,CN=common.example.com");
    Date start = Date.from(Instant.EPOCH);
    Date end = Date.from(Instant.parse("9999-01-01T00:00:00Z"));
    int type = IPAddress.isValid(alternativeName) ? GeneralName.iPAddress : GeneralName.dNSName;
    X509Certificate certificate =
        new JcaX509CertificateConverter()
            .getCertificate(
                new JcaX509v3CertificateBuilder(
                        name, BigInteger.ONE, start, end, name, keys.getPublic())
                    .addExtension(
                        Extension.subjectAlternativeName,
                        false,
                        new GeneralNames(new GeneralName(type, alternativeName)))
                    .build(
                        new JcaContentSignerBuilder("SHA256withECDSA").build(keys.getPrivate())));

    assertThat(isAcceptedByJdk(keys, certificate, host)).as("the JDK").isEqualTo(expected);
    assertThat(CertificateHosts.matchesHost(certificate, host)).isEqualTo(expected);
  }

  private static boolean isAcceptedByJdk(KeyPair keys, X509Certificate certificate, String host)
      throws SSLException {
    EmbeddedChannel server =
        new EmbeddedChannel(
            SslContextBuilder.forServer(keys.getPrivate(), certificate)
                .sslProvider(SslProvider.JDK)
                .build()
                .newHandler(UnpooledByteBufAllocator.DEFAULT));
    SslHandler clientHandler =
        SslContextBuilder.forClient()
            .sslProvider(SslProvider.JDK)
            .trustManager(certificate)
            .endpointIdentificationAlgorithm("HTTPS")
            .build()
            .newHandler(UnpooledByteBufAllocator.DEFAULT, host, 1);
    EmbeddedChannel client = new EmbeddedChannel(clientHandler);
    try {
      forwardMessages(client, server);
      forwardMessages(server, client);
      return clientHandler.handshakeFuture().isSuccess();
    } catch (DecoderException _) {
      return false;
    }
  }

  private static void forwardMessages(EmbeddedChannel sender, EmbeddedChannel receiver) {
    while (!sender.outboundMessages().isEmpty()) {
      receiver.writeInbound(sender.outboundMessages().remove());
    }
  }
}
