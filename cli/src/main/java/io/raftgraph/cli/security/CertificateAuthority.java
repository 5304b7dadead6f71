package io.raftgraph.cli.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.raftgraph.storage.file.PrivateFiles;
import java.io.IOException;
import java.io.Reader;
import java.io.StringWriter;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.SecureRandom;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import java.util.UUID;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.openssl.jcajce.JcaPEMKeyConverter;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.openssl.jcajce.JcaPKCS8Generator;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.IPAddress;

/**
 * A cluster's private certificate authority. Each certificate NAME is two files: NAME.pem and
 * NAME.key.
 */
final class CertificateAuthority {
  static final String AUTHORITY_NAME = "ca";

  private static final Duration AUTHORITY_VALIDITY = Duration.ofDays(20 * 365);
  private static final Duration CLOCK_SKEW = Duration.ofDays(1);
  private static final int SERIAL_BITS = 127;

  private final Path directory;

  CertificateAuthority(Path directory) {
    this.directory = directory;
  }

  Path getCertificateFile(String name) {
    return directory.resolve(name + ".pem");
  }

  Path getKeyFile(String name) {
    return directory.resolve(name + ".key");
  }

  void createAuthority() throws IOException, GeneralSecurityException {
    KeyPair keys = generateKeys();
    X500Name name = new X500Name("CN=raftgraph authority " + UUID.randomUUID());
    X509v3CertificateBuilder certificate =
        beginCertificate(name, name, keys, AUTHORITY_VALIDITY)
            .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
            .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign));
    writeFiles(AUTHORITY_NAME, keys, certificate, keys.getPrivate());
  }

  /** Issues one node's certificate for {@code hosts}, named after the first of them. */
  void issueCertificate(List<String> hosts, Duration validity)
      throws IOException, GeneralSecurityException {
    X509CertificateHolder authority =
        readPem(getCertificateFile(AUTHORITY_NAME), X509CertificateHolder.class);
    PrivateKey authorityKey =
        new JcaPEMKeyConverter()
            .getPrivateKey(readPem(getKeyFile(AUTHORITY_NAME), PrivateKeyInfo.class));
    GeneralName[] names =
        hosts.stream()
            .map(
                host ->
                    new GeneralName(
                        IPAddress.isValid(host) ? GeneralName.iPAddress : GeneralName.dNSName,
                        host))
            .toArray(GeneralName[]::new);
    KeyPurposeId[] purposes = {KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth};
    KeyPair keys = generateKeys();
    X509v3CertificateBuilder certificate =
        beginCertificate(authority.getSubject(), new X500Name("CN=raftgraph node"), keys, validity)
            .addExtension(
                Extension.authorityKeyIdentifier,
                false,
                new JcaX509ExtensionUtils()
                    .createAuthorityKeyIdentifier(authority.getSubjectPublicKeyInfo()))
            .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
            .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purposes))
            .addExtension(Extension.subjectAlternativeName, false, new GeneralNames(names));
    writeFiles(hosts.getFirst(), keys, certificate, authorityKey);
  }

  private void writeFiles(
      String name, KeyPair keys, X509v3CertificateBuilder certificate, PrivateKey signingKey)
      throws IOException, GeneralSecurityException {
    Path keyFile = PrivateFiles.resolveLinks(getKeyFile(name));
    Path certificateFile = PrivateFiles.resolveLinks(getCertificateFile(name));
    if (keyFile.toFile().getCanonicalFile().equals(certificateFile.toFile().getCanonicalFile())) {
      throw new IOException(
          "%s and %s must be separate files, but both resolve to %s"
              .formatted(getKeyFile(name), getCertificateFile(name), keyFile));
    }
    try {
      String signed =
          encodePem(
              certificate.build(new JcaContentSignerBuilder("SHA256withECDSA").build(signingKey)));
      // Written first, so that an unwritable directory of certificateFile leaves keyFile unchanged.
      Path temporaryFile = certificateFile.resolveSibling(certificateFile.getFileName() + ".new");
      PrivateFiles.syncPath(Files.writeString(temporaryFile, signed));
      PrivateFiles.replaceFile(
          keyFile, encodePem(new JcaPKCS8Generator(keys.getPrivate(), null)).getBytes(UTF_8));
      PrivateFiles.renameFile(temporaryFile, certificateFile);
    } catch (OperatorCreationException e) {
      throw new GeneralSecurityException(e);
    }
  }

  private static X509v3CertificateBuilder beginCertificate(
      X500Name issuer, X500Name subject, KeyPair keys, Duration validity)
      throws IOException, GeneralSecurityException {
    Instant now = Instant.now();
    return new JcaX509v3CertificateBuilder(
            issuer,
            new BigInteger(SERIAL_BITS, new SecureRandom()),
            Date.from(now.minus(CLOCK_SKEW)),
            Date.from(now.plus(validity)),
            subject,
            keys.getPublic())
        .addExtension(
            Extension.subjectKeyIdentifier,
            false,
            new JcaX509ExtensionUtils().createSubjectKeyIdentifier(keys.getPublic()));
  }

  private static KeyPair generateKeys() throws GeneralSecurityException {
    KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
    generator.initialize(new ECGenParameterSpec("secp256r1"));
    return generator.generateKeyPair();
  }

  private static String encodePem(Object content) throws IOException {
    StringWriter text = new StringWriter();
    try (JcaPEMWriter writer = new JcaPEMWriter(text)) {
      writer.writeObject(content);
    }
    return text.toString();
  }

  private static <T> T readPem(Path file, Class<T> type) throws IOException {
    try (Reader reader = Files.newBufferedReader(file)) {
      Object content = new PEMParser(reader).readObject();
      if (!type.isInstance(content)) {
        throw new IOException(file + " does not hold a PEM " + type.getSimpleName());
      }
      return type.cast(content);
    }
  }
}
