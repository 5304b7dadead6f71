package io.raftgraph.engine.query.routing;

import static org.assertj.core.api.Assertions.assertThat;

import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.runtime.RecordingPlatform;
import org.junit.jupiter.api.Test;

class ReplicaSelectorTest {
  @Test
  void coldNodeIsChosenAfterAStalledOneButBeforeADisconnectedOne() {
    RecordingPlatform platform = new RecordingPlatform();
    EngineLoop loop = platform.createLoops(3, 1).getFirst();
    ReplicaSelector selector = new ReplicaSelector(loop);
    platform.isBusy = true;
    platform.setColdPeer(loop, 3);
    selector.recordOverdueCall(2, 0);

    assertThat(selector.selectNode(0, loop.getNodeId())).isEqualTo(2);

    loop.getTopology().markDisconnected(2);
    assertThat(selector.selectNode(0, loop.getNodeId())).isEqualTo(3);
  }
}
