package io.raftgraph.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.List;
import org.junit.jupiter.api.Test;

class NodeRotationTest {
  private static final int CALL_COUNT = 600_000;

  private final double[] scores = {10, 10, 10};
  private final NodeRotation<Integer> rotation = new NodeRotation<>((node, nowMs) -> scores[node]);

  NodeRotationTest() {
    rotation.setNodes(List.of(0, 1, 2));
  }

  @Test
  void similarNodesGetEqualSharesInLongRuns() {
    scores[1] = 11.5;
    int[] counts = new int[3];
    int switchCount = 0;
    int previous = -1;
    for (int nowMs = 0; nowMs < CALL_COUNT; nowMs++) {
      int node = rotation.selectNode(nowMs);
      counts[node]++;
      switchCount += node == previous ? 0 : 1;
      previous = node;
    }
    for (int count : counts) {
      assertThat(count).isCloseTo(CALL_COUNT / 3, withinPercentage(3));
    }
    assertThat(switchCount).isLessThanOrEqualTo(CALL_COUNT / 8);
  }

  @Test
  void burstOfOneClientIsSpread() {
    assertThat(countCalls()).containsOnly(CALL_COUNT / 3);
  }

  @Test
  void shareFallsWithTheScore() {
    scores[1] = 16;
    scores[2] = 20;
    int[] counts = countCalls();
    assertThat(counts[1]).isCloseTo(counts[0] / 2, withinPercentage(10));
    assertThat(counts[2]).isZero();
  }

  @Test
  void sliceEndsWhenItsNodeBecomesSlowOrUnusable() {
    int first = rotation.selectNode(0);
    scores[first] = 100;
    int second = rotation.selectNode(0);
    scores[second] = NodeRotation.UNUSABLE;
    assertThat(rotation.selectNode(0)).isEqualTo(3 - first - second);
    scores[3 - first - second] = NodeRotation.UNUSABLE;
    assertThat(rotation.selectNode(0)).isEqualTo(first);
    assertThat(rotation.selectOtherNode(first, 0)).isNull();
    scores[first] = NodeRotation.UNUSABLE;
    assertThat(rotation.selectNode(0)).isNull();
  }

  private int[] countCalls() {
    int[] counts = new int[3];
    for (int i = 0; i < CALL_COUNT; i++) {
      counts[rotation.selectNode(0)]++;
    }
    return counts;
  }
}
