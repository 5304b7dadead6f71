package io.raftgraph.client.stream;

import static org.assertj.core.api.Assertions.assertThat;

import io.raftgraph.protocol.v1.NodeInfo;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class NodeSelectorTest {
  private static final List<NodeInfo> NODES =
      IntStream.range(0, 15)
          .mapToObj(
              index -> NodeInfo.newBuilder().setId(index + 1).setRack("r" + index / 5).build())
          .toList();

  private final NodeSelector selector = new NodeSelector();

  @Test
  void failuresTryEveryRackFirstAndThenEveryNode() {
    List<NodeInfo> attempts = new ArrayList<>();
    for (int count = 0; count < 2 * NODES.size(); count++) {
      attempts.add(selector.selectNode(NODES));
      selector.recordFailure(attempts.get(count));
    }

    assertThat(attempts.subList(0, 3)).map(NodeInfo::getRack).doesNotHaveDuplicates();
    assertThat(attempts.subList(0, NODES.size())).containsExactlyInAnyOrderElementsOf(NODES);
  }

  @Test
  void concurrentFailuresOfOneNodeMoveOnce() {
    NodeInfo failed = selector.selectNode(NODES);
    selector.recordFailure(failed);
    NodeInfo next = selector.selectNode(NODES);

    assertThat(selector.recordFailure(failed)).isFalse();
    assertThat(selector.selectNode(NODES)).isEqualTo(next);
  }
}
