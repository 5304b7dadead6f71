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
import java.util.concurrent.Executor;

/**
 * The {@code SubscribeMany} call that carries all of a consumer's subscriptions on one node. It
 * ends with its last subscription. Confined to the client's I/O thread.
 */
final class NodeCall extends ClientCall.Listener<byte[]> {
  private final Executor ioExecutor;
  private final Channel channel;
  private final ClientCall<SubscribeManyRequest, byte[]> call;
  private final Map<Long, ShardSubscription> subscriptionsById = new HashMap<>();
  private final SubscribeManyRequest.Builder unsentRequest = SubscribeManyRequest.newBuilder();
  private final WireReader batchReader = new WireReader();
  private long nextSubscriptionId;
  private long lastMessageNs = System.nanoTime();
  private boolean isClosed;

  NodeCall(Executor ioExecutor, Channel channel) {
    this.ioExecutor = ioExecutor;
    this.channel = channel;
    call = channel.newCall(EncodedStreams.SUBSCRIBE_MANY_METHOD, CallOptions.DEFAULT);
    call.start(this, new Metadata());
    // The credits of the subscriptions bound what the node sends.
    call.request(Integer.MAX_VALUE);
  }

  boolean isClosed() {
    return isClosed;
  }

  long getLastMessageNs() {
    return lastMessageNs;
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
    lastMessageNs = System.nanoTime();
    WireReader reader = new WireReader(response);
    while (reader.hasRemaining()) {
      int tag = reader.readVarint32();
      if (WireFormat.getTagFieldNumber(tag) == SubscribeManyResponse.BATCHES_FIELD_NUMBER) {
        int length = reader.readVarint32();
        routeBatch(response, reader.skip(length), length);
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
