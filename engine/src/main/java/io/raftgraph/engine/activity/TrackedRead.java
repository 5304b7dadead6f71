package io.raftgraph.engine.activity;

import io.raftgraph.engine.runtime.RequestContext;
import io.raftgraph.engine.runtime.RequestStage;
import io.raftgraph.engine.runtime.SharedRound;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.protocol.compact.CompactMessage;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.ErrorDetail;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The context of a read that {@link RunningReads} lists. A cancellation answers the client at once.
 * The read itself stops at its next step, and whatever it then answers is dropped.
 */
final class TrackedRead implements RequestContext {
  private final RunningReads owner;
  private final RequestContext client;
  final String method;
  final long sequence;
  final long startNs;

  List<Slice> startIds = List.of();
  long edgeCount;

  /** The part of {@link #edgeCount} that {@link RecentLoad} has counted. */
  long countedEdgeCount;

  // The neighbors in the owner's list.
  @Nullable TrackedRead older;
  @Nullable TrackedRead newer;

  private boolean isRunning = true;
  private boolean isCancelledByOperator;

  TrackedRead(
      RunningReads owner, RequestContext client, String method, long sequence, long startNs) {
    this.owner = owner;
    this.client = client;
    this.method = method;
    this.sequence = sequence;
    this.startNs = startNs;
  }

  void cancel(ErrorDetail error) {
    fail(error);
    isCancelledByOperator = true;
  }

  /** Removes the read from the list, unless it has already ended. */
  void markEnded(@Nullable ErrorCode errorCode, int responseBytes) {
    if (isRunning) {
      isRunning = false;
      owner.removeRead(this, errorCode, responseBytes);
    }
  }

  @Override
  public @Nullable SharedRound getSharedRound() {
    return client.getSharedRound();
  }

  @Override
  public void respond(byte[] encodedResponse, int offset, int length) {
    if (!isCancelledByOperator) {
      markEnded(null, length);
      client.respond(encodedResponse, offset, length);
    }
  }

  @Override
  public void respondCompact(CompactMessage response) {
    if (!isCancelledByOperator) {
      markEnded(null, response.decodedLength());
      client.respondCompact(response);
    }
  }

  @Override
  public void fail(ErrorDetail error) {
    if (!isCancelledByOperator) {
      markEnded(error.getCode(), 0);
      client.fail(error);
    }
  }

  @Override
  public boolean isCancelled() {
    return isCancelledByOperator || client.isCancelled();
  }

  @Override
  public boolean mayBeCancelled() {
    return isCancelledByOperator || client.mayBeCancelled();
  }

  @Override
  public void setStartIds(List<Slice> encodedIds) {
    startIds = encodedIds;
  }

  @Override
  public void countExaminedEdges(long count) {
    edgeCount += count;
  }

  @Override
  public String getPrincipal() {
    return client.getPrincipal();
  }

  @Override
  public int getMaxWriteBytes() {
    return client.getMaxWriteBytes();
  }

  @Override
  public long getDeadlineTimeMs() {
    return client.getDeadlineTimeMs();
  }

  @Override
  public boolean isRackLocal() {
    return client.isRackLocal();
  }

  @Override
  public void beginStage(RequestStage stage) {
    client.beginStage(stage);
  }

  @Override
  public void attributeTime(RequestStage stage, long durationNs) {
    client.attributeTime(stage, durationNs);
  }
}
