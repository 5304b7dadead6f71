package io.raftgraph.testing.kafka;

import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.raftgraph.cli.cluster.PortRange;
import io.raftgraph.testing.process.HttpResult;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.Uuid;

/** A Kafka broker and Connect workers with the built plugin, as processes on loopback. */
final class KafkaProcesses implements AutoCloseable {
  static final Duration TIMEOUT = Duration.ofMinutes(2);

  private static final Path BUILD_DIRECTORY = Path.of("../kafka/target").toAbsolutePath();

  private final Path directory;
  private final PortRange ports = PortRange.reserve();
  private final HttpClient http = HttpClient.newHttpClient();
  private final Map<String, Process> processes = new HashMap<>();

  KafkaProcesses(Path directory) {
    this.directory = directory;
  }

  String getBrokerAddress() {
    return "127.0.0.1:" + ports.getBasePort();
  }

  void startBroker() throws IOException, InterruptedException {
    String file =
        writeProperties(
            "broker",
            """
            process.roles=broker,controller
            node.id=1
            listeners=PLAINTEXT://%1$s,CONTROLLER://127.0.0.1:%2$d
            controller.listener.names=CONTROLLER
            controller.quorum.voters=1@127.0.0.1:%2$d
            log.dirs=%3$s
            num.partitions=3
            offsets.topic.num.partitions=1
            offsets.topic.replication.factor=1
            transaction.state.log.num.partitions=1
            transaction.state.log.replication.factor=1
            transaction.state.log.min.isr=1
            group.initial.rebalance.delay.ms=0
            group.min.session.timeout.ms=1000
            log.cleaner.dedupe.buffer.size=4194304
            """
                .formatted(getBrokerAddress(), ports.getBasePort() + 1, directory.resolve("data")));
    String clusterId = Uuid.randomUuid().toString();
    if (startProcess("format", "kafka.tools.StorageTool", "format", "-t", clusterId, "-c", file)
            .waitFor()
        != 0) {
      throw new IOException(Files.readString(directory.resolve("format.log")));
    }
    startProcess("broker", "kafka.Kafka", file);
  }

  void launchWorker(int worker) throws IOException {
    String file =
        writeProperties(
            "worker" + worker,
            """
            bootstrap.servers=%s
            listeners=http://127.0.0.1:%d
            plugin.path=%s
            plugin.discovery=service_load
            group.id=connect
            exactly.once.source.support=enabled
            key.converter=org.apache.kafka.connect.storage.StringConverter
            value.converter=org.apache.kafka.connect.json.JsonConverter
            value.converter.schemas.enable=false
            config.storage.topic=connect-configs
            config.storage.replication.factor=1
            offset.storage.topic=connect-offsets
            offset.storage.replication.factor=1
            offset.storage.partitions=1
            status.storage.topic=connect-status
            status.storage.replication.factor=1
            status.storage.partitions=1
            session.timeout.ms=5000
            heartbeat.interval.ms=500
            scheduled.rebalance.max.delay.ms=0
            """
                .formatted(
                    getBrokerAddress(), getWorkerPort(worker), BUILD_DIRECTORY.resolve("plugins")));
    startProcess("worker" + worker, "org.apache.kafka.connect.cli.ConnectDistributed", file);
  }

  void awaitWorker(int worker) {
    await()
        .atMost(TIMEOUT)
        .ignoreExceptions()
        .until(() -> sendRequest(worker, "GET", "/health", null).statusCode() == 200);
  }

  void killWorker(int worker) {
    killProcess(processes.get("worker" + worker));
  }

  /** Returns the worker that runs task 0 of {@code connector}. */
  int findTaskWorker(int askedWorker, String connector) throws Exception {
    JsonNode status =
        sendRequest(askedWorker, "GET", "/connectors/" + connector + "/status", null).parseJson();
    String address = status.at("/tasks/0/worker_id").asText();
    return Integer.parseInt(address.split(":")[1]) - getWorkerPort(0);
  }

  HttpResult sendRequest(int worker, String method, String path, Object body)
      throws IOException, InterruptedException {
    HttpResponse<String> response =
        http.send(
            HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + getWorkerPort(worker) + path))
                .header("Content-Type", "application/json")
                .method(
                    method,
                    body == null
                        ? HttpRequest.BodyPublishers.noBody()
                        : HttpRequest.BodyPublishers.ofString(
                            new ObjectMapper().writeValueAsString(body)))
                .build(),
            HttpResponse.BodyHandlers.ofString());
    return new HttpResult(response.statusCode(), response.body());
  }

  @Override
  public void close() {
    processes.values().forEach(KafkaProcesses::killProcess);
    http.close();
    ports.close();
  }

  private static void killProcess(Process process) {
    process.destroyForcibly().onExit().join();
  }

  private int getWorkerPort(int worker) {
    return ports.getBasePort() + 2 + worker;
  }

  private String writeProperties(String name, String text) throws IOException {
    Files.createDirectories(directory);
    return Files.writeString(directory.resolve(name + ".properties"), text).toString();
  }

  private Process startProcess(String name, String... arguments) throws IOException {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(List.of("-Xmx512m", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1"));
    command.addAll(List.of("-cp", BUILD_DIRECTORY.resolve("installation") + "/*"));
    command.addAll(List.of(arguments));
    Process process =
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(
                ProcessBuilder.Redirect.appendTo(directory.resolve(name + ".log").toFile()))
            .start();
    processes.put(name, process);
    return process;
  }
}
