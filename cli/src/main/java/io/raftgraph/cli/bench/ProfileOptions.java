package io.raftgraph.cli.bench;

import io.raftgraph.bench.cluster.BenchmarkSchema;
import io.raftgraph.bench.cluster.ClusterShape;
import io.raftgraph.bench.load.Partition;
import io.raftgraph.bench.load.PaymentPart;
import io.raftgraph.bench.payments.CheckFormat;
import io.raftgraph.bench.payments.Profile;
import io.raftgraph.bench.payments.SessionOptions;
import io.raftgraph.bench.workload.DataSet;
import io.raftgraph.bench.workload.Variant;
import io.raftgraph.cli.cluster.ClusterOptions;
import io.raftgraph.cli.common.CredentialOptions;
import io.raftgraph.server.config.HostPort;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The profile of a benchmark, and the options that override parts of it. */
public final class ProfileOptions {
  private static final int CONSUMER_SET_COUNT = 5;

  @Option(
      names = "--profile",
      paramLabel = "smoke|box|fleet",
      description = "The size of the cluster, data and run. Default: box.")
  Profile profile = Profile.BOX;

  @Option(
      names = "--seed",
      paramLabel = "S",
      description = "The seed of the data and the traffic. Default: a new one.")
  @Nullable Long seed;

  @Option(
      names = "--scale",
      paramLabel = "X",
      description = "The size of the data; 1 is 600 million edges.")
  @Nullable Double scale;

  @Option(names = "--nodes", paramLabel = "N", description = "The number of nodes to start.")
  @Nullable Integer nodeCount;

  @Option(names = "--shards", paramLabel = "N", description = "The number of shards. Default: 64.")
  int shardCount = ClusterOptions.DEFAULT_SHARD_COUNT;

  @Option(
      names = "--cores",
      paramLabel = "N",
      description = "Cores to pin each node to; 0 pins nothing.")
  @Nullable Integer coresPerNode;

  @Option(
      names = "--threads",
      paramLabel = "N",
      description =
          "The cores for the generator's I/O threads. Default: all of its own, at most 8.")
  int threadCount;

  @Option(
      names = "--consumers",
      paramLabel = "N",
      description = "The number of consumers, in five sets. Default: 300.")
  int consumerCount = 300;

  @Option(
      names = "--variant",
      paramLabel = "production|relaxed|full-fanout",
      description =
          "production: UUIDs, filters, request ids, TLS and 60 clients. relaxed: the same with FOLLOWER reads and wait_for: SOURCE. full-fanout: every consumer follows all shards.")
  @Nullable String variant;

  @Option(
      names = "--schema",
      paramLabel = "index|index-paid|index-newest|types|none",
      description =
          "index: property types and a traversal index. index-paid: with the paid edges in it. index-newest: with the newest 32 of each card. Default: index, or none if --server-home has no index. For payments on box, except full-fanout: index-paid, on dedicated index nodes.")
  @Nullable String schemaName;

  @Option(
      names = "--index-nodes",
      paramLabel = "N",
      description = "The nodes that hold the index. Default: one per rack.")
  @Nullable Integer indexNodeCount;

  @Option(
      names = "--separate-reads",
      description = "Sends each traversal of a risk check as a request of its own.")
  boolean separatesReads;

  @Option(
      names = "--cypher",
      description = "Sends each risk check as one Cypher statement over Bolt.")
  boolean usesCypher;

  @Option(
      names = "--only",
      paramLabel = "writes|checks",
      description = "Sends only this part of each payment.")
  @Nullable PaymentPart onlyPart;

  @Option(
      names = "--address",
      paramLabel = "HOST:PORT",
      split = ",",
      description = "Uses this running cluster instead of starting one.")
  List<HostPort> addresses = new ArrayList<>();

  @Option(
      names = "--generators",
      paramLabel = "N",
      description = "With --address: the number of processes that share the work. Default: 1.")
  int generatorCount = 1;

  @Option(
      names = "--generator-index",
      paramLabel = "N",
      description = "This process's number among them, from 0.")
  int generatorIndex;

  @Mixin LauncherOptions launcher = new LauncherOptions();
  @Mixin CredentialOptions credentials = new CredentialOptions();

  public Profile getProfile() {
    return profile;
  }

  boolean usesExternalCluster() {
    return !addresses.isEmpty();
  }

  /**
   * Selects the layout with the highest rated load on {@code box}, unless an option has chosen one.
   * See journal/rated-load.md and journal/peers.md. {@code full-fanout} was not measured in that
   * layout.
   */
  void applyRatedLayout() {
    if (profile == Profile.BOX
        && !"full-fanout".equals(variant)
        && !usesExternalCluster()
        && schemaName == null
        && nodeCount == null
        && indexNodeCount == null
        && launcher.supportsIndex()) {
      schemaName = "index-paid";
      launcher.hasDedicatedIndexNodes = true;
    }
  }

