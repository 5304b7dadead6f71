package io.raftgraph.testing.bolt;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import org.junit.jupiter.api.io.TempDir;
import org.neo4j.driver.Driver;

/**
 * Runs Neo4j's Python and JavaScript drivers and cypher-shell as processes, with TLS and tokens.
 */
@EnabledIfEnvironmentVariable(
    named = "RAFTGRAPH_BOLT_CLIENTS",
    matches = ".+",
    disabledReason = "source bin/find-bolt-clients.sh first, as .ci/run does")
class ExternalClientsIT {
  private final Path clients = Path.of(System.getenv("RAFTGRAPH_BOLT_CLIENTS"));
  private final List<Process> processes = new ArrayList<>();
  @TempDir Path directory;
  private SecuredCluster cluster;

  @AfterEach
  void stopProcesses() {
    processes.forEach(Process::destroyForcibly);
    cluster.close();
  }

  @Test
  void clientsWorkThroughTheLossOfTheNodeInTheirUri() throws Exception {
    cluster = SecuredCluster.start(directory);
    String address = cluster.getAddress(1);
    Map<String, Process> driversByName = new LinkedHashMap<>();
    driversByName.put(
        "python", startProcess(clients + "/bin/python", "src/test/drivers/client.py", address));
    driversByName.put(
        "javascript", startProcess("env", "node", "src/test/drivers/client.js", address));
    Process shell = startShell("neo4j+s://" + address);
    sendInput(shell, "CREATE (:account {key: 'shell', risk: 7});\n");
    for (Process driver : driversByName.values()) {
      assertThat(driver.inputReader().readLine()).as(this::readErrors).isEqualTo("ready");
    }
    assertThat(finishShell(shell, "MATCH (a:account {key: 'shell'}) RETURN a;\n"))
        .contains("(:account {", "risk: 7");

    cluster.nodes().killNodes(1);

    for (Process driver : driversByName.values()) {
      sendInput(driver, "stop\n");
    }
    assertThat(
            finishShell(
                startShell("bolt+s://" + cluster.getAddress(2)),
                """
                :param {key: 'shell'}
                :begin
                MATCH (a:account {key: $key}) SET a.risk = a.risk + 1;
                :commit
                EXPLAIN MATCH (a:account {key: $key})-->(b) RETURN b;
                MATCH (a:account {key: $key}) RETURN a.risk * 111;
                """))
        .contains("Expand", "888");
    try (Driver verifier = cluster.openDriver("bolt", 3)) {
      for (Map.Entry<String, Process> driver : driversByName.entrySet()) {
        assertThat(driver.getValue().waitFor()).as(this::readErrors).isZero();
        assertThat(JavaDriverIT.countPayments(verifier, driver.getKey()))
            .isEqualTo(Long.parseLong(driver.getValue().inputReader().readLine()))
            .isGreaterThan(20);
      }
    }
  }

  private Process startShell(String uri) throws IOException {
    return startProcess(
        System.getProperty("java.home") + "/bin/java",
        "-XX:TieredStopAtLevel=1",
        "-Duser.home=" + directory,
        "-Djavax.net.ssl.trustStore=" + createTrustStore(),
        "-Djavax.net.ssl.trustStorePassword=changeit",
        "-cp",
        clients + "/cypher-shell/*",
        "org.neo4j.shell.Main",
        "--address=" + uri,
        "--username=neo4j",
        "--format=verbose",
        "--non-interactive");
  }

  private Path createTrustStore() throws IOException {
    Path file = directory.resolve("trust.p12");
    if (Files.notExists(file)) {
      Process keytool =
          startProcess(
              System.getProperty("java.home") + "/bin/keytool",
              "-importcert",
              "-noprompt",
              "-file",
              cluster.caCertificate().toString(),
              "-keystore",
              file.toString(),
              "-storepass",
              "changeit");
      assertThat(keytool.onExit().join().exitValue()).as(this::readErrors).isZero();
    }
    return file;
  }

  private String finishShell(Process shell, String input) throws Exception {
    sendInput(shell, input);
    shell.getOutputStream().close();
    String output = new String(shell.getInputStream().readAllBytes(), UTF_8);
    assertThat(shell.waitFor()).as(() -> output + readErrors()).isZero();
    return output;
  }

  private static void sendInput(Process process, String text) throws IOException {
    process.getOutputStream().write(text.getBytes(UTF_8));
    process.getOutputStream().flush();
  }

  private Process startProcess(String... command) throws IOException {
    ProcessBuilder builder =
        new ProcessBuilder(command)
            .redirectError(ProcessBuilder.Redirect.appendTo(directory.resolve("errors").toFile()));
    builder
        .environment()
        .putAll(
            Map.of(
                "PATH", clients + "/bin:" + System.getenv("PATH"),
                "NODE_PATH", clients + "/javascript/node_modules",
                "NODE_EXTRA_CA_CERTS", cluster.caCertificate().toString(),
                "SSL_CERT_FILE", cluster.caCertificate().toString(),
                "NEO4J_PASSWORD", cluster.rootToken(),
                "RAFTGRAPH_TOKEN", cluster.rootToken()));
    processes.add(builder.start());
    return processes.getLast();
  }

  private String readErrors() {
    try {
      return Files.readString(directory.resolve("errors"));
    } catch (IOException e) {
      return e.toString();
    }
  }
}
