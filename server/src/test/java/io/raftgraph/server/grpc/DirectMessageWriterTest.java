package io.raftgraph.server.grpc;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2ConnectionHandler;
import io.netty.handler.codec.http2.Http2ConnectionHandlerBuilder;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2FrameAdapter;
import io.netty.handler.codec.http2.Http2Stream;
import io.raftgraph.graph.store.Slice;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class DirectMessageWriterTest {
  private static final int WINDOW_BYTES = Http2CodecUtil.DEFAULT_WINDOW_SIZE;
  private static final Slice MESSAGE = Slice.of(new byte[] {0x0a, 0x0b, 0x0c});
  private static final int PAYLOAD_BYTES = 8;

  private final Http2ConnectionHandler http2 =
      new Http2ConnectionHandlerBuilder()
          .server(true)
          .frameListener(new Http2FrameAdapter())
          .build();
  private final EmbeddedChannel channel = new EmbeddedChannel(http2);
  private final ChannelHandlerContext context = channel.pipeline().context(http2);
  private final Http2Stream connectionStream = http2.connection().connectionStream();
  private Http2Stream stream;
  private DirectMessageWriter writer;

  @BeforeEach
  void openStream() throws Http2Exception {
    EmptyFlushFilter.install(channel.pipeline());
    stream = http2.connection().remote().createStream(3, false);
    writer = new DirectMessageWriter(channel.pipeline());
    http2.connection().remote().createStream(5, false);
    http2
        .encoder()
        .writeHeaders(
            context, 3, new DefaultHttp2Headers().status("200"), 0, false, context.newPromise());
    drainQueue();
  }

  @AfterEach
  void releaseBuffers() {
    channel.finishAndReleaseAll();
  }

  @Test
  void writesOneDataFrameOnItsOwnStreamAndChargesBothWindows() {
    assertThat(writer.tryWrite(MESSAGE)).isTrue();

    ByteBuf frame = channel.readOutbound();
    assertThat(ByteBufUtil.hexDump(frame))
        .isEqualTo("000008" + "00" + "00" + "00000003" + "00" + "00000003" + "0a0b0c");
    frame.release();
    assertThat(getWindowBytes(stream)).isEqualTo(WINDOW_BYTES - PAYLOAD_BYTES);
    assertThat(getWindowBytes(connectionStream)).isEqualTo(WINDOW_BYTES - PAYLOAD_BYTES);
  }

  @Test
  void splitsMessageIntoFramesThatEachFitOneTlsRecord() {
    byte[] array = new byte[20_001];
    new Random(1).nextBytes(array);

    assertThat(writer.tryWrite(new Slice().wrap(array, 1, 20_000))).isTrue();

    ByteBuf frames = channel.readOutbound();
    assertThat(ByteBufUtil.hexDump(frames))
        .isEqualTo(
            ("003ff7" + "0000" + "00000003" + "00" + "00004e20")
                + ByteBufUtil.hexDump(array, 1, 16_370)
                + ("000e2e" + "0000" + "00000003")
                + ByteBufUtil.hexDump(array, 16_371, 3630));
    frames.release();
    assertThat(getWindowBytes(stream)).isEqualTo(WINDOW_BYTES - 20_005);
  }

  @Test
  void refusesMessageAboveTheLimit() throws Http2Exception {
    int maxBytes = DirectMessageWriter.MAX_MESSAGE_BYTES;
    setWindowBytes(stream, 2 * maxBytes);
    setWindowBytes(connectionStream, 2 * maxBytes);
    assertThat(writer.tryWrite(Slice.of(new byte[maxBytes + 1]))).isFalse();
    assertThat(writer.tryWrite(Slice.of(new byte[maxBytes]))).isTrue();
  }

  @Test
  void refusesMessageAboveEitherWindow() throws Http2Exception {
    setWindowBytes(stream, PAYLOAD_BYTES - 1);
    assertThat(writer.tryWrite(MESSAGE)).isFalse();
    setWindowBytes(stream, PAYLOAD_BYTES);
    setWindowBytes(connectionStream, PAYLOAD_BYTES - 1);
    assertThat(writer.tryWrite(MESSAGE)).isFalse();
    setWindowBytes(connectionStream, PAYLOAD_BYTES);
    assertThat(writer.tryWrite(MESSAGE)).isTrue();
  }

  @Test
  void doesNotOvertakeMessageInWriteQueue() {
    writer.recordQueuedMessage();
    assertThat(writer.tryWrite(MESSAGE)).isFalse();
    channel.runPendingTasks();
    assertThat(writer.tryWrite(MESSAGE)).isTrue();
  }

  @Test
  void doesNotOvertakeMessageInFlowController() {
    http2.encoder().writeData(context, 3, Unpooled.copyInt(1), 0, false, context.newPromise());
    assertThat(writer.tryWrite(MESSAGE)).isFalse();
  }

  @Test
  void refusesMessageWhileSocketHasUnsentBytes() {
    channel.pipeline().context(EmptyFlushFilter.class).write(Unpooled.copyInt(1));
    assertThat(writer.tryWrite(MESSAGE)).isFalse();
  }

  @Test
  void sendsMessageAfterPingThroughGrpc() {
    http2.encoder().writePing(context, true, 1, context.newPromise());
    channel.flush();
    assertThat(writer.tryWrite(MESSAGE)).isFalse();
    drainQueue();
    assertThat(writer.tryWrite(MESSAGE)).isTrue();
  }

  @Test
  void refusesMessageOfClosedStream() {
    stream.close();
    assertThat(writer.tryWrite(MESSAGE)).isFalse();
  }

  private void drainQueue() {
    channel.flush();
    writer.recordQueuedMessage();
    channel.runPendingTasks();
    channel.releaseOutbound();
  }

  private int getWindowBytes(Http2Stream target) {
    return http2.encoder().flowController().windowSize(target);
  }

  private void setWindowBytes(Http2Stream target, int byteCount) throws Http2Exception {
    http2
        .encoder()
        .flowController()
        .incrementWindowSize(target, byteCount - getWindowBytes(target));
  }
}
