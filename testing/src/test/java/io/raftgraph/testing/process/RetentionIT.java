package io.raftgraph.testing.process;

import static io.raftgraph.testing.process.RepairFixture.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** P6: retention on a running cluster. */
class RetentionIT {
  private static final String CHANGES = "/v1/shards/0/changes?follow=false&";

  @Test
  void shortenedRetentionRemovesTheLogOfAnIdleShardAndExpiresItsTokens(@TempDir Path directory) {
    try (RepairFixture fixture = new RepairFixture(directory)) {
      TestCluster cluster = fixture.cluster;
      fixture.writeVertices(40);
      List<String> tokens =
          cluster
              .sendGet(1, CHANGES + "from=earliest")
              .body()
              .lines()
              .map(line -> new HttpResult(200, line).parseJson())
              .filter(line -> line.get("type").asText().equals("change"))
              .map(line -> line.get("token").asText())
              .toList();

      cluster.runCommand("admin", "retention", "--time=1s").requireSuccess();

      for (int nodeId : List.of(1, 2, 3)) {
        waitUntil(
            "no change is left on disk",
            () ->
                fixture.listFiles(nodeId, "shards/0", ".segment").stream()
                        .mapToLong(file -> file.toFile().length())
                        .sum()
                    < 4096);
        assertThat(cluster.sendGet(nodeId, CHANGES + "token=" + tokens.get(38)).body())
            .contains("TOKEN_EXPIRED");
        assertThat(cluster.sendGet(nodeId, CHANGES + "token=" + tokens.get(39)).body())
            .contains("\"end\"")
            .doesNotContain("error");
      }
      cluster.killNodes(1, 2, 3);
      cluster.startNodes(1, 2, 3);
      fixture.assertAllReplicasHoldAllWrites();
    }
  }
}
