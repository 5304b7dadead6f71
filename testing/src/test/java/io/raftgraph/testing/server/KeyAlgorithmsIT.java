package io.raftgraph.testing.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.raftgraph.cli.common.ClientCredentials;
import io.raftgraph.client.Elements;
import io.raftgraph.client.Mutations;
import io.raftgraph.protocol.v1.VertexId;
import io.raftgraph.testing.process.HttpResult;
import io.raftgraph.testing.process.TestCluster;
import java.io.IOException;
import java.math.BigInteger;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import java.util.Map;
import org.bouncycastle.asn1.sec.ECPrivateKey;
import org.bouncycastle.asn1.sec.SECObjectIdentifiers;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.openssl.jcajce.JcaPKCS8Generator;
import org.bouncycastle.operator.ContentSigner;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.io.pem.PemObject;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs a node whose key BoringSSL does not support beside one whose key it supports. */
class KeyAlgorithmsIT {
  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource({"EC, 521, SHA512withECDSA", "Ed25519, 255, Ed25519"})
  void nodeServesPeersAndClients(String algorithm, int keyBits, String signature) throws Exception {
    createCertificate(1, algorithm, keyBits, signature);
    createCertificate(2, "RSA", 2048, "SHA256withRSA");
    assertClusterServes();
  }

  @Test
  void nodesWithOtherKeysTrustAnEd25519Authority() throws Exception {
    KeyPair authority = generateKeys("Ed25519", 255);
    X500Name name = new X500Name("CN=authority");
    ContentSigner signer = new JcaContentSignerBuilder("Ed25519").build(authority.getPrivate());
    appendPem(
        "ca.pem",
        beginCertificate(name, name, authority)
            .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
            .build(signer));
    List<KeyPair> nodeKeys = List.of(generateKeys("EC", 256), generateKeys("RSA", 2048));
    for (int nodeId = 1; nodeId <= 2; nodeId++) {
      KeyPair keys = nodeKeys.get(nodeId - 1);
      appendPem(nodeId + ".key", new JcaPKCS8Generator(keys.getPrivate(), null));
      appendPem(
          nodeId + ".pem",
          beginCertificate(name, new X500Name("CN=node " + nodeId), keys).build(signer));
    }
    assertClusterServes();
  }

  @Test
  void keysMayBeInTheFormatsOfOpenSsl() throws Exception {
    KeyPair ecKeys = createCertificate(1, "EC", 256, "SHA256withECDSA");
    KeyPair rsaKeys = createCertificate(2, "RSA", 2048, "SHA256withRSA");
    Files.delete(directory.resolve("1.key"));
    Files.delete(directory.resolve("2.key"));
    appendPem("1.key", new PemObject("EC PARAMETERS", SECObjectIdentifiers.secp256r1.getEncoded()));
    BigInteger secret = ((java.security.interfaces.ECPrivateKey) ecKeys.getPrivate()).getS();
    appendPem(
        "1.key",
        new PemObject(
            "EC PRIVATE KEY",
            new ECPrivateKey(256, secret, SECObjectIdentifiers.secp256r1).getEncoded()));
    appendPem("2.key", rsaKeys.getPrivate());
    assertThat(directory.resolve("2.key")).content().contains("BEGIN RSA PRIVATE KEY");
    assertClusterServes();
  }

  private void assertClusterServes() throws Exception {
    Path caFile = directory.resolve("ca.pem");
    var tls =
        (JdkSslContext)
            SslContextBuilder.forClient()
                .sslProvider(SslProvider.JDK)
                .trustManager(caFile.toFile())
                .build();
    try (TestCluster cluster =
            TestCluster.start(
                directory.resolve("cluster"),
                options -> {
                  options
                      .setNodeCount(2)
                      .setReplicaCount(2)
                      .setShardCount(1)
                      .setCredentials(new ClientCredentials(caFile, null))
                      .putSetting("security.ca_certificate", caFile.toString());
                  for (int nodeId = 1; nodeId <= 2; nodeId++) {
                    options
                        .putNodeSetting(
                            nodeId, "security.certificate", directory + "/" + nodeId + ".pem")
                        .putNodeSetting(
                            nodeId, "security.private_key", directory + "/" + nodeId + ".key");
                  }
                });
        HttpClient httpClient = HttpClient.newBuilder().sslContext(tls.context()).build()) {
      VertexId vertex = Elements.createVertexId("account", "a");
      URI uri =
          URI.create("https://" + cluster.getLauncher().getNode(1).httpAddress() + "/metrics");

      cluster.getClient().write(Mutations.putVertex(vertex, Map.of("risk", 1)));

      assertThat(cluster.getClient().get(vertex).getFound()).isTrue();
      assertThat(HttpResult.send(httpClient, HttpRequest.newBuilder(uri)).body())
          .contains("raftgraph_certificate_expiry_seconds");
    }
  }

  /** Writes a node's key and self-signed certificate, and adds the certificate to ca.pem. */
  @CanIgnoreReturnValue
  private KeyPair createCertificate(int nodeId, String algorithm, int keyBits, String signature)
      throws Exception {
    KeyPair keys = generateKeys(algorithm, keyBits);
    X500Name name = new X500Name("CN=node " + nodeId);
    X509CertificateHolder certificate =
        beginCertificate(name, name, keys)
            .build(new JcaContentSignerBuilder(signature).build(keys.getPrivate()));
    appendPem(nodeId + ".key", new JcaPKCS8Generator(keys.getPrivate(), null));
    appendPem(nodeId + ".pem", certificate);
    appendPem("ca.pem", certificate);
    return keys;
  }

  private static KeyPair generateKeys(String algorithm, int keyBits) throws Exception {
    KeyPairGenerator generator = KeyPairGenerator.getInstance(algorithm);
    generator.initialize(keyBits);
    return generator.generateKeyPair();
  }

  private static X509v3CertificateBuilder beginCertificate(
      X500Name issuer, X500Name subject, KeyPair keys) throws IOException {
    Instant now = Instant.now();
    return new JcaX509v3CertificateBuilder(
            issuer,
            BigInteger.ONE,
            Date.from(now.minus(Duration.ofDays(1))),
            Date.from(now.plus(Duration.ofDays(100))),
            subject,
            keys.getPublic())
        .addExtension(
            Extension.subjectAlternativeName,
            false,
            new GeneralNames(new GeneralName(GeneralName.iPAddress, "127.0.0.1")));
  }

  private void appendPem(String fileName, Object content) throws IOException {
    try (JcaPEMWriter writer =
        new JcaPEMWriter(
            Files.newBufferedWriter(
                directory.resolve(fileName),
                StandardOpenOption.CREATE,
                StandardOpenOption.APPEND))) {
      writer.writeObject(content);
    }
  }
}
