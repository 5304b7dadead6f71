package io.raftgraph.bulk;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.raftgraph.protocol.Bookmark;
import io.raftgraph.protocol.v1.ClusterMap;
import io.raftgraph.protocol.v1.RecoveryPlan;
import io.raftgraph.protocol.v1.WriteResponse;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class HistoryCheckTest {
  @Test
  void responseOfAnotherRecoveryPlanFailsTheRun() {
    ClusterMap map =
        ClusterMap.newBuilder()
            .setHistoryId(100)
            .addRecoveryPlans(RecoveryPlan.newBuilder().setId(7))
            .build();
    HistoryCheck check = new HistoryCheck(map, "repeat it");

    check.checkResponse(createResponse(107));
    assertThatThrownBy(() -> check.checkResponse(createResponse(109)))
        .hasMessageContainingAll("force-leader", "repeat it");
  }

  private static WriteResponse createResponse(long historyId) {
    return WriteResponse.newBuilder()
        .setBookmark(new Bookmark(historyId, new TreeMap<>()).encode())
        .build();
  }
}
