package io.raftgraph.testing.archive;

import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.raftgraph.cli.cluster.PortRange;
import io.raftgraph.testing.process.TestCluster;
import java.io.File;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.awscore.defaultsmode.DefaultsMode;
import software.amazon.awssdk.http.urlconnection.UrlConnectionHttpClient;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;

/** A SeaweedFS process on loopback with one bucket, explicit credentials and no telemetry. */
final class S3Server implements AutoCloseable {
  static final String BUCKET = "backups";

  private static final String ACCESS_KEY = "test-access-key";
  private static final String SECRET_KEY = "test-secret-key";

  /** For a command in another process. */
  static final Map<String, String> ENVIRONMENT =
      Map.of("AWS_ACCESS_KEY_ID", ACCESS_KEY, "AWS_SECRET_ACCESS_KEY", SECRET_KEY);

  private final PortRange ports;
  private final Process process;

  /** Skips the test if {@code weed} is not on the PATH, where {@code .ci/run} puts it. */
  S3Server(Path directory) throws IOException {
    assumeTrue(
        Stream.of(System.getenv("PATH").split(File.pathSeparator))
            .anyMatch(entry -> Files.isExecutable(Path.of(entry, "weed"))),
        "SeaweedFS is not installed");
    ports = PortRange.reserve();
    Files.createDirectories(directory);
    Path config =
        Files.writeString(
            directory.resolve("s3.json"),
            """
            {"identities": [{"name": "test", "actions": ["Admin", "Read", "Write", "List"],
              "credentials": [{"accessKey": "%s", "secretKey": "%s"}]}]}
            """
                .formatted(ACCESS_KEY, SECRET_KEY));
    List<String> command =
        new ArrayList<>(
            List.of(
                "weed",
                "-logdir=" + directory,
                "server",
                "-dir=" + directory,
                "-ip=127.0.0.1",
                "-ip.bind=127.0.0.1",
                "-master.telemetry=false",
                "-master.peers=none",
                "-master.volumeSizeLimitMB=1024",
                "-volume.max=32",
                "-volume.minFreeSpace=0",
                "-s3",
                "-s3.config=" + config,
                "-s3.port.iceberg=0"));
    int port = ports.getBasePort();
    for (String service : List.of("s3", "master", "volume", "filer")) {
      command.add("-" + service + ".port=" + port++);
      command.add("-" + service + ".port.grpc=" + port++);
    }
    ProcessBuilder builder =
        new ProcessBuilder(command)
            .directory(directory.toFile())
            .redirectErrorStream(true)
            .redirectOutput(directory.resolve("weed.log").toFile());
    builder.environment().clear();
    process = builder.start();
    // For a command in this process.
    System.setProperty("aws.accessKeyId", ACCESS_KEY);
    System.setProperty("aws.secretAccessKey", SECRET_KEY);
    try (S3Client client =
        S3Client.builder()
            .httpClientBuilder(UrlConnectionHttpClient.builder())
            .credentialsProvider(
                StaticCredentialsProvider.create(
                    AwsBasicCredentials.create(ACCESS_KEY, SECRET_KEY)))
            .defaultsMode(DefaultsMode.STANDARD)
            .region(Region.US_EAST_1)
            .endpointOverride(getEndpoint())
            .forcePathStyle(true)
            .build()) {
      await("the S3 server")
          .atMost(TestCluster.TIMEOUT)
          .ignoreExceptions()
          .until(() -> client.createBucket(request -> request.bucket(BUCKET)) != null);
    } catch (RuntimeException e) {
      close();
      throw e;
    }
  }

  URI getEndpoint() {
    return URI.create("http://127.0.0.1:" + ports.getBasePort());
  }

  @Override
  public void close() {
    process.destroyForcibly().onExit().join();
    ports.close();
    System.clearProperty("aws.accessKeyId");
    System.clearProperty("aws.secretAccessKey");
  }
}