  /** Validates the options, and reports a usage error through {@code output}. */
  public SessionOptions createSessionOptions(ReportOptions output) {
    output.requireUsage(
        usesExternalCluster() || profile != Profile.FLEET, "--profile fleet requires --address");
    output.requireUsage(
        generatorCount == 1 || (usesExternalCluster() && seed != null),
        "--generators requires --address and --seed");
    boolean isFullFanout = "full-fanout".equals(variant);
    Variant workloadVariant =
        switch (variant) {
          case null -> Variant.STANDARD;
          case "full-fanout" -> Variant.STANDARD;
          case "production" -> Variant.PRODUCTION;
          case "relaxed" -> Variant.RELAXED;
          default ->
              throw output.createUsageError("--variant must be production, relaxed or full-fanout");
        };
    output.requireUsage(consumerCount >= 1, "--consumers must be at least 1");
    output.requireUsage(
        generatorIndex >= 0 && generatorIndex < generatorCount,
        "--generator-index must be from 0 to --generators minus 1");
    double dataScale = Objects.requireNonNullElse(scale, profile.scale);
    output.requireUsage(
        dataScale >= DataSet.MIN_SCALE && dataScale <= DataSet.MAX_SCALE,
        "--scale must be from %.5f to %.0f".formatted(DataSet.MIN_SCALE, DataSet.MAX_SCALE));
    int setCount = isFullFanout ? consumerCount : Math.min(CONSUMER_SET_COUNT, consumerCount);
    BenchmarkSchema schema = selectSchema(output);
    return new SessionOptions(
        createCluster(schema, output),
        seed != null ? seed : ThreadLocalRandom.current().nextInt(Integer.MAX_VALUE),
        dataScale,
        workloadVariant,
        schema,
        onlyPart == null ? EnumSet.allOf(PaymentPart.class) : EnumSet.of(onlyPart),
        selectCheckFormat(workloadVariant, output),
        new Partition(generatorIndex, generatorCount),
        threadCount,
        setCount,
        Math.ceilDiv(consumerCount, setCount));
  }

  private CheckFormat selectCheckFormat(Variant workloadVariant, ReportOptions output) {
    if (!usesCypher) {
      return separatesReads ? CheckFormat.SEPARATE_READS : CheckFormat.MULTI_READ;
    }
    output.requireUsage(
        !separatesReads && !usesExternalCluster() && !workloadVariant.isRelaxed(),
        "--cypher excludes --separate-reads, --address and --variant relaxed");
    return CheckFormat.CYPHER;
  }

  private BenchmarkSchema selectSchema(ReportOptions output) {
    return switch (schemaName) {
      case null -> launcher.supportsIndex() ? BenchmarkSchema.INDEX : BenchmarkSchema.NONE;
      case "index" -> BenchmarkSchema.INDEX;
      case "index-paid" -> BenchmarkSchema.INDEX_PAID;
      case "index-newest" -> BenchmarkSchema.INDEX_NEWEST;
      case "types" -> BenchmarkSchema.TYPES;
      case "none" -> BenchmarkSchema.NONE;
      default ->
          throw output.createUsageError(
              "--schema must be index, index-paid, index-newest, types or none");
    };
  }

  private SessionOptions.Cluster createCluster(BenchmarkSchema schema, ReportOptions output) {
    output.requireUsage(
        indexNodeCount == null || (schema.hasIndex() && !usesExternalCluster()),
        "--index-nodes needs a --schema with an index, and excludes --address");
    if (usesExternalCluster()) {
      List<String> targets = addresses.stream().map(HostPort::toString).toList();
      return new SessionOptions.External(
          () -> credentials.loadCredentials().createClientBuilder(targets));
    }
    int nodes = Objects.requireNonNullElse(nodeCount, profile.nodeCount);
    int cores = Objects.requireNonNullElse(coresPerNode, profile.coresPerNode);
    output.requireUsage(
        nodes >= 3 && shardCount >= 1 && cores >= 0,
        "--nodes must be at least 3, --shards at least 1 and --cores at least 0");
    int indexNodes =
        Objects.requireNonNullElse(indexNodeCount, schema.hasIndex() ? ClusterShape.RACK_COUNT : 0);
    output.requireUsage(
        indexNodes >= 0 && indexNodes <= nodes, "--index-nodes must be from 0 to --nodes");
    return new SessionOptions.Launched(
        shape -> launcher.startCluster(shape, credentials.loadCredentials()),
        nodes,
        shardCount,
        cores,
        indexNodes);
  }
}
