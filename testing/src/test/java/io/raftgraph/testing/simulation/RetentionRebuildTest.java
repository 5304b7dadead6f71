package io.raftgraph.testing.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.raftgraph.client.Mutations;
import io.raftgraph.protocol.v1.RetentionPolicy;
import io.raftgraph.protocol.v1.StatusRequest;
import io.raftgraph.protocol.v1.StatusResponse;
import io.raftgraph.protocol.v1.UpdateRetentionRequest;
import io.raftgraph.protocol.v1.WriteResponse;
import java.math.BigInteger;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Rebuilds the metadata group on node 3, which has missed a longer retention policy. */
class RetentionRebuildTest {
  private static final Duration UNTIL_WIPED = Duration.ofDays(1);

  @AutoClose
  private final BlockingCluster cluster =
      new BlockingCluster(
          1,
          Map.of(
              "log.retention.time",
              "20s",
              "log.retention.size",
              "1MiB",
              "disk.reserve",
              "1MiB",
              "wal.file.size",
              "64KiB",
              "wal.reuse.size",
              "128KiB"));

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void retentionIsSuspendedUntilItIsSetAgain(boolean hasCachedOverride) {
    if (hasCachedOverride) {
      updateRetention(1, RetentionPolicy.newBuilder().setTimeMs(30_000));
    }
    cluster.write(List.of(Mutations.putVertex(BlockingCluster.findVertex("account", 0), Map.of())));
    cluster.runFor(Duration.ofSeconds(1));
    cluster.crashNode(3, UNTIL_WIPED);
    cluster.runFor(Duration.ofSeconds(3));
    updateRetention(1, RetentionPolicy.newBuilder().setTimeMs(3_600_000).setSizeBytes(1 << 30));
    cluster.crashNode(1, UNTIL_WIPED);
    cluster.crashNode(2, UNTIL_WIPED);
    cluster.cluster.getMachine(3).downUntilNs = 0;
    cluster.runFor(Duration.ofSeconds(3));

    cluster.forceLeader(3);
    cluster.runFor(Duration.ofSeconds(60));

    assertThat(cluster.cluster.observer.getHighestFloorSequence(0)).isOne();
    assertThat(updateRetention(3, RetentionPolicy.newBuilder()).getSizeBytes()).isZero();
    assertThat(describeStatus()).contains("retention policy is suspended");

    updateRetention(3, RetentionPolicy.newBuilder().setTimeMs(20_000));
    cluster.runFor(Duration.ofSeconds(60));

    assertThat(cluster.cluster.observer.getHighestFloorSequence(0)).isGreaterThan(1);
    assertThat(describeStatus()).doesNotContain("suspended");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void suspensionDoesNotLowerASizeAboveTheAutomaticOne(boolean isSizeCached) {
    RetentionPolicy.Builder policy =
        RetentionPolicy.newBuilder().setTimeMs(3_600_000).setSizeBytes(1 << 30);
    updateRetention(1, isSizeCached ? policy : policy.clone().setSizeBytes(64 << 10));
    cluster.runFor(Duration.ofSeconds(1));
    cluster.crashNode(3, UNTIL_WIPED);
    cluster.runFor(Duration.ofSeconds(3));
    updateRetention(1, policy);
    cluster.crashNode(1, UNTIL_WIPED);
    cluster.crashNode(2, UNTIL_WIPED);
    Machine survivor = cluster.cluster.getMachine(3);
    survivor.disk.setCapacityBytes(survivor.disk.getUsedBytes() + (16 << 20));
    survivor.downUntilNs = 0;
    cluster.runFor(Duration.ofSeconds(3));
    cluster.forceLeader(3);
    cluster.runFor(Duration.ofSeconds(5));

    Random random = new Random(1);
    for (int index = 0; index < 1000 && survivor.disk.getFreeBytes() > 7 << 20; index++) {
      String value = new BigInteger(100_000, random).toString(36);
      var put = Mutations.putVertex(BlockingCluster.findVertex("account", 0), Map.of("v", value));
      cluster.call(3, Mutations.createRequest(put), WriteResponse.parser());
      cluster.runFor(Duration.ofMillis(100));
    }

    cluster.runFor(Duration.ofSeconds(5));

    assertThat(cluster.cluster.observer.getHighestFloorSequence(0)).isOne();
  }

  private RetentionPolicy updateRetention(int nodeId, RetentionPolicy.Builder policy) {
    return cluster.call(
        nodeId,
        UpdateRetentionRequest.newBuilder().setPolicy(policy).build(),
        RetentionPolicy.parser());
  }

  private String describeStatus() {
    return cluster.call(3, StatusRequest.getDefaultInstance(), StatusResponse.parser()).toString();
  }
}
