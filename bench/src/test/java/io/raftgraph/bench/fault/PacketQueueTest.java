package io.raftgraph.bench.fault;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class PacketQueueTest {
  @Test
  void delayedBytesKeepTheirOrderWhenTheFaultEnds() {
    EmulatedLink link = new EmulatedLink();
    PacketQueue queue = new PacketQueue(link);
    byte[] expected = new byte[50_000];
    new Random(1).nextBytes(expected);
    ByteBuf received = Unpooled.buffer();
    Consumer<Object> receiver = packet -> received.writeBytes((ByteBuf) packet);
    assertThat(queue.offerMessage(Unpooled.wrappedBuffer(expected))).isFalse();

    link.sampleRate();
    link.setConditions(TimeUnit.HOURS.toNanos(1), false);
    assertThat(queue.offerMessage(Unpooled.wrappedBuffer(expected, 0, 40_000))).isTrue();
    link.setConditions(0, false);
    assertThat(queue.offerMessage(Unpooled.wrappedBuffer(expected, 40_000, 10_000))).isTrue();

    assertThat(queue.deliverPackets(System.nanoTime(), receiver)).isPositive();
    assertThat(received.readableBytes()).isZero();
    assertThat(queue.deliverPackets(System.nanoTime() + TimeUnit.HOURS.toNanos(1), receiver))
        .isZero();
    assertThat(received).isEqualTo(Unpooled.wrappedBuffer(expected));
    assertThat(queue.getQueuedBytes()).isZero();
  }

  @Test
  void smallReadDoesNotHoldItsLargeBuffer() {
    EmulatedLink link = new EmulatedLink();
    link.sampleRate();
    link.setConditions(TimeUnit.HOURS.toNanos(1), false);
    PacketQueue queue = new PacketQueue(link);
    ByteBuf read = Unpooled.buffer(256 << 10).writeInt(7);
    ByteBuf received = Unpooled.buffer();

    assertThat(queue.offerMessage(read)).isTrue();

    assertThat(read.refCnt()).isZero();
    queue.deliverAll(packet -> received.writeBytes((ByteBuf) packet));
    assertThat(received).isEqualTo(Unpooled.copyInt(7));
  }
}
