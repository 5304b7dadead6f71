package io.raftgraph.testing.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.raftgraph.bulk.archive.Archive;
import io.raftgraph.bulk.archive.ArchiveFormat;
import io.raftgraph.bulk.archive.ChainReader;
import io.raftgraph.bulk.archive.restore.RestorePoint;
import io.raftgraph.bulk.archive.store.DirectoryStore;
import io.raftgraph.bulk.archive.store.ObjectStore;
import io.raftgraph.bulk.archive.store.S3Store;
import io.raftgraph.cli.cluster.LocalNode;
import io.raftgraph.cli.common.ClientCredentials;
import io.raftgraph.cli.security.LoopbackSecurity;
import io.raftgraph.client.Elements;
import io.raftgraph.client.Mutations;
import io.raftgraph.client.RaftGraphClient;
import io.raftgraph.engine.archive.proto.Chain;
import io.raftgraph.protocol.v1.Schema;
import io.raftgraph.protocol.v1.VertexId;
import io.raftgraph.protocol.v1.VertexSchema;
import io.raftgraph.storage.NodeStorage;
import io.raftgraph.storage.ShardLog;
import io.raftgraph.storage.file.LocalFileSystem;
import io.raftgraph.testing.process.CheckedLoad;
import io.raftgraph.testing.process.CommandResult;
import io.raftgraph.testing.process.TestCluster;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ArchiveIT {
  private static final VertexId ACCOUNT = Elements.createVertexId("customer", "a");

  /** Exceeds the difference between the cluster's time and this process's. */
  private static final Duration CLOCK_TOLERANCE = Duration.ofMillis(250);

  @TempDir Path directory;

  @Test
  void restoreAtATimeIsAPrefixOfTheHistoryAfterKillsOnBothSides() throws Exception {
    String location = "--dir=" + directory.resolve("archive");
    RecordedGraph history;
    List<Long> requiredSequences;
    Instant until;
    String token;
    try (TestCluster source = TestCluster.start(directory.resolve("source"));
        CheckedLoad load = new CheckedLoad(source, 1);
        CommandProcess archiver = startArchiver(source, location)) {
      applyPolicies(source, "30d");
      archiver.awaitCompleteTime(Instant.now());
      for (int nodeId : List.of(3, 1)) {
        source.killNodes(nodeId);
        archiver.killAndRestart();
        load.awaitProgress();
        archiver.awaitCompleteTime(Instant.now());
        source.startNodes(nodeId);
        source.awaitComplete();
      }
      token =
          source
              .sendGet(1, "/v1/shards/0/changes?from=latest&follow=false")
              .parseJson()
              .get("token")
              .asText();
      requiredSequences = RecordedGraph.readLastSequences(source);
      until = Instant.now().plus(CLOCK_TOLERANCE);
      archiver.awaitCompleteTime(until.plus(CLOCK_TOLERANCE));
      source.runCommand("admin", "ttl", "set", "payment", "40d").requireSuccess();
      assertFails(source.runCommand("backup", location, "--follow"), "no other 'raftgraph backup'");
      assertFails(source.runCommand("restore", location), "already in a cluster");
      load.stopAndCheck();
      archiver.awaitCompleteTime(Instant.now());
      history = RecordedGraph.read(source);
      assertThat(archiver.readOutput()).doesNotContain("ALERT");
    }
    CommandResult.run("backup", "verify", location).requireSuccess();
    assertFails(CommandResult.run("backup", "status", location, "--max-lag=1ms"), "lags");

    try (TestCluster target =
        TestCluster.start(
            directory.resolve("target"), options -> options.setEmpty(true).setNodeCount(4))) {
      assertRefusals(target, location, "--until=" + until);
      target.runCommand("restore", location, "--until=" + until).requireSuccess();
      history.assertIsContinuedBy(target, requiredSequences, until);
      assertThat(target.runCommand("admin", "ttl", "list").output()).contains("payment: 30d");
      assertSchemaIsEnforced(target);
      assertThat(target.sendGet(1, "/v1/shards/0/changes?follow=false&token=" + token).body())
          .contains("TOKEN_HISTORY_MISMATCH");
      assertFails(target.runCommand("backup", location, "--follow"), "is the archive of cluster");
    }

    String backup = directory.resolve("extracted").toString();
    CommandResult.run("backup", "extract", location, "--output=" + backup).requireSuccess();
    try (TestCluster target =
        TestCluster.start(
            directory.resolve("resharded"), options -> options.setNodeCount(1).setShardCount(3))) {
      target.runCommand("restore", "--dir=" + backup).requireSuccess();
      assertThat(RecordedGraph.read(target).valuesByElement()).isEqualTo(history.valuesByElement());
      assertThat(target.runCommand("admin", "ttl", "list").output()).contains("payment: 40d");
      assertSchemaIsEnforced(target);
    }
  }

  @Test
  void singleReplicaRestoresEntriesThatExceedOnePart() throws IOException {
    String location = "--dir=" + directory.resolve("archive");
    Random random = new Random(1);
    RecordedGraph history;
    List<Long> requiredSequences;
    try (TestCluster source =
        TestCluster.start(
            directory.resolve("source"), options -> options.setNodeCount(1).setShardCount(2))) {
      assertArchiverWaitsForItsCluster(source);
      IntConsumer putLargeVertex =
          number -> {
            byte[] value = new byte[750_000];
            random.nextBytes(value);
            source
                .getClient()
                .write(
                    Mutations.putVertex(
                        Elements.createVertexId("document", "d" + number),
                        Map.of("text", Base64.getEncoder().encodeToString(value))));
          };
      IntStream.range(0, 6).forEach(putLargeVertex);
      assertThat(directory.resolve("archive").resolve(ArchiveFormat.CHAINS).toFile().mkdirs())
          .isTrue();
      source.runCommand("backup", location).requireSuccess();
      // The entry of an update has both values, and so exceeds one request's part.
      IntStream.range(0, 4).forEach(putLargeVertex);
      source.runCommand("backup", location).requireSuccess();
      requiredSequences = RecordedGraph.readLastSequences(source);
      history = RecordedGraph.read(source);
    }
    try (TestCluster target =
        TestCluster.start(
            directory.resolve("target"), options -> options.setEmpty(true).setNodeCount(1))) {
      target.runCommand("restore", location).requireSuccess();
      target.killNodes(1);
      target.startNodes(1);
      target.awaitComplete();
      history.assertIsContinuedBy(target, requiredSequences, Instant.now());
    }
  }

  @Test
  void restoredClusterAcceptsItsOwnRootTokenAndNoArchivedOne() throws IOException {
    String location = "--dir=" + directory.resolve("archive");
    LoopbackSecurity sourceSecurity =
        LoopbackSecurity.create(Files.createDirectory(directory.resolve("source-keys")));
    LoopbackSecurity targetSecurity =
        LoopbackSecurity.create(Files.createDirectory(directory.resolve("target-keys")));
    try (TestCluster source = startSecureNode("source", sourceSecurity, false)) {
      source.getClient().write(Mutations.putVertex(ACCOUNT, Map.of("risk", 1L)));
      var _ = source.getLauncher().runCommand("admin", "token", "create", "reader", "--roles=read");
      assertThat(directory.resolve("archive").resolve(ArchiveFormat.CHAINS).toFile().mkdirs())
          .isTrue();
      var _ = source.getLauncher().runCommand("backup", location);
      // A run without --follow waits for the snapshots that are due.
      int snapshotCount = openArchive().manifest().getChains(0).getSnapshotsCount();
      source.getClient().write(Mutations.putVertex(ACCOUNT, Map.of("risk", 2L)));
      var _ = source.getLauncher().runCommand("backup", location, "--snapshot-interval=10ms");
      assertThat(openArchive().manifest().getChains(0).getSnapshotsCount())
          .isGreaterThan(snapshotCount);
    }
    try (TestCluster target = startSecureNode("target", targetSecurity, true)) {
      var _ = target.getLauncher().runCommand("restore", location);

      assertThat(target.getClient().get(ACCOUNT).getPropertiesCount()).isEqualTo(1);
      assertThat(target.getLauncher().runCommand("admin", "token", "list"))
          .doesNotContain("reader");
      ClientCredentials archived =
          new ClientCredentials(
              targetSecurity.credentials().caCertificate(), sourceSecurity.credentials().token());
      assertThatThrownBy(
              () -> archived.createClientBuilder(target.getLauncher().getGrpcAddresses()).connect())
          .hasMessageContaining("UNAUTHENTICATED");
    }
  }

  private TestCluster startSecureNode(String name, LoopbackSecurity security, boolean isEmpty) {
    return TestCluster.start(
        directory.resolve(name),
        options -> {
          options
              .setNodeCount(1)
              .setShardCount(1)
              .setEmpty(isEmpty)
              .setCredentials(security.credentials());
          security.settings().forEach(options::putSetting);
        });
  }

  private void assertArchiverWaitsForItsCluster(TestCluster source) throws IOException {
    source.killNodes(1);
    try (CommandProcess archiver = startArchiver(source, "--dir=" + directory.resolve("early"))) {
      await()
          .atMost(TestCluster.TIMEOUT)
          .until(() -> !archiver.isAlive() || archiver.readOutput().contains("is retried"));
      source.startNodes(1);
      archiver.awaitCompleteTime(Instant.now());
    }
  }

  private Archive openArchive() {
    return Archive.open(new DirectoryStore(new LocalFileSystem(directory.resolve("archive")), ""));
  }

  private void assertRefusals(TestCluster target, String location, String until)
      throws IOException {
    assertFails(
        target.runCommand("restore", location, "--until=2001-01-01T00:00:00Z"), "it covers");
    assertFails(target.runCommand("restore", location, "--promote"), "no standby");
    assertThat(target.runCommand("restore", location, "--until=yesterday").exitCode()).isEqualTo(2);
    Archive archive = openArchive();
    ChainReader chain = archive.listChains().getFirst();
    long lastNumber =
        RestorePoint.findAt(archive, Instant.parse(until.split("=", 2)[1]).toEpochMilli())
            .last()
            .getNumber();
    for (String key :
        List.of(
            ArchiveFormat.getManifestKey(archive.manifestNumber()),
            ArchiveFormat.getSnapshotKey(chain.chain(), chain.chain().getSnapshots(0)),
            ArchiveFormat.getIncrementKey(chain.chain(), lastNumber))) {
      Path file = directory.resolve("archive").resolve(key);
      byte[] content = Files.readAllBytes(file);
      byte[] damaged = content.clone();
      damaged[damaged.length / 2] ^= 1;
      Files.write(file, damaged);
      assertFails(target.runCommand("restore", location, until), "damaged: " + file);
      assertFails(CommandResult.run("backup", "verify", location), "damaged: " + file);
      Files.delete(file);
      assertFails(target.runCommand("restore", location, until), "complete");
      Files.write(file, content);
    }
    for (String key :
        List.of(
            ArchiveFormat.HEAD,
            ArchiveFormat.getIncrementKey(chain.chain(), chain.findLastNumber() - 1))) {
      // The archiver may have been killed before its head named the last increment.
      List<Path> files =
          Stream.of(key, ArchiveFormat.getIncrementKey(chain.chain(), chain.findLastNumber()))
              .map(directory.resolve("archive")::resolve)
              .toList();
      for (Path file : files) {
        Files.move(file, directory.resolve(file.getFileName()));
      }
      assertFails(target.runCommand("restore", location), "incomplete");
      assertFails(CommandResult.run("backup", "verify", location), "incomplete");
      assertFails(CommandResult.run("backup", "status", location), "incomplete");
      for (Path file : files) {
        Files.move(directory.resolve(file.getFileName()), file);
      }
    }
    for (LocalNode node : target.getLauncher().getNodes()) {
      assertThat(Path.of(node.dataDirectory(), NodeStorage.RESTORE_FILE)).doesNotExist();
      assertThat(Path.of(node.dataDirectory(), ShardLog.ROOT_DIRECTORY)).doesNotExist();
    }
  }

  @Test
  void standbyFollowsThroughS3AndIsPromotedAfterTheLossOfThePrimary() throws Exception {
    try (S3Server server = new S3Server(directory.resolve("s3"));
        TestCluster source = TestCluster.start(directory.resolve("source"));
        TestCluster target =
            TestCluster.start(directory.resolve("target"), options -> options.setEmpty(true));
        CheckedLoad load = new CheckedLoad(source, 2)) {
      String location = "--dir=s3://" + S3Server.BUCKET + "/graph";
      String endpoint = "--s3-endpoint=" + server.getEndpoint();
      assertStoreContract(server.getEndpoint());
      assertOnlyEarlierSnapshotUploadsAreAborted(server.getEndpoint());
      applyPolicies(source, "30d");
      source.runCommand("backup", location, endpoint).requireSuccess();
      assertOneOfTwoArchiversStops(source, location, endpoint);
      try (CommandProcess archiver =
              startArchiver(source, location, endpoint, "--snapshot-interval=2s");
          CommandProcess standby =
              new CommandProcess(
                  directory.resolve("standby.log"),
                  target,
                  "restore",
                  "--follow",
                  "--format=json",
                  "--report-interval=100ms",
                  location,
                  endpoint)) {
        standby.awaitCompleteTime(Instant.now());
        target.killNodes(2);
        archiver.killAndRestart();
        load.awaitProgress();
        target.startNodes(2);
        standby.awaitCompleteTime(Instant.now());
        standby.killAndRestart();
        assertFails(target.runCommand("admin", "init"), "files of a standby");
        List<Long> requiredSequences = RecordedGraph.readLastSequences(source);
        standby.awaitCompleteTime(Instant.now().plus(CLOCK_TOLERANCE));

        // The primary goes on, so that its history is known beyond the end of the archive.
        archiver.killProcess();
        // A standby without work must notice the promotion too.
        standby.awaitCompleteTime(
            Instant.parse(
                    CommandResult.run("backup", "status", location, endpoint, "--format=json")
                        .requireSuccess()
                        .parseJson()
                        .at("/chains/0/latest_time")
                        .asText())
                .minusMillis(1));
        target.runCommand("restore", "--promote", location, endpoint).requireSuccess();
        load.stopAndCheck();
        RecordedGraph.read(source).assertIsContinuedBy(target, requiredSequences, Instant.now());
        assertThat(standby.awaitExit()).isEqualTo(1);
        assertThat(standby.readOutput()).containsAnyOf("FENCED", "already in a cluster");
      }
      assertThat(target.runCommand("status").output()).contains("'payment' (30d) is suspended");
      assertSchemaIsEnforced(target);
    }
  }

  private void assertOneOfTwoArchiversStops(TestCluster source, String location, String endpoint)
      throws IOException {
    String[] arguments = {
      "backup", "--follow", "--interval=10ms", "--snapshot-interval=1s", location, endpoint
    };
    try (CommandProcess first =
            new CommandProcess(directory.resolve("first.log"), source, arguments);
        CommandProcess second =
            new CommandProcess(directory.resolve("second.log"), source, arguments)) {
      await().atMost(TestCluster.TIMEOUT).until(() -> !first.isAlive() || !second.isAlive());
      assertThat((first.isAlive() ? second : first).readOutput()).contains("so this one stops");
      assertThat(first.isAlive() || second.isAlive()).isTrue();
    }
    CommandResult.run("backup", "verify", location, endpoint).requireSuccess();
  }

  private static void assertStoreContract(URI endpoint) {
    try (ObjectStore store =
        new S3Store("s3://" + S3Server.BUCKET + "/contract/", endpoint, "us-east-1")) {
      assertThat(store.createObject("a/b", new byte[] {1, 2, 3})).isTrue();
      assertThat(store.createObject("a/b", new byte[] {4})).isFalse();
      assertThat(store.readRange("a/b", 1, 5)).containsExactly(2, 3);
      assertThat(store.readRange("a/b", 7, 5)).isEmpty();
      assertThat(store.readObject("a/c")).isNull();
      byte[] part = new byte[17 << 20];
      new Random(1).nextBytes(part);
      try (ObjectStore.Upload upload = store.beginUpload("a/d/e")) {
        upload.writeBytes(part);
        upload.writeBytes(new byte[] {5});
        assertThat(store.readObject("a/d/e")).isNull();
        upload.commit();
      }
      assertThat(store.readRange("a/d/e", part.length - 1, 2))
          .containsExactly(part[part.length - 1], 5);
      assertThat(store.listNames("a")).containsExactly("b", "d");
      store.deleteObjects("a/d");
      store.deleteObjects("a/b");
      assertThat(store.readObject("a/b")).isNull();
      assertThat(store.readObject("a/d/e")).isNull();
    }
  }

  private static void assertOnlyEarlierSnapshotUploadsAreAborted(URI endpoint) {
    String url = "s3://" + S3Server.BUCKET + "/uploads";
    String directory = ArchiveFormat.getSnapshotDirectory(Chain.getDefaultInstance());
    try (ObjectStore first = new S3Store(url, endpoint, "us-east-1");
        ObjectStore second = new S3Store(url, endpoint, "us-east-1");
        ObjectStore.Upload foreign = first.beginUpload("other/file");
        ObjectStore.Upload running = first.beginUpload(directory + "/0");
        ObjectStore.Upload abandoned = first.beginUpload(directory + "/1")) {
      Stream.of(foreign, running, abandoned).forEach(upload -> upload.writeBytes(new byte[1]));
      second.prepareWrites();
      running.commit();
      second.discardEarlierUploads(ArchiveFormat::isSnapshotKey);
      foreign.commit();
      assertThatThrownBy(abandoned::commit).isInstanceOf(UncheckedIOException.class);
    }
  }

  private CommandProcess startArchiver(TestCluster source, String... options) throws IOException {
    return new CommandProcess(
        directory.resolve("archiver.log"),
        source,
        Stream.concat(
                Stream.of(
                    "backup",
                    "--follow",
                    "--format=json",
                    "--interval=100ms",
                    "--report-interval=100ms"),
                Stream.of(options))
            .toArray(String[]::new));
  }

  private static void applyPolicies(TestCluster cluster, String ttl) {
    cluster.runCommand("admin", "ttl", "set", "payment", ttl).requireSuccess();
    var _ =
        cluster
            .getClient()
            .applySchema(
                Schema.newBuilder()
                    .putVertices(
                        "customer",
                        VertexSchema.newBuilder().putProperties("risk", "integer").build())
                    .build());
  }

  private static void assertSchemaIsEnforced(TestCluster cluster) {
    RaftGraphClient client = cluster.getClient();
    assertThat(client.getSchema().getSchema().getVerticesMap()).containsKey("customer");
    client.write(Mutations.putVertex(ACCOUNT, Map.of("risk", 1L)));
    assertThatThrownBy(() -> client.write(Mutations.putVertex(ACCOUNT, Map.of("risk", "high"))))
        .hasMessageContaining("declared as integer");
  }

  private static void assertFails(CommandResult result, String message) {
    assertThat(result.errorOutput()).contains(message);
    assertThat(result.exitCode()).isEqualTo(1);
  }
}
