package io.raftgraph.bench.payments;

import io.raftgraph.bench.cluster.BenchmarkSchema;
import io.raftgraph.bench.cluster.ClusterControl;
import io.raftgraph.bench.load.Partition;
import io.raftgraph.bench.load.PaymentPart;
import io.raftgraph.bench.workload.Variant;
import io.raftgraph.client.ClientBuilder;
import java.util.Set;
import java.util.function.Supplier;

/**
 * The cluster, data and clients of a {@link BenchmarkSession}.
 *
 * @param generator this process's share of the data set, the payments and the consumer sets
 * @param threadCount the generator's I/O threads; 0 selects a number from its cores
 * @param consumerSetCount the number of sets of consumers that each cover all shards
 */
public record SessionOptions(
    Cluster cluster,
    long seed,
    double scale,
    Variant variant,
    BenchmarkSchema schema,
    Set<PaymentPart> parts,
    CheckFormat checkFormat,
    Partition generator,
    int threadCount,
    int consumerSetCount,
    int consumersPerSet) {

  /** Where the cluster comes from. */
  public sealed interface Cluster {}

  /** A cluster that the session starts on this machine. {@code coresPerNode} 0 pins nothing. */
  public record Launched(
      ClusterControl.Launcher launcher,
      int nodeCount,
      int shardCount,
      int coresPerNode,
      int indexNodeCount)
      implements Cluster {}

  /** A running cluster, which {@code clientBuilders} connect to. */
  public record External(Supplier<ClientBuilder> clientBuilders) implements Cluster {}

  public SessionOptions {
    if (consumerSetCount < 1 || consumersPerSet < 1) {
      throw new IllegalArgumentException(
          "consumerSetCount and consumersPerSet must be at least 1: the checker needs every shard's stream");
    }
  }

  public boolean separatesReads() {
    return checkFormat == CheckFormat.SEPARATE_READS;
  }

  public SessionOptions withConsumers(int setCount, int countPerSet) {
    return new SessionOptions(
        cluster,
        seed,
        scale,
        variant,
        schema,
        parts,
        checkFormat,
        generator,
        threadCount,
        setCount,
        countPerSet);
  }
}
