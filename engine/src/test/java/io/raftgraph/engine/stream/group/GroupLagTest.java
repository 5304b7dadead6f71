package io.raftgraph.engine.stream.group;

import static org.assertj.core.api.Assertions.assertThat;

import io.raftgraph.protocol.v1.DescribeGroupResponse;
import org.junit.jupiter.api.Test;

class GroupLagTest {
  private final DescribeGroupResponse.Builder group =
      DescribeGroupResponse.newBuilder()
          .addMembers("owner")
          .addShards(DescribeGroupResponse.Shard.newBuilder().setLagMs(5000));

  @Test
  void lagOfAnExpiredTokenIsInfinite() {
    assertThat(new GroupLag(group.build(), 0).getLagSeconds()).isEqualTo(5);
    group.addShardsBuilder().setExpired(true);
    assertThat(new GroupLag(group.build(), 0).getLagSeconds()).isInfinite();
  }

  @Test
  void groupFallsBehindOnlyWhileItHasMembersAndALargeLagGrows() {
    assertThat(new GroupLag(group.build(), 4999).isFallingBehind(4999)).isTrue();
    assertThat(new GroupLag(group.build(), 5000).isFallingBehind(4999)).isFalse();
    assertThat(new GroupLag(group.build(), 4999).isFallingBehind(5000)).isFalse();
    assertThat(new GroupLag(group.clearMembers().build(), 0).isFallingBehind(0)).isFalse();
  }
}
