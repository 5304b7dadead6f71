package io.raftgraph.engine.stream.group;

import static org.assertj.core.api.Assertions.assertThat;

import io.raftgraph.protocol.v1.SubscribeRequest;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class GroupStateTest {
  private static final int SHARD_COUNT = 64;

  private GroupState state = new GroupState(SHARD_COUNT, SubscribeRequest.getDefaultInstance(), 0);

  @Test
  void groupOfAnEarlierFormatIsUnfiltered() {
    byte[] encoded = state.encode();
    assertThat(GroupState.decode(encoded).getFilter()).isNull();
    // Format 2 ends before the filter.
    encoded[0] = 2;

    assertThat(GroupState.decode(Arrays.copyOf(encoded, encoded.length - 1)).getFilter())
        .isEqualTo(GroupFilter.ALL);
  }

  @Test
  void shardMovesOnlyAfterItsOwnerAppliedTheRevocation() {
    state.addMember("a", 0);
    long firstGeneration = state.getGeneration();
    state.addMember("b", 0);
    state.addMember("a", firstGeneration);
    assertThat(state.getAssignments("a")).hasSize(32);
    assertThat(state.getAssignments("b")).isEmpty();

    state.addMember("a", state.getGeneration());

    assertThat(state.getAssignments("a"))
        .hasSize(32)
        .allMatch(assignment -> assignment.getEpoch() == firstGeneration);
    assertThat(state.getAssignments("b"))
        .hasSize(32)
        .allMatch(assignment -> assignment.getEpoch() > firstGeneration);
    assertThat(state.isRebalancing()).isFalse();
  }

  @Test
  void randomMembershipChangesConvergeToAnEvenAssignment() {
    SplittableRandom random = new SplittableRandom(1);
    for (int round = 0; round < 300; round++) {
      for (int step = 0; step < 10; step++) {
        String member = "m" + random.nextInt(round % 100 + 1);
        if (random.nextInt(3) == 0) {
          state.removeMember(member);
        } else {
          state.addMember(member, random.nextLong(state.getGeneration() + 1));
        }
        state = GroupState.decode(state.encode());
      }
      state.addMember("last", 0);
      for (int heartbeatCount = 0; heartbeatCount < 3; heartbeatCount++) {
        state.getMembers().forEach(member -> state.addMember(member, state.getGeneration()));
      }
      var counts =
          state.getMembers().stream()
              .mapToInt(member -> state.getAssignments(member).size())
              .summaryStatistics();
      assertThat(counts.getSum()).isEqualTo(SHARD_COUNT);
      assertThat(counts.getMax() - counts.getMin()).isLessThanOrEqualTo(1);
    }
  }
}
