package io.raftgraph.server.stream;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.DefaultLastHttpContent;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.raftgraph.engine.stream.subscription.StreamSubscriber;
import io.raftgraph.engine.stream.subscription.Subscription;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.protocol.ResumeToken;
import io.raftgraph.protocol.v1.Change;
import io.raftgraph.protocol.v1.ErrorDetail;
import io.raftgraph.protocol.v1.SnapshotRow;
import io.raftgraph.protocol.v1.StreamBatch;
import io.raftgraph.protocol.v1.SubscribeRequest;
import io.raftgraph.server.api.SendBudget;
import io.raftgraph.server.http.HttpResponses;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends one subscription as a chunked HTTP response. Batches are converted to JSON one at a time,
 * off the event loop, and the next is fetched when the socket has taken the previous one.
 */
public final class HttpSubscriber implements StreamSubscriber {
  private static final Logger LOG = LoggerFactory.getLogger(HttpSubscriber.class);

  private interface Lines {
    void writeTo(StreamLineWriter writer) throws IOException;
  }

  private final Channel channel;
  private final int shard;
  private final StreamReservation reservation;

  /** The first is being converted or written. One fetch gives at most three. */
  private final ArrayDeque<byte[]> unsentBatches = new ArrayDeque<>();

  private @Nullable Subscription subscription;
  private @Nullable LastHttpContent lastContent;
  private boolean hasSentHeaders;

  /** The token of the last converted batch. Used only by the running conversion. */
  private String precedingToken = "";

  private HttpSubscriber(Channel channel, int shard, SendBudget budget) {
    this.reservation = new StreamReservation(budget);
    this.channel = channel;
    this.shard = shard;
  }

  /** Implements {@link HttpStreamHandler}. */
  public static void openStream(Channel channel, QueryStringDecoder uri, SendBudget budget) {
    SubscribeRequest request = StreamQuery.parseRequest(uri);
    HttpSubscriber subscriber = new HttpSubscriber(channel, request.getShard(), budget);
    Subscription subscription = GrpcStream.getStreamService().subscribe(request, subscriber);
    subscriber.subscription = subscription;
    channel.closeFuture().addListener(_ -> subscription.cancel());
  }

  @Override
  public boolean isReady() {
    return unsentBatches.isEmpty();
  }

  @Override
  public void onBatch(Slice batch) {
    if (lastContent != null) {
      return;
    }
    if (!reservation.tryReserve(batch.length())) {
      requireNonNull(subscription).cancel();
      onClose(StreamReservation.REFUSAL);
      return;
    }
    if (!hasSentHeaders) {
      hasSentHeaders = true;
      channel.write(createHeaders());
    }
    unsentBatches.add(batch.toByteArray());
    if (unsentBatches.size() == 1) {
      sendNextContent();
    }
  }

  @Override
  public void onClose(@Nullable ErrorDetail error) {
    if (lastContent != null) {
      return;
    }
    lastContent = error == null ? LastHttpContent.EMPTY_LAST_CONTENT : createErrorContent(error);
    if (unsentBatches.isEmpty()) {
      sendNextContent();
    }
  }

  private void sendNextContent() {
    byte[] batch = unsentBatches.peek();
    if (batch == null) {
      reservation.releaseAll();
    }
    if (batch != null) {
      CompletableFuture.supplyAsync(
              () -> encodeLines(writer -> writeBatch(writer, StreamBatch.parseFrom(batch))))
          .whenCompleteAsync(this::sendLines, channel.eventLoop());
    } else if (lastContent != null) {
      channel.writeAndFlush(lastContent).addListener(ChannelFutureListener.CLOSE);
    } else if (subscription != null) {
      subscription.resume();
    }
  }

  private void sendLines(ByteBuf lines, @Nullable Throwable failure) {
    if (failure != null) {
      LOG.error("shard {}: cannot convert a stream batch to JSON", shard, failure);
      reservation.releaseAll();
      channel.close();
      return;
    }
    // The lines replace the batch while they wait for the client.
    unsentBatches.remove();
    unsentBatches.addFirst(new byte[0]);
    channel
        .writeAndFlush(new DefaultHttpContent(lines))
        .addListener(ChannelFutureListener.CLOSE_ON_FAILURE)
        .addListener(
            _ -> {
              unsentBatches.remove();
              sendNextContent();
            });
  }

  private void writeBatch(StreamLineWriter writer, StreamBatch batch) throws IOException {
    switch (batch.getType()) {
      case CHANGES -> {
        ResumeToken start = ResumeToken.decode(precedingToken);
        for (Change change : batch.getChangesList()) {
          boolean isLast = change.getSequence() == batch.getLastSequence();
          writer.writeChange(
              shard,
              isLast ? batch.getToken() : start.advanceTo(change.getSequence()).encode(),
              change);
        }
      }
      case SNAPSHOT_ROWS -> {
        for (SnapshotRow row : batch.getRowsList()) {
          writer.writeRow(shard, row);
        }
      }
      default -> writer.writeMarker(shard, batch.getToken(), batch.getType());
    }
    precedingToken = batch.getToken();
  }

  /** Before the first line, the error also sets the HTTP status. */
  private LastHttpContent createErrorContent(ErrorDetail error) {
    ByteBuf line = encodeLines(writer -> writer.writeError(error));
    if (hasSentHeaders) {
      return new DefaultLastHttpContent(line);
    }
    FullHttpResponse template = HttpResponses.createError(error);
    FullHttpResponse response = template.replace(line);
    template.release();
    HttpUtil.setContentLength(response, line.readableBytes());
    HttpUtil.setKeepAlive(response, false);
    return response;
  }

  private static HttpResponse createHeaders() {
    HttpResponse response = new DefaultHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.OK);
    response
        .headers()
        .set(HttpHeaderNames.CONTENT_TYPE, "application/x-ndjson")
        .set(HttpHeaderNames.CACHE_CONTROL, HttpHeaderValues.NO_STORE)
        .set("x-content-type-options", "nosniff");
    HttpUtil.setTransferEncodingChunked(response, true);
    HttpUtil.setKeepAlive(response, false);
    return response;
  }

  private static ByteBuf encodeLines(Lines lines) {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    try {
      StreamLineWriter writer = new StreamLineWriter(output);
      lines.writeTo(writer);
      writer.flush();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return Unpooled.wrappedBuffer(output.toByteArray());
  }
}
