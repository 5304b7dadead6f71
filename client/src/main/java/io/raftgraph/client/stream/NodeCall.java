package io.raftgraph.client.stream;

import com.google.protobuf.WireFormat;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.Metadata;
import io.grpc.Status;
import io.raftgraph.protocol.EncodedStreams;
import io.raftgraph.protocol.RaftGraphException;
import io.raftgraph.protocol.v1.StreamBatch;
import io.raftgraph.protocol.v1.SubscribeManyRequest;
import io.raftgraph.protocol.v1.SubscribeManyResponse;
import io.raftgraph.protocol.v1.SubscribeRequest;
import io.raftgraph.protocol.v1.SubscriptionCommand;
import io.raftgraph.protocol.wire.WireReader;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/**
 * The {@code SubscribeMany} call that carries all of a consumer's subscriptions on one node. It
 * ends with its last subscription, or when a response is overdue. Confined to the client's I/O
 * thread.
 */
final class NodeCall extends ClientCall.Listener<byte[]> {
  /** Includes the handshakes of TCP and TLS. */
  private static final long FIRST_RESPONSE_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(1);

  /** After a pause of this process, the I/O thread reads its sockets before a timeout counts. */
  private static final long CONFIRMATION_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(20);

  /** A response can state a shorter interval than the one for which the timer was set. */
  private static final long MAX_CHECK_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(350);

  private final ScheduledExecutorService ioExecutor;
  private final SilenceHistory silenceHistory;
  private final Channel channel;
  private final ClientCall<SubscribeManyRequest, byte[]> call;
  private final Map<Long, ShardSubscription> subscriptionsById = new HashMap<>();
  private final SubscribeManyRequest.Builder unsentRequest = SubscribeManyRequest.newBuilder();
  private final WireReader batchReader = new WireReader();
  private long nextSubscriptionId;
  private long responseDueNs = System.nanoTime() + FIRST_RESPONSE_TIMEOUT_NS;
  private boolean isOverdue;
  private boolean isClosed;

  NodeCall(ScheduledExecutorService ioExecutor, Channel channel, SilenceHistory silenceHistory) {
    this.silenceHistory = silenceHistory;
    this.ioExecutor = ioExecutor;
    this.channel = channel;
    call = channel.newCall(EncodedStreams.SUBSCRIBE_MANY_METHOD, CallOptions.DEFAULT);
    call.start(this, new Metadata());
    // The credits of the subscriptions bound what the node sends.
    call.request(Integer.MAX_VALUE);
    checkSilence();
  }

  boolean isClosed() {
    return isClosed;
  }

  /** Starts to pass the batches of {@code request} to {@code subscription}, and returns its id. */
  long openSubscription(ShardSubscription subscription, SubscribeRequest request, int creditBytes) {
    long id = nextSubscriptionId++;
    subscriptionsById.put(id, subscription);
    sendCommand(
        SubscriptionCommand.newBuilder()
            .setSubscriptionId(id)
            .setOpen(request)
            .setCreditBytes(creditBytes));
    return id;
  }

  void addCredit(long id, int creditBytes) {
    sendCommand(SubscriptionCommand.newBuilder().setSubscriptionId(id).setCreditBytes(creditBytes));
  }

  /** Ends the subscription {@code id}, which gets no further event. */
  void cancelSubscription(long id) {
    subscriptionsById.remove(id);
    if (subscriptionsById.isEmpty()) {
      isClosed = true;
      call.cancel("the consumer left this node", null);
    } else {
      sendCommand(SubscriptionCommand.newBuilder().setSubscriptionId(id).setCancel(true));
    }
  }

  @Override
  public void onMessage(byte[] response) {
    // gRPC counts even a demand of Integer.MAX_VALUE down.
    call.request(1);
    isOverdue = false;
    WireReader reader = new WireReader(response);
    while (reader.hasRemaining()) {
      int tag = reader.readVarint32();
      if (WireFormat.getTagFieldNumber(tag) == SubscribeManyResponse.BATCHES_FIELD_NUMBER) {
        int length = reader.readVarint32();
        routeBatch(response, reader.skip(length), length);
      } else if (WireFormat.getTagFieldNumber(tag)
          == SubscribeManyResponse.NEXT_RESPONSE_MS_FIELD_NUMBER) {
        responseDueNs = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(reader.readVarint());
      } else {
        reader.skipField(tag);
      }
    }
  }

  @Override
  public void onClose(Status status, Metadata trailers) {
    if (!isClosed) {
      isClosed = true;
      RaftGraphException error =
          ConsumerContext.convertFailure(status.asRuntimeException(trailers), channel);
      List.copyOf(subscriptionsById.values())
          .forEach(subscription -> subscription.onCallFailure(error));
    }
  }

  private void checkSilence() {
    if (isClosed) {
      return;
    }
    long nowNs = System.nanoTime();
    long remainingNs = responseDueNs + silenceHistory.getGracePeriodNs(nowNs) - nowNs;
    if (remainingNs > 0 || !isOverdue) {
      isOverdue = remainingNs <= 0;
      long delayNs =
          isOverdue ? CONFIRMATION_DELAY_NS : Math.min(remainingNs, MAX_CHECK_INTERVAL_NS);
      ioExecutor.schedule(this::checkSilence, delayNs, TimeUnit.NANOSECONDS);
      return;
    }
    isClosed = true;
    silenceHistory.recordTimeout(nowNs);
    call.cancel("a response is overdue", null);
    ConsumerContext.replaceConnection(channel);
    List.copyOf(subscriptionsById.values()).forEach(ShardSubscription::onCallTimeout);
  }

  private void routeBatch(byte[] response, int offset, int length) {
    long id =
        BatchDispatcher.findVarintField(
            batchReader.wrap(response, offset, length), StreamBatch.SUBSCRIPTION_ID_FIELD_NUMBER);
    ShardSubscription subscription = subscriptionsById.get(id);
    if (subscription != null) {
      subscription.onBatch(response, offset, length);
    }
  }

  /** The commands of one iteration of the I/O thread share a request. */
  private void sendCommand(SubscriptionCommand.Builder command) {
    int commandCount = unsentRequest.addCommands(command).getCommandsCount();
    if (commandCount == 1) {
      ioExecutor.execute(this::flushCommands);
    } else if (commandCount == EncodedStreams.MAX_COMMAND_COUNT) {
      flushCommands();
    }
  }

  private void flushCommands() {
    if (!isClosed && unsentRequest.getCommandsCount() > 0) {
      call.sendMessage(unsentRequest.build());
    }
    unsentRequest.clear();
  }
}
