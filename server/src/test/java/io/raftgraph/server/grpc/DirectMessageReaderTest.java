package io.raftgraph.server.grpc;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http2.Http2ConnectionHandler;
import io.netty.handler.codec.http2.Http2ConnectionHandlerBuilder;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2FrameAdapter;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class DirectMessageReaderTest implements DirectMessageReader.Receiver {
  private static final int STREAM_ID = 3;
  private static final int PADDING_BYTES = 2;
  private static final String FRAME = "00" + "00000003" + "0a0b0c";

  private final List<String> grpcFrames = new ArrayList<>();
  private final List<String> messages = new ArrayList<>();
  private final Http2ConnectionHandler http2 =
      new Http2ConnectionHandlerBuilder()
          .server(true)
          .frameListener(
              new Http2FrameAdapter() {
                @Override
                public int onDataRead(
                    ChannelHandlerContext context, int id, ByteBuf data, int padding, boolean end) {
                  grpcFrames.add(ByteBufUtil.hexDump(data));
                  return 0;
                }
              })
          .build();
  private final EmbeddedChannel channel = new EmbeddedChannel(http2);
  private DirectMessageReader reader;
  private boolean acceptsMessages = true;

  @BeforeEach
  void openStream() throws Http2Exception {
    http2.connection().remote().createStream(STREAM_ID, false);
    reader = new DirectMessageReader(channel.pipeline(), this);
  }

  @AfterEach
  void releaseBuffers() {
    channel.finishAndReleaseAll();
  }

  @Test
  void takesWholeMessageAndReturnsItsBytesToFlowControl() throws Http2Exception {
    assertThat(readFrame(STREAM_ID, FRAME, false)).isEqualTo(8 + PADDING_BYTES);

    assertThat(messages).containsExactly("0a0b0c");
    assertThat(grpcFrames).isEmpty();
  }

  @Test
  void leavesEndOfLongerMessageToGrpcAlthoughItLooksLikeAMessage() throws Http2Exception {
    readFrame(STREAM_ID, "00" + "00000008", false);
    readFrame(STREAM_ID, FRAME, false);
    assertThat(messages).isEmpty();

    reader.recordDeliveredMessage(new byte[8]);
    readFrame(STREAM_ID, FRAME, false);
    assertThat(messages).hasSize(1);
  }

  @Test
  void doesNotOvertakeMessageThatGrpcHolds() throws Http2Exception {
    acceptsMessages = false;
    readFrame(STREAM_ID, FRAME, false);
    acceptsMessages = true;
    readFrame(STREAM_ID, FRAME, false);

    assertThat(grpcFrames).containsExactly(FRAME, FRAME);
    assertThat(messages).isEmpty();
  }

  @Test
  void leavesCompressedJoinedAndLastFramesAndOtherStreamsToGrpc() throws Http2Exception {
    int streamId = STREAM_ID;
    for (String frame : List.of("01" + FRAME.substring(2), FRAME + FRAME, "0000")) {
      readFrame(streamId, frame, false);
      streamId += 2;
      http2.connection().remote().createStream(streamId, false);
      reader = new DirectMessageReader(channel.pipeline(), this);
    }
    readFrame(streamId, FRAME, true);
    http2.connection().remote().createStream(streamId + 2, false);
    readFrame(streamId + 2, FRAME, false);

    assertThat(grpcFrames).hasSize(5);
    assertThat(messages).isEmpty();
  }

  @Test
  void dropsEmptyFramesUnlessTheyEndTheStream() throws Http2Exception {
    for (String frame : List.of("", FRAME, "", "00", "")) {
      readFrame(STREAM_ID, frame, false);
    }
    assertThat(readFrame(STREAM_ID, "", false)).isEqualTo(PADDING_BYTES);
    readFrame(STREAM_ID, "", true);

    assertThat(messages).containsExactly("0a0b0c");
    assertThat(grpcFrames).containsExactly("00", "");
  }

  @Override
  public boolean acceptsMessage() {
    return acceptsMessages;
  }

  @Override
  public void receiveMessage(byte[] message) {
    messages.add(HexFormat.of().formatHex(message));
  }

  private int readFrame(int streamId, String hexBytes, boolean endsStream) throws Http2Exception {
    ByteBuf data = Unpooled.wrappedBuffer(HexFormat.of().parseHex(hexBytes));
    return http2
        .decoder()
        .frameListener()
        .onDataRead(channel.pipeline().context(http2), streamId, data, PADDING_BYTES, endsStream);
  }
}
