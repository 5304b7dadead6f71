package io.raftgraph.cli.security;

import static org.assertj.core.api.Assertions.assertThat;

import io.raftgraph.cli.Main;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CertificatesCommandTest {
  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "--host=db2:7400",
        "--host=db2,127.0.0.1:7400",
        "--validity=0s",
        "--host=db1,db2",
        "--host=graph_db2",
        "--host=db2,db..example",
        "--host=db2-"
      })
  void invalidOptionCreatesNoFile(String option) {
    assertThat(issueCertificates(option)).isEqualTo(2);
    assertThat(directory).isEmptyDirectory();
  }

  @Test
  void ipv6AddressAndSharedLaterHostAreAccepted() {
    assertThat(issueCertificates("--host=::1,db1")).isZero();
  }

  @Test
  void renewalReplacesTheTargetsOfSymbolicLinks(@TempDir Path targetDirectory) throws IOException {
    Path certificate = Files.writeString(targetDirectory.resolve("node.pem"), "outdated");
    Path key = Files.writeString(targetDirectory.resolve("node.key"), "outdated");
    Path certificateLink = Files.createSymbolicLink(directory.resolve("db1.pem"), certificate);
    Path keyLink = Files.createSymbolicLink(directory.resolve("db1.key"), key);

    assertThat(issueCertificates("--renew")).isZero();

    assertThat(certificateLink).isSymbolicLink();
    assertThat(keyLink).isSymbolicLink();
    assertThat(certificate).content().contains("BEGIN CERTIFICATE");
    assertThat(key).content().contains("PRIVATE KEY");
  }

  @Test
  void danglingLinksToTheAuthorityKeepTheRootToken(@TempDir Path mountPoint) throws IOException {
    Path token = Files.writeString(directory.resolve("root.token"), "previous");
    Files.createSymbolicLink(directory.resolve("ca.pem"), mountPoint.resolve("ca.pem"));
    Files.createSymbolicLink(directory.resolve("ca.key"), mountPoint.resolve("ca.key"));

    assertThat(issueCertificates("--renew")).isEqualTo(1);
    assertThat(token).hasContent("previous");
  }

  @Test
  void renewalWithoutTheAuthorityKeepsTheRootToken() throws IOException {
    Path file = Files.writeString(directory.resolve("root.token"), "previous");

    assertThat(issueCertificates("--renew")).isEqualTo(1);
    assertThat(file).hasContent("previous");
  }

  @Test
  void linksOfCertificateAndKeyToOneFileAreRefused() throws IOException {
    Path target = Files.writeString(directory.resolve("combined"), "previous");
    Files.createSymbolicLink(directory.resolve("db1.pem"), target);
    Files.createSymbolicLink(directory.resolve("db1.key"), target);

    assertThat(issueCertificates("--renew")).isEqualTo(1);
    assertThat(target).hasContent("previous");
  }

  private int issueCertificates(String option) {
    PrintWriter output = new PrintWriter(Writer.nullWriter());
    return Main.execute(
        output, output, "admin", "certificates", "--dir=" + directory, "--host=db1", option);
  }
}
