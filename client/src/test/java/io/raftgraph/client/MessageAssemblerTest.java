package io.raftgraph.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.grpc.netty.shaded.io.netty.buffer.ByteBuf;
import io.grpc.netty.shaded.io.netty.buffer.Unpooled;
import io.raftgraph.protocol.wire.MalformedDataException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MessageAssemblerTest {
  private final List<ByteString> messages = new ArrayList<>();
  private final MessageAssembler assembler =
      new MessageAssembler((array, length) -> messages.add(ByteString.copyFrom(array, 0, length)));

  @Test
  void findsTheSameMessagesWhereverTheFramesEnd() {
    for (int seed = 0; seed < 200; seed++) {
      Random random = new Random(seed);
      List<ByteString> expected = new ArrayList<>();
      ByteBuf data = Unpooled.buffer();
      for (int i = 0; i < 12; i++) {
        byte[] message = new byte[random.nextInt(1 << random.nextInt(seed % 50 == 0 ? 24 : 17))];
        random.nextBytes(message);
        expected.add(ByteString.copyFrom(message));
        data.writeByte(0).writeInt(message.length).writeBytes(message);
      }
      while (data.isReadable()) {
        int frameBytes = random.nextInt(1 << random.nextInt(18));
        assembler.readData(data.readSlice(Math.min(frameBytes, data.readableBytes())));
      }
      assertThat(messages).as("seed %d", seed).isEqualTo(expected);
      messages.clear();
    }
  }

  @Test
  void joinsAMessageAboveItsFirstBuffer() {
    byte[] message = new byte[5 << 20];
    new Random(1).nextBytes(message);
    ByteBuf data = Unpooled.buffer().writeByte(0).writeInt(message.length).writeBytes(message);
    while (data.isReadable()) {
      assembler.readData(data.readSlice(Math.min(16_384, data.readableBytes())));
    }
    assertThat(messages).containsExactly(ByteString.copyFrom(message));
  }

  @ParameterizedTest
  @ValueSource(strings = {"010000000100", "008000000000"})
  void refusesCompressionAndNegativeLengths(String frame) {
    ByteBuf data = Unpooled.wrappedBuffer(HexFormat.of().parseHex(frame));
    assertThatThrownBy(() -> assembler.readData(data)).isInstanceOf(MalformedDataException.class);
    assertThat(messages).isEmpty();
  }
}
