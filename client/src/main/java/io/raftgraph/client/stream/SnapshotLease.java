package io.raftgraph.client.stream;

import com.google.protobuf.InvalidProtocolBufferException;
import io.raftgraph.protocol.v1.ConsumerGroupsGrpc;
import io.raftgraph.protocol.v1.RenewSnapshotRequest;
import io.raftgraph.protocol.v1.StreamBatch;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the snapshot of one shard while the handler needs it. A node keeps it only while sending,
 * and the handler can spend many leases on the batches that the consumer buffers.
 */
final class SnapshotLease {
  private static final int RENEWALS_PER_LEASE = 6;
  private static final long MIN_RENEWAL_INTERVAL_MS = 100;

  private final ConsumerContext context;
  private final GroupCalls calls;

  /** Null while no renewal is scheduled. */
  private @Nullable RenewSnapshotRequest currentRequest;

  SnapshotLease(ConsumerContext context) {
    this.context = context;
    this.calls = new GroupCalls(context);
  }

  /** Renews the snapshot that the first batch of a stream names, if any. */
  void startRenewals(byte[] response, int offset, int length) {
    StreamBatch firstBatch;
    try {
      firstBatch = StreamBatch.parser().parseFrom(response, offset, length);
    } catch (InvalidProtocolBufferException e) {
      context.onFailure().accept(e);
      return;
    }
    if (firstBatch.getSnapshotLeaseMs() > 0) {
      currentRequest = RenewSnapshotRequest.newBuilder().setToken(firstBatch.getToken()).build();
      scheduleRenewal(
          currentRequest,
          Math.max(MIN_RENEWAL_INTERVAL_MS, firstBatch.getSnapshotLeaseMs() / RENEWALS_PER_LEASE));
    }
  }

  void stopRenewals() {
    currentRequest = null;
  }

  /** A failure needs no handling: the next renewal uses another node. */
  @SuppressWarnings("ReferenceEquality") // An equal request of a later stream has its own timer.
  private void scheduleRenewal(RenewSnapshotRequest request, long intervalMs) {
    context.schedule(
        intervalMs,
        () -> {
          if (request == currentRequest) {
            calls.call(
                ConsumerGroupsGrpc.getRenewSnapshotMethod(), request, response -> {}, error -> {});
            scheduleRenewal(request, intervalMs);
          }
        });
  }
}
