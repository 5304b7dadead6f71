package io.raftgraph.server.security;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigInteger;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Date;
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
    "*.example.com, db1.example.com, true",
    "*.example.com, a.db1.example.com, false",
    "0:0:0:0:0:0:0:1, ::1, true",
    "10.0.0.1, 10.0.0.2, false",
    "10.0.0.1, common.example.com, true",
    "db1.example.com, common.example.com, false"
  })
  void hostIsMatchedAsInHttps(String alternativeName, String host, boolean expected)
      throws Exception {
    KeyPair keys = KeyPairGenerator.getInstance("Ed25519").generateKeyPair();
    X500Name name = new X500Name("CN=common.example.com");
    Date date = Date.from(Instant.EPOCH);
    int type = IPAddress.isValid(alternativeName) ? GeneralName.iPAddress : GeneralName.dNSName;
    X509Certificate certificate =
        new JcaX509CertificateConverter()
            .getCertificate(
                new JcaX509v3CertificateBuilder(
                        name, BigInteger.ONE, date, date, name, keys.getPublic())
                    .addExtension(
                        Extension.subjectAlternativeName,
                        false,
                        new GeneralNames(new GeneralName(type, alternativeName)))
                    .build(new JcaContentSignerBuilder("Ed25519").build(keys.getPrivate())));

    assertThat(CertificateHosts.matchesHost(certificate, host)).isEqualTo(expected);
  }
}
