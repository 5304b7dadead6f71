package io.raftgraph.testing.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.raftgraph.protocol.v1.RecordImportBatchRequest;
import io.raftgraph.protocol.v1.RecordImportBatchResponse;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

final class ImportBatchTest {
  static IntStream listSeeds() {
    return IntStream.range(0, 20);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void oneOfSeveralConcurrentImportsIsAcceptedDespiteALeaderChange(int seed) {
    try (BlockingCluster cluster = new BlockingCluster(seed, Map.of())) {
      cluster.runFor(Duration.ofSeconds(3));
      int leader = cluster.findLeader(BlockingCluster.SHARD_COUNT).orElseThrow();
      List<CompletableFuture<byte[]>> responses =
          IntStream.rangeClosed(1, BlockingCluster.NODE_COUNT)
              .mapToObj(nodeId -> cluster.send(nodeId, createRequest("paid", "", nodeId)))
              .toList();
      cluster.runFor(Duration.ofNanos(seed * 100_000L));
      cluster.isolateNode(leader);
      cluster.runFor(Duration.ofSeconds(3));
      cluster.healNetwork();
      cluster.runFor(Duration.ofSeconds(5));
      cluster.runUntil(() -> responses.stream().allMatch(CompletableFuture::isDone));

      List<Integer> acceptedFingerprints =
          IntStream.rangeClosed(1, BlockingCluster.NODE_COUNT)
              .filter(fingerprint -> recordBatch(cluster, "paid", "", fingerprint).getAccepted())
              .boxed()
              .toList();

      assertThat(acceptedFingerprints).hasSize(1);
      for (int index = 0; index < responses.size(); index++) {
        if (!responses.get(index).isCompletedExceptionally()) {
          assertThat(
                  BlockingCluster.parseResponse(
                          responses.get(index), RecordImportBatchResponse.parser())
                      .getAccepted())
              .isEqualTo(acceptedFingerprints.contains(index + 1));
        }
      }
    }
  }

  @Test
  void labelWithEdgesOrANamedBatchAcceptsOnlyNamedBatches() {
    try (BlockingCluster cluster = new BlockingCluster(1, Map.of())) {
      RecordImportBatchRequest request =
          createRequest("paid", "", 1).toBuilder().setLabelHasEdges(true).build();
      assertThat(cluster.call(request, RecordImportBatchResponse.parser()).getAccepted()).isFalse();
      assertThat(recordBatch(cluster, "paid", "monday", 1).getAccepted()).isTrue();

      assertThat(recordBatch(cluster, "sent", "monday", 1).getAccepted()).isTrue();
      assertThat(recordBatch(cluster, "sent", "", 1).getAccepted()).isFalse();

      assertThat(recordBatch(cluster, "sen", "", 1).getAccepted()).isTrue();
    }
  }

  @Test
  void recordKeepsTheFingerprintAndTheNewestNames() {
    try (BlockingCluster cluster = new BlockingCluster(1, Map.of())) {
      assertThat(recordBatch(cluster, "paid", "", 7).getBatchesList()).containsExactly("default");
      IntStream.range(0, 24).forEach(index -> recordBatch(cluster, "paid", "b" + index / 2, 0));

      RecordImportBatchResponse response = recordBatch(cluster, "paid", "", 7);

      assertThat(response.getAccepted()).isTrue();
      assertThat(response.getBatchesList()).hasSize(10).startsWith("b2").endsWith("b11");
      assertThatThrownBy(() -> recordBatch(cluster, "paid", "", 0))
          .hasMessageContaining("fingerprint");
    }
  }

  private static RecordImportBatchResponse recordBatch(
      BlockingCluster cluster, String label, String batch, long fingerprint) {
    return cluster.call(
        createRequest(label, batch, fingerprint), RecordImportBatchResponse.parser());
  }

  private static RecordImportBatchRequest createRequest(
      String label, String batch, long fingerprint) {
    return RecordImportBatchRequest.newBuilder()
        .setUsesSecret(true)
        .setLabel(label)
        .setBatch(batch)
        .setFingerprint(fingerprint)
        .build();
  }
}
