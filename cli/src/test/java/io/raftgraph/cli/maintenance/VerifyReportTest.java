package io.raftgraph.cli.maintenance;

import static org.assertj.core.api.Assertions.assertThat;

import io.raftgraph.protocol.v1.ReplicaDigest;
import java.util.List;
import org.junit.jupiter.api.Test;

class VerifyReportTest {
  private final VerifyReport report = new VerifyReport();

  @Test
  void differingDigestFailsAndNamesItsNode() {
    report.addDigests(
        5, List.of(createDigest(1, "aa"), createDigest(2, "bb"), createDigest(3, "aa")));

    assertThat(report.hasPassed()).isFalse();
    assertThat(report.toText()).contains("shard 5", "aa=[1, 3]", "bb=[2]");
  }

  @Test
  void uncheckedReplicaFails() {
    report.addDigests(
        5,
        List.of(
            createDigest(1, "aa"),
            ReplicaDigest.newBuilder().setNode(2).setError("no answer").build()));

    assertThat(report.hasPassed()).isFalse();
  }

  private static ReplicaDigest createDigest(int node, String digest) {
    return ReplicaDigest.newBuilder().setNode(node).setDigest(digest).build();
  }
}
