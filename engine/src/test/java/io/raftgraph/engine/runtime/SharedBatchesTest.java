package io.raftgraph.engine.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import io.raftgraph.engine.runtime.RecordingPlatform.SentBatch;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class SharedBatchesTest {
  private static final MessageType TYPE = new MessageType(200);
  private static final long STEP_NS = 100_000;
  private static final int LOOP_COUNT = 4;

  private final RecordingPlatform platform = new RecordingPlatform();

  @Test
  void smallClusterWritesInTheSendingCycle() {
    for (EngineLoop loop : platform.createLoops(6, LOOP_COUNT)) {
      sendValue(loop, 2, 7);
      loop.runCycle();
    }

    assertThat(platform.sentBatches).hasSize(LOOP_COUNT);
  }

  @Test
  void largeClusterLimitsItsWritesAndKeepsTheOrderOfMessages() {
    List<EngineLoop> loops = platform.createLoops(30, LOOP_COUNT);
    int stepCount = 290;
    int value = 0;
    for (int step = 0; step < stepCount; step++) {
      for (EngineLoop loop : loops) {
        for (int peerId = 2; peerId <= 30; peerId++) {
          sendValue(loop, peerId, value);
        }
        value++;
        loop.runCycle();
      }
      platform.nowNs += STEP_NS;
    }
    runSteps(loops, 30);

    for (int peerId = 2; peerId <= 30; peerId++) {
      assertThat(readValues(peerId)).isEqualTo(IntStream.range(0, value).boxed().toList());
    }
    // The steps span ten intervals of 2.9 ms.
    assertThat(platform.sentBatches).hasSizeBetween(10 * 29, 12 * 29);
  }

  @Test
  void sparseTrafficWaitsForOnlyAShareOfTheInterval() {
    List<EngineLoop> loops = platform.createLoops(30, LOOP_COUNT);
    sendValue(loops.getFirst(), 2, 1);
    runSteps(loops, 1);
    assertThat(readValues(2)).containsExactly(1);

    sendValue(loops.getFirst(), 2, 2);
    runSteps(loops, 5);
    assertThat(readValues(2)).containsExactly(1, 2);
  }

  @Test
  void fullBatchIsFollowedByANewOne() {
    List<EngineLoop> loops = platform.createLoops(30, LOOP_COUNT);
    byte[] padding = new byte[MessageBatch.TARGET_BYTES];
    for (int value = 0; value < 3; value++) {
      sendValue(loops.getFirst(), 2, value).writeRaw(padding);
    }
    runSteps(loops, 1);

    assertThat(readValues(2)).containsExactly(0, 1, 2);
    assertThat(platform.sentBatches).hasSize(3);
  }

  private static WireWriter sendValue(EngineLoop loop, int peerId, int value) {
    return loop.getMessenger().sendToLoop(peerId, 0, TYPE).writeVarint(value);
  }

  private void runSteps(List<EngineLoop> loops, int stepCount) {
    for (int step = 0; step < stepCount; step++) {
      loops.forEach(EngineLoop::runCycle);
      platform.nowNs += STEP_NS;
    }
  }

  private List<Integer> readValues(int peerId) {
    List<Integer> values = new ArrayList<>();
    for (SentBatch batch : platform.sentBatches) {
      WireReader messages = new WireReader(batch.bytes());
      while (batch.nodeId() == peerId && messages.hasRemaining()) {
        int length = messages.readInt();
        messages.skip(Integer.BYTES);
        values.add(new WireReader(batch.bytes(), messages.skip(length), length).readVarint32());
      }
    }
    return values;
  }
}
