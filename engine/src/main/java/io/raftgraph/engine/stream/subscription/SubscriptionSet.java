package io.raftgraph.engine.stream.subscription;

import io.raftgraph.graph.store.Slice;
import io.raftgraph.protocol.EncodedStreams;
import io.raftgraph.protocol.RaftGraphException;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.ErrorDetail;
import io.raftgraph.protocol.v1.SubscribeManyRequest;
import io.raftgraph.protocol.v1.SubscribeRequest;
import io.raftgraph.protocol.v1.SubscriptionCommand;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/**
 * The subscriptions of one {@code SubscribeMany} call. Each has its own credit, and they share the
 * call's transport in round robin. Confined to the loop that created it.
 */
public final class SubscriptionSet {
  /** No call sends this much, and adding a command's credit to it cannot overflow. */
  private static final long UNLIMITED_CREDIT_BYTES = Long.MAX_VALUE / 2;

  private final StreamService service;
  private final LingerTimer lingerTimer;
  private final ResponseBuffer responseBuffer;
  private final StreamSubscriber transport;
  private final ResponseSender sender;
  private final Map<Long, Member> membersById = new LinkedHashMap<>();

  /** The members that wait for the transport, oldest first. */
  private final SequencedSet<Member> blockedMembers = new LinkedHashSet<>();

  private boolean hasLastRequest;

  SubscriptionSet(
      StreamService service,
      LingerTimer lingerTimer,
      ResponseBuffer responseBuffer,
      StreamSubscriber transport) {
    this.service = service;
    this.lingerTimer = lingerTimer;
    this.responseBuffer = responseBuffer;
    this.transport = transport;
    this.sender = new ResponseSender(service.getLoop(), transport);
  }

  /**
   * Executes the commands of {@code request}. An invalid {@code open} fails only its subscription.
   *
   * @throws RaftGraphException if {@code request} violates the protocol; the caller must then
   *     cancel this set
   */
  public void executeCommands(SubscribeManyRequest request) {
    if (request.getCommandsCount() > EncodedStreams.MAX_COMMAND_COUNT) {
      throw new RaftGraphException(
          ErrorCode.LIMIT_EXCEEDED,
          "commands has more than "
              + EncodedStreams.MAX_COMMAND_COUNT
              + " values; split the request");
    }
    request.getCommandsList().forEach(this::executeCommand);
  }

  /** Closes the transport as soon as no subscription is open. */
  public void finishRequests() {
    hasLastRequest = true;
    closeIfFinished();
  }

  /** Reports that the transport may have become ready. */
  public void resume() {
    while (!blockedMembers.isEmpty() && transport.isReady()) {
      blockedMembers.removeFirst().subscription.resume();
    }
  }

  /** Ends all subscriptions. The transport is not called after this returns. Idempotent. */
  public void cancel() {
    membersById.values().forEach(member -> member.subscription.cancel());
    membersById.clear();
    blockedMembers.clear();
    service.onSetClosed(this);
    responseBuffer.flush();
  }

  void sendKeepaliveIfDue() {
    if (sender.isKeepaliveDue()) {
      responseBuffer.beginResponse(sender);
    }
  }

  private void executeCommand(SubscriptionCommand command) {
    Member member = membersById.get(command.getSubscriptionId());
    long creditBytes = Integer.toUnsignedLong(command.getCreditBytes());
    if (command.hasOpen()) {
      if (member != null) {
        throw new RaftGraphException(
            ErrorCode.INVALID_ARGUMENT,
            "subscription_id "
                + Long.toUnsignedString(member.id)
                + " is already open in this call");
      }
      member =
          new Member(
              command.getSubscriptionId(),
              command.getOpen(),
              creditBytes == 0 ? UNLIMITED_CREDIT_BYTES : creditBytes);
      membersById.put(member.id, member);
      service.startSubscription(member.subscription);
    } else if (member != null && command.getCancel()) {
      member.subscription.cancel();
      removeMember(member);
    } else if (member != null) {
      member.creditBytes = Math.min(UNLIMITED_CREDIT_BYTES, member.creditBytes + creditBytes);
      member.subscription.resume();
    }
  }

  private void removeMember(Member member) {
    membersById.remove(member.id);
    blockedMembers.remove(member);
    closeIfFinished();
  }

  private void closeIfFinished() {
    if (hasLastRequest && membersById.isEmpty()) {
      service.onSetClosed(this);
      responseBuffer.flush();
      transport.onClose(null);
    }
  }

  /** The transport of one subscription. */
  private final class Member implements StreamSubscriber {
    final long id;
    final Subscription subscription;
    long creditBytes;

    Member(long id, SubscribeRequest request, long creditBytes) {
      this.id = id;
      this.creditBytes = creditBytes;
      this.subscription = new Subscription(service, lingerTimer, request, this);
    }

    @Override
    public boolean isReady() {
      if (creditBytes > 0 && !transport.isReady()) {
        blockedMembers.add(this);
        return false;
      }
      return creditBytes > 0;
    }

    @Override
    public void markActive() {
      sender.markActive();
    }

    @Override
    public void onBatch(Slice batch) {
      creditBytes -= responseBuffer.appendBatch(sender, id, batch);
    }

    @Override
    public void onClose(@Nullable ErrorDetail error) {
      if (error != null) {
        onBatch(StreamService.encodeErrorBatch(error));
      }
      removeMember(this);
    }
  }
}
