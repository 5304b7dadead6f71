package io.raftgraph.server.peer;

import static org.assertj.core.api.Assertions.assertThat;

import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;
import java.util.ArrayList;
import java.util.Arrays;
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
  private byte[] lastFrame = {};
  private int startedFrameCount;
  private final PeerSender sender = createSender(false);
  private final PeerSender peer = createSender(true);

  private PeerSender createSender(boolean winsTies) {
    return new PeerSender(
        (frame, length) -> {
          lastFrame = Arrays.copyOf(frame, length);
          frameLengths.add(length - PeerSender.TRAILER_BYTES);
        },
        _ -> startedFrameCount++,
        () -> GAP_NS,
        MAX_BYTES,
        winsTies,
        -GAP_NS);
  }

  private int deliverLastFrame(PeerSender receiver, long nowNs) {
    return receiver.readTrailer(lastFrame, lastFrame.length, nowNs);
  }

  @BeforeEach
  void sendFirstFrame() {
    sender.addBatch(new byte[1], 1);
    assertThat(sender.tryWrite(0, true)).isTrue();
    sender.addBatch(new byte[10], 10);
  }

  @Test
  void busyNodeJoinsBatchesUntilThePeerAcknowledges() {
    assertThat(sender.tryWrite(2 * GAP_NS, true)).isFalse();
    sender.addBatch(new byte[20], 20);
    assertThat(deliverLastFrame(peer, 2 * GAP_NS)).isEqualTo(1);
    peer.addBatch(new byte[5], 5);
    assertThat(peer.tryWrite(2 * GAP_NS, true)).isTrue();
    deliverLastFrame(sender, 2 * GAP_NS);

    assertThat(sender.tryWrite(2 * GAP_NS, true)).isTrue();
    assertThat(frameLengths).containsExactly(1, 5, 30);
    assertThat(startedFrameCount).isEqualTo(3);
  }

  @Test
  void peerWithoutMessagesSendsAnAcknowledgementThatNeedsNoAnswer() {
    deliverLastFrame(peer, 0);
    assertThat(peer.tryWrite(0, true)).isFalse();
    assertThat(peer.tryWrite(GAP_NS / 2, true)).isTrue();
    assertThat(deliverLastFrame(sender, GAP_NS / 2)).isZero();
    peer.addBatch(new byte[5], 5);

    assertThat(peer.tryWrite(GAP_NS / 2, true)).isTrue();
    assertThat(sender.tryWrite(GAP_NS - 1, true)).isFalse();
    assertThat(sender.tryWrite(GAP_NS, true)).isTrue();
  }

  @Test
  void onlyOneEndContinuesAfterTwoFramesCross() {
    byte[] crossingFrame = lastFrame;
    peer.addBatch(new byte[5], 5);
    peer.tryWrite(0, true);
    deliverLastFrame(sender, 1);
    peer.readTrailer(crossingFrame, crossingFrame.length, 1);
    peer.addBatch(new byte[5], 5);

    assertThat(sender.tryWrite(GAP_NS, true)).isFalse();
    assertThat(peer.tryWrite(GAP_NS, true)).isTrue();
  }

  @Test
  void lostFrameDelaysTheNextOnlyUntilTheTimeout() {
    assertThat(sender.tryWrite(PeerSender.ACKNOWLEDGEMENT_TIMEOUT_NS - 1, true)).isFalse();
    assertThat(sender.tryWrite(PeerSender.ACKNOWLEDGEMENT_TIMEOUT_NS, true)).isTrue();
    assertThat(frameLengths).containsExactly(1, 10);
  }

  @Test
  void nodeThatIsNotBusyDelaysNothing() {
    assertThat(sender.tryWrite(2, false)).isTrue();
    assertThat(frameLengths).containsExactly(1, 10);
  }

  @Test
  void frameOfANodeThatIsNotBusyNeedsNoAcknowledgement() {
    peer.addBatch(new byte[5], 5);
    peer.tryWrite(0, false);
    startedFrameCount = 0;
    deliverLastFrame(createSender(false), 1);

    assertThat(startedFrameCount).isZero();
  }

  @Test
  void bufferOfAStalledLoopIsBoundedAndWrittenWithoutAnAnswer() {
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
              for (WireReader reader = new WireReader(frame, 0, length - PeerSender.TRAILER_BYTES);
                  reader.hasRemaining(); ) {
                int expectedValue = nextValues[reader.readVarint32()]++;
                assertThat(reader.readVarint32()).isEqualTo(expectedValue);
              }
            },
            startedFrames::add,
            () -> 0,
            Integer.MAX_VALUE,
            false,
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
