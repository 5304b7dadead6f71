package io.raftgraph.testing.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.raftgraph.protocol.v1.DeleteGroupRequest;
import io.raftgraph.protocol.v1.DescribeGroupRequest;
import io.raftgraph.protocol.v1.DescribeGroupResponse;
import io.raftgraph.protocol.v1.JoinGroupRequest;
import io.raftgraph.protocol.v1.JoinGroupResponse;
import io.raftgraph.protocol.v1.ResetGroupRequest;
import io.raftgraph.protocol.v1.SubscribeRequest.From;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Commands that reach a node in time, but the group's coordinator late. */
final class LateGroupCommandTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void commandThatIsAbandonedBeforeItsFenceChangesNoPosition(boolean isDelete) {
    try (BlockingCluster cluster = new BlockingCluster(1, Map.of())) {
      cluster.runFor(Duration.ofSeconds(10));
      cluster.call(
          JoinGroupRequest.newBuilder()
              .setGroup("g")
              .setMemberId("m")
              .setFrom(From.EARLIEST)
              .build(),
          JoinGroupResponse.parser());
      cluster.runFor(Duration.ofSeconds(30));
      int coordinatorId = cluster.findLeader(BlockingCluster.SHARD_COUNT).orElseThrow();
      Objects.requireNonNull(cluster.cluster.getMachine(coordinatorId).process)
          .pause(Duration.ofMillis(200).toNanos());

      CompletableFuture<byte[]> command =
          cluster.send(
              coordinatorId % 3 + 1,
              isDelete
                  ? DeleteGroupRequest.newBuilder().setGroup("g").build()
                  : ResetGroupRequest.newBuilder().setGroup("g").setFrom(From.LATEST).build());
      cluster.runFor(Duration.ofMillis(100));
      assertThat(command.cancel(false)).isTrue();
      cluster.runFor(Duration.ofSeconds(5));

      DescribeGroupRequest describe = DescribeGroupRequest.newBuilder().setGroup("g").build();
      assertThat(cluster.call(describe, DescribeGroupResponse.parser()).getShardsList())
          .isNotEmpty()
          .allMatch(shard -> shard.getToken().isEmpty());
    }
  }
}
