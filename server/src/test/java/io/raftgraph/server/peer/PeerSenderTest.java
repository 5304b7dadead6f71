package io.raftgraph.server.peer;

import static org.assertj.core.api.Assertions.assertThat;

import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class PeerSenderTest {
  private static final int MAX_BYTES = 2 * PeerSender.FULL_FRAME_BYTES;

  private final List<Integer> frameLengths = new ArrayList<>();
  private static final long GAP_NS = 1000;
  private int startedFrameCount;
  private final PeerSender sender =
      new PeerSender(
          (_, length) -> frameLengths.add(length),
          _ -> startedFrameCount++,
          () -> GAP_NS,
          MAX_BYTES,
          -GAP_NS);

  @BeforeEach
  void sendFirstFrame() {
    sender.addBatch(new byte[1], 1);
    assertThat(sender.tryWrite(0, true)).isTrue();
    sender.addBatch(new byte[10], 10);
  }

  @Test
  void busyNodeJoinsBatchesUntilTheGapHasPassed() {
    assertThat(sender.tryWrite(GAP_NS - 1, true)).isFalse();
    sender.addBatch(new byte[20], 20);

    assertThat(sender.tryWrite(GAP_NS, true)).isTrue();
    assertThat(frameLengths).containsExactly(1, 30);
    assertThat(startedFrameCount).isEqualTo(2);
  }

  @Test
  void nodeThatIsNotBusyDelaysNothing() {
    assertThat(sender.tryWrite(2, false)).isTrue();
    assertThat(frameLengths).containsExactly(1, 10);
  }

  @Test
  void bufferOfAStalledLoopIsBoundedAndWrittenBeforeTheGapHasPassed() {
    assertThat(sender.addBatch(new byte[MAX_BYTES], MAX_BYTES)).isTrue();
    assertThat(sender.addBatch(new byte[1], 1)).isFalse();

    assertThat(sender.tryWrite(2, true)).isTrue();
    assertThat(frameLengths).containsExactly(1, 10 + MAX_BYTES);
    assertThat(sender.addBatch(new byte[1], 1)).isTrue();
  }

  @Test
  void batchesOfConcurrentThreadsAreWrittenOnceAndInOrder() {
    int batchCount = 200_000;
    int[] nextValues = new int[4];
    Queue<PeerSender> startedFrames = new ConcurrentLinkedQueue<>();
    PeerSender sharedSender =
        new PeerSender(
            (frame, length) -> {
              for (WireReader reader = new WireReader(frame, 0, length); reader.hasRemaining(); ) {
                int expectedValue = nextValues[reader.readVarint32()]++;
                assertThat(reader.readVarint32()).isEqualTo(expectedValue);
              }
            },
            startedFrames::add,
            () -> 0,
            Integer.MAX_VALUE,
            0);
    List<Thread> threads =
        IntStream.range(0, nextValues.length)
            .mapToObj(
                index ->
                    Thread.ofPlatform()
                        .start(
                            () -> {
                              WireWriter batch = new WireWriter();
                              for (int value = 0; value < batchCount; value++) {
                                batch.clear().writeVarint(index).writeVarint(value);
                                sharedSender.addBatch(batch.array(), batch.size());
                              }
                            }))
            .toList();

    while (threads.stream().anyMatch(Thread::isAlive) || !startedFrames.isEmpty()) {
      if (startedFrames.poll() != null) {
        sharedSender.tryWrite(0, false);
      }
    }

    assertThat(nextValues).containsOnly(batchCount);
  }
}
