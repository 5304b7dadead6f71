package io.raftgraph.engine.membership;

import static org.assertj.core.api.Assertions.assertThat;

import io.raftgraph.engine.runtime.Topology;
import io.raftgraph.protocol.v1.ShardPlacement;
import io.raftgraph.raft.Configuration;
import java.util.List;
import org.junit.jupiter.api.Test;

class MoveExecutorTest {
  /** Undoes a move from node 2 to node 4. */
  private static final ShardPlacement UNDO =
      ShardPlacement.newBuilder()
          .addNodes(1)
          .addNodes(2)
          .setJoiningNode(4)
          .setLeavingNode(4)
          .build();

  @Test
  void moveStandsOnceItsSourceNoLongerVotes() {
    assertThat(findReplacedNode(List.of(1, 4), List.of(2))).isEqualTo(2);
    assertThat(findReplacedNode(List.of(1, 4), List.of())).isEqualTo(2);
  }

  @Test
  void moveIsUndoneWhileItsSourceVotes() {
    assertThat(findReplacedNode(List.of(1, 2), List.of(4))).isEqualTo(Topology.NO_NODE);
    assertThat(findReplacedNode(List.of(1, 2, 4), List.of())).isEqualTo(Topology.NO_NODE);
  }

  private static int findReplacedNode(List<Integer> voters, List<Integer> learners) {
    Configuration configuration = new Configuration(1, voters, learners);
    int inferredNode = MoveExecutor.findReplacedNode(configuration, UNDO, Topology.NO_NODE);
    assertThat(MoveExecutor.findReplacedNode(configuration, UNDO, 2)).isEqualTo(inferredNode);
    return inferredNode;
  }
}
