package io.raftgraph.server.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.raftgraph.server.config.ConfigurationException;
import io.raftgraph.server.config.FileErrors;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.Signature;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.openssl.PEMKeyPair;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.util.encoders.DecoderException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node's certificate chain and its private key. */
public final class NodeCertificate {
  private static final Logger LOG = LoggerFactory.getLogger(NodeCertificate.class);
  private static final Duration WARNING_PERIOD = Duration.ofDays(30);

  private final Path file;
  private final List<X509Certificate> chain;
  private final PrivateKey key;

  private NodeCertificate(Path file, List<X509Certificate> chain, PrivateKey key) {
    this.file = file;
    this.chain = chain;
    this.key = key;
  }

  /**
   * Reads two PEM files.
   *
   * @throws ConfigurationException unless the chain is valid at {@code now} and the key belongs to
   *     it
   */
  static NodeCertificate load(Path certificateFile, Path keyFile, Instant now) {
    List<X509Certificate> chain = readCertificates(certificateFile);
    for (X509Certificate certificate : chain) {
      Instant start = certificate.getNotBefore().toInstant();
      Instant end = certificate.getNotAfter().toInstant();
      if (now.isAfter(end)) {
        throw new ConfigurationException(
            "the certificate "
                + certificateFile
                + " expired at "
                + end
                + "; renew it with 'raftgraph admin certificates --renew'");
      }
      if (now.isBefore(start)) {
        throw new ConfigurationException(
            "the certificate "
                + certificateFile
                + " is not valid before "
                + start
                + "; check this machine's clock");
      }
    }
    return new NodeCertificate(
        certificateFile, chain, readMatchingKey(keyFile, chain.getFirst(), certificateFile));
  }

  static List<X509Certificate> readCertificates(Path file) {
    // The file may also hold a private key, which CertificateFactory would refuse.
    String text =
        readText(file)
            .replaceAll("(?s)-----BEGIN (?!CERTIFICATE-).*?-----END [^-]*-----", "")
            .strip();
    List<X509Certificate> certificates;
    try {
      certificates =
          CertificateFactory.getInstance("X.509")
              .generateCertificates(new ByteArrayInputStream(text.getBytes(UTF_8)))
              .stream()
              .map(X509Certificate.class::cast)
              .toList();
    } catch (GeneralSecurityException e) {
      throw new ConfigurationException(file + " does not hold valid PEM certificates", e);
    }
    if (certificates.isEmpty()) {
      throw new ConfigurationException(file + " holds no PEM certificate");
    }
    return certificates;
  }

  /**
   * Publishes the remaining validity of {@code certificate}, or infinity for a node without one.
   */
  public static void registerExpiryGauge(
      @Nullable NodeCertificate certificate, MeterRegistry registry) {
    Gauge.builder(
            "raftgraph.certificate.expiry.seconds",
            () ->
                certificate == null
                    ? Double.POSITIVE_INFINITY
                    : (double) Duration.between(Instant.now(), certificate.getExpiry()).toSeconds())
        .register(registry);
  }

  /** Logs a daily warning once the remaining validity is short. */
  public void scheduleExpiryWarnings(ScheduledExecutorService scheduler) {
    Instant expiry = getExpiry();
    scheduler.scheduleWithFixedDelay(
        () -> {
          if (Instant.now().plus(WARNING_PERIOD).isAfter(expiry)) {
            LOG.warn(
                "the certificate {} is valid only until {}, and new connections fail after that; renew it with 'raftgraph admin certificates --renew' and restart the node",
                file,
                expiry);
          }
        },
        0,
        1,
        TimeUnit.DAYS);
  }

  List<X509Certificate> getChain() {
    return chain;
  }

  PrivateKey getKey() {
    return key;
  }

  private Instant getExpiry() {
    return Collections.min(
        chain.stream().map(certificate -> certificate.getNotAfter().toInstant()).toList());
  }

  private static PrivateKey readMatchingKey(
      Path keyFile, X509Certificate certificate, Path certificateFile) {
    byte[] encodedKey = readEncodedKey(keyFile);
    String mismatch =
        "the private key " + keyFile + " does not belong to the certificate " + certificateFile;
    try {
      PrivateKey key =
          KeyFactory.getInstance(certificate.getPublicKey().getAlgorithm())
              .generatePrivate(new PKCS8EncodedKeySpec(encodedKey));
      Signature signature =
          Signature.getInstance(
              switch (key.getAlgorithm()) {
                case "EC" -> "SHA256withECDSA";
                case "RSA", "RSASSA-PSS" -> "SHA256withRSA";
                default -> key.getAlgorithm();
              });
      signature.initSign(key);
      byte[] signed = signature.sign();
      signature.initVerify(certificate.getPublicKey());
      if (!signature.verify(signed)) {
        throw new ConfigurationException(mismatch);
      }
      return key;
    } catch (GeneralSecurityException | IllegalArgumentException e) {
      throw new ConfigurationException(mismatch, e);
    }
  }

  /** Returns the first key of {@code keyFile} in the PKCS #8 encoding. */
  private static byte[] readEncodedKey(Path keyFile) {
    String problem =
        keyFile
            + " holds no unencrypted PKCS #8, PKCS #1 or SEC 1 PEM key; 'openssl pkcs8 -topk8 -nocrypt' converts other formats";
    try (PEMParser parser = new PEMParser(new StringReader(readText(keyFile)))) {
      for (Object entry = parser.readObject(); entry != null; entry = parser.readObject()) {
        if (entry instanceof PEMKeyPair pair) {
          return pair.getPrivateKeyInfo().getEncoded();
        } else if (entry instanceof PrivateKeyInfo key) {
          return key.getEncoded();
        }
      }
    } catch (IOException | DecoderException e) {
      throw new ConfigurationException(problem, e);
    }
    throw new ConfigurationException(problem);
  }

  private static String readText(Path file) {
    try {
      return new String(Files.readAllBytes(file), UTF_8);
    } catch (IOException e) {
      throw new ConfigurationException(
          "cannot read a file of the security.* settings: " + FileErrors.describeFailure(e), e);
    }
  }
}
