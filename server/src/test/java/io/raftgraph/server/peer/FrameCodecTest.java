package io.raftgraph.server.peer;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class FrameCodecTest {
  private final List<String> payloads = new ArrayList<>();
  private final EmbeddedChannel channel = new EmbeddedChannel();
  private byte[] frame;

  @BeforeEach
  void encodeFrame() {
    FrameCodec.install(
        channel, (payload, length) -> payloads.add(new String(payload, 0, length, UTF_8)));
    FrameCodec.writeFrame(channel, "entry".getBytes(UTF_8));
    ByteBuf encoded = channel.readOutbound();
    frame = ByteBufUtil.getBytes(encoded);
    encoded.release();
  }

  @Test
  void frameIsReassembledFromSingleBytes() {
    for (int offset = 0; offset < frame.length; offset++) {
      channel.writeInbound(Unpooled.copiedBuffer(frame, offset, 1));
    }

    assertThat(payloads).containsExactly("entry");
  }

  @Test
  void frameWithAnyFlippedBitIsNotDelivered() {
    for (int bit = 0; bit < frame.length * Byte.SIZE; bit++) {
      byte[] damaged = frame.clone();
      damaged[bit / Byte.SIZE] ^= (byte) (1 << (bit % Byte.SIZE));
      EmbeddedChannel receiver = new EmbeddedChannel();
      FrameCodec.install(
          receiver, (payload, length) -> payloads.add(new String(payload, 0, length, UTF_8)));

      receiver.writeInbound(Unpooled.wrappedBuffer(damaged, frame));

      assertThat(payloads).as("payloads after a flip of bit %d", bit).isEmpty();
      receiver.finishAndReleaseAll();
    }
  }

  @Test
  void flippedBitClosesTheConnection() {
    frame[frame.length - 1] ^= 1;

    channel.writeInbound(Unpooled.wrappedBuffer(frame));

    assertThat(payloads).isEmpty();
    assertThat(channel.isOpen()).isFalse();
  }
}
