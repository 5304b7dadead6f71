package io.raftgraph.bolt.connection;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.raftgraph.bolt.codec.BoltFailure;
import io.raftgraph.bolt.codec.Chunks;
import io.raftgraph.bolt.codec.PackStreamWriter;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Collects a connection's responses and writes them in batches of whole messages. It blocks while
 * the previous batch is unsent. Owned by the connection's thread.
 */
final class Outbox {
  private static final int BATCH_BYTES = 32 << 10;
  private static final int INITIAL_BYTES = 2 << 10;
  private static final int SUCCESS_TAG = 0x70;
  private static final int RECORD_TAG = 0x71;
  private static final int IGNORED_TAG = 0x7E;
  private static final int FAILURE_TAG = 0x7F;

  private final Channel channel;
  private final Duration writeTimeout;
  private @Nullable ByteBuf batch;
  private volatile ChannelFuture lastWrite;

  /** Whether a request has been taken, and has no {@code SUCCESS}, {@code FAILURE} or the like. */
  private boolean isResponseDue;

  Outbox(Channel channel, Duration writeTimeout) {
    this.channel = channel;
    this.writeTimeout = writeTimeout;
    this.lastWrite = channel.newSucceededFuture();
  }

  /** See {@link PackStreamWriter#encodeMessage(LongConsumer, int, Object...)}. */
  static byte[] encodeRecord(List<Object> values, LongConsumer checkSize) {
    return PackStreamWriter.encodeMessage(checkSize, RECORD_TAG, values);
  }

  void markResponseDue() {
    isResponseDue = true;
  }

  boolean isResponseDue() {
    return isResponseDue;
  }

  void sendSuccess(Map<String, ?> metadata) {
    sendSummary(PackStreamWriter.encodeMessage(SUCCESS_TAG, metadata));
  }

  void sendFailure(BoltFailure failure) {
    sendSummary(
        PackStreamWriter.encodeMessage(
            FAILURE_TAG,
            Map.of("code", failure.getCode(), "message", String.valueOf(failure.getMessage()))));
  }

  void sendIgnored() {
    sendSummary(PackStreamWriter.encodeMessage(IGNORED_TAG));
  }

  void sendMessage(byte[] message) {
    if (message.length > 2 * BATCH_BYTES) {
      flush();
      batch = Chunks.wrapMessage(message);
    } else {
      batch = batch == null ? Unpooled.buffer(INITIAL_BYTES) : batch;
      Chunks.writeMessage(message, batch);
    }
    if (batch.readableBytes() >= BATCH_BYTES) {
      flush();
    }
  }

  /** Starts to write the collected responses, and waits for that if they are large. */
  void flush() {
    ByteBuf output = batch;
    if (output != null) {
      batch = null;
      boolean isOversized = output.readableBytes() > 2 * BATCH_BYTES;
      awaitLastWrite();
      lastWrite = channel.writeAndFlush(output).addListener(ChannelFutureListener.CLOSE_ON_FAILURE);
      if (isOversized) {
        // The caller still counts the record's memory.
        awaitLastWrite();
      }
    }
  }

  void flushAndClose() {
    flush();
    awaitLastWrite();
    channel.close();
  }

  /** Thread-safe. */
  boolean isWriting() {
    return !lastWrite.isDone();
  }

  private void sendSummary(byte[] message) {
    isResponseDue = false;
    sendMessage(message);
  }

  private void awaitLastWrite() {
    if (!lastWrite.awaitUninterruptibly(writeTimeout.toMillis())) {
      // Bypasses TLS, whose shutdown would wait for the same client.
      channel.eventLoop().execute(() -> channel.unsafe().close(channel.newPromise()));
      lastWrite.awaitUninterruptibly();
    }
  }
}
