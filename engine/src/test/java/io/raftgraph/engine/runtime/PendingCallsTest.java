package io.raftgraph.engine.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PendingCallsTest {
  @ParameterizedTest
  @ValueSource(longs = {0, 1L << 24, 1L << 39, 1L << 40, Long.MAX_VALUE})
  void lateReplyMatchesNoCallWhileTheSequenceWrapsAround(long limit) {
    PendingCalls calls = new PendingCalls(limit - 3);
    List<Long> removedIds = new ArrayList<>();
    while (removedIds.size() < 6) {
      ShardCall call = ShardCall.of(_ -> {}, _ -> {}, _ -> {});
      calls.add(call);
      assertThat(calls.find(call.id)).isSameAs(call);
      assertThat(removedIds).allMatch(id -> calls.find(id) == null);
      calls.remove(call);
      removedIds.add(call.id);
    }
  }
}
