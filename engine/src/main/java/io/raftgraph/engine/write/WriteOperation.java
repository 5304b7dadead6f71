package io.raftgraph.engine.write;

import static java.util.Objects.requireNonNull;

import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.runtime.RequestContext;
import io.raftgraph.engine.runtime.RequestStage;
import io.raftgraph.engine.wire.MessageType;
import io.raftgraph.graph.mutation.ResultReader;
import io.raftgraph.graph.outcome.RequestIdentity;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.protocol.Bookmark;
import io.raftgraph.protocol.Errors;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.ErrorDetail;
import io.raftgraph.protocol.v1.MutationResult;
import io.raftgraph.protocol.v1.WriteResponse;
import io.raftgraph.protocol.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One write request on its coordinator: calls the deciding shards and combines their answers. */
final class WriteOperation {
  private static final long RETRY_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(20);

  private final WriteCoordinator coordinator;
  private final RequestContext context;
  private final Slice origin;
  private final List<ShardPart> parts = new ArrayList<>(1);
  private final ShardPart[] partsByMutation;
  private final Bookmark.Encoder bookmark = new Bookmark.Encoder();
  private @Nullable RequestIdentity identity;
  private AttemptTime attemptTime = AttemptTime.EXPIRED;
  private long deadlineNs;
  private long writerId;
  private long writerEpoch;
  private int completedCount;
  private boolean isDuplicate;
  private boolean isIdReused;
  private boolean awaitsInHalves;
  private MessageType callType = MessageType.SHARD_WRITE;

  WriteOperation(
      WriteCoordinator coordinator, RequestContext context, Slice origin, int mutationCount) {
    this.origin = origin;
    this.coordinator = coordinator;
    this.context = context;
    this.partsByMutation = new ShardPart[mutationCount];
  }

  ShardPart addPart(int shard, int capacityBytes) {
    parts.add(new ShardPart(this, shard, capacityBytes));
    return parts.getLast();
  }

  List<ShardPart> getParts() {
    return parts;
  }

  void assignMutation(int index, ShardPart part) {
    partsByMutation[index] = part;
  }

  int getByteCount() {
    int byteCount = 0;
    for (ShardPart part : parts) {
      byteCount += part.getByteCount();
    }
    return byteCount;
  }

  void setWriter(long writerId, long writerEpoch) {
    this.writerId = writerId;
    this.writerEpoch = writerEpoch;
  }

  void setAwaitsInHalves(boolean awaitsInHalves) {
    this.awaitsInHalves = awaitsInHalves;
  }

  void setIdentity(RequestIdentity identity, AttemptTime attemptTime, long deadlineNs) {
    this.identity = identity;
    this.attemptTime = attemptTime;
    this.deadlineNs = deadlineNs;
  }

  /**
   * With {@code isIdReused}, the shards apply nothing but still report a remembered outcome: this
   * may be the retry of a request that was applied while its id could not be claimed.
   */
  void callShards(boolean isIdReused) {
    context.beginStage(RequestStage.COMMIT);
    this.isIdReused = isIdReused;
    bookmark.begin(coordinator.getLoop().getTopology().getBookmarkHistoryId());
    for (ShardPart part : parts) {
      callLeader(part);
    }
  }

  /** Replaces {@link #callShards} if the only part is in the home shard of the request's id. */
  void callHomeShard() {
    callType = MessageType.CLAIM_AND_WRITE;
    callShards(false);
  }

  long getDeadlineNs() {
    return deadlineNs;
  }

  /** Replaces {@link #callShards} if the claim has failed. */
  void refuseRequest(ErrorDetail error) {
    coordinator.onCompleted(this);
    context.fail(error);
  }

  /** Calls for {@code part} again after a delay; returns false if the deadline is too near. */
  boolean scheduleRetry(ShardPart part) {
    EngineLoop loop = coordinator.getLoop();
    if (deadlineNs - loop.getNowNs() < 4 * RETRY_DELAY_NS || context.isCancelled()) {
      return false;
    }
    loop.schedule(RETRY_DELAY_NS, () -> callLeader(part));
    return true;
  }

  void writeCallHeader(WireWriter output) {
    long remainingNs = Math.max(0, deadlineNs - coordinator.getLoop().getNowNs());
    new ShardWriteHeader(
            requireNonNull(identity),
            isIdReused,
            awaitsInHalves,
            attemptTime,
            origin,
            TimeUnit.NANOSECONDS.toMillis(remainingNs),
            writerId,
            writerEpoch)
        .encode(output);
  }

  void recordReply(ShardPart part, ShardWriteReply.Saved reply) {
    // Shards order concurrent copies of a request differently. One shard decides, so that exactly
    // one copy is not a duplicate.
    isDuplicate |= reply.isDuplicate() && part.getShard() == parts.getFirst().getShard();
    context.attributeTime(
        RequestStage.IN_HALF, TimeUnit.MICROSECONDS.toNanos(reply.inHalfWaitUs()));
    long[] pairs = reply.bookmarkPairs();
    for (int index = 0; index < pairs.length; index += 2) {
      bookmark.addIndex((int) pairs[index], pairs[index + 1]);
    }
  }

  /** Converts an index among the mutations of {@code part} to an index in the request. */
  int getRequestIndex(ShardPart part, int partIndex) {
    return IntStream.range(0, partsByMutation.length)
        .filter(index -> partsByMutation[index].getShard() == part.getShard())
        .skip(partIndex)
        .findFirst()
        .orElseThrow();
  }

  ErrorDetail explainFailure(int shard, ErrorDetail failure) {
    return coordinator.getCapacity().explainFailure(shard, failure);
  }

  void onPartCompleted() {
    if (++completedCount < parts.size()) {
      return;
    }
    coordinator.onCompleted(this);
    ErrorDetail worstError = null;
    boolean isAnyApplied = false;
    for (ShardPart part : parts) {
      ErrorDetail error = part.getError();
      if (error == null) {
        isAnyApplied = true;
      } else if (worstError == null || getPrecedence(error) > getPrecedence(worstError)) {
        worstError = error;
      }
    }
    if (worstError == null) {
      respond();
    } else if (isAnyApplied) {
      context.fail(createPartialError(worstError));
    } else if (worstError.getCode() == ErrorCode.OUTCOME_UNKNOWN
        && attemptTime.equals(AttemptTime.EXPIRED)) {
      context.fail(Errors.EXPIRED_ATTEMPT_REFUSAL);
    } else {
      context.fail(worstError);
    }
  }

  private void callLeader(ShardPart part) {
    coordinator.getLoop().getCalls().callLeader(part.getShard(), callType, deadlineNs, part);
  }

  private void respond() {
    WireWriter output = coordinator.getResponseBuffer().clear();
    for (ShardPart part : partsByMutation) {
      ResultReader result = part.readNextResult();
      int start = output.beginDelimitedField(WriteResponse.RESULTS_FIELD_NUMBER);
      output.writeVarintField(MutationResult.OUTCOME_FIELD_NUMBER, result.outcome().getNumber());
      output.writeVarintField(MutationResult.SHARD_FIELD_NUMBER, part.getShard());
      output.writeVarintField(MutationResult.VERSION_FIELD_NUMBER, result.version());
      output.endDelimited(start);
    }
    if (isDuplicate) {
      output.writeVarintField(WriteResponse.DUPLICATE_FIELD_NUMBER, 1);
    }
    output.writeDelimitedTag(WriteResponse.BOOKMARK_FIELD_NUMBER).writeBytes(bookmark.toUtf8());
    output.writeVarintField(
        WriteResponse.CLUSTER_TIME_MS_FIELD_NUMBER, coordinator.getClusterTimeMs());
    context.respond(output.array(), 0, output.size());
  }

  private ErrorDetail createPartialError(ErrorDetail cause) {
    ErrorDetail.Builder detail =
        ErrorDetail.newBuilder()
            .setCode(ErrorCode.PARTIALLY_APPLIED)
            .setMessage(
                "only some shards applied their mutations; see results. %s: %s"
                    .formatted(cause.getCode(), cause.getMessage()));
    for (ShardPart part : partsByMutation) {
      MutationResult.Builder result = MutationResult.newBuilder().setShard(part.getShard());
      ErrorDetail error = part.getError();
      if (error != null) {
        result.setErrorCode(error.getCode());
      } else {
        ResultReader applied = part.readNextResult();
        result.setOutcome(applied.outcome()).setVersion(applied.version());
      }
      detail.addResults(result);
    }
    return detail.build();
  }

  /**
   * A final rejection ranks last, so it is the request's error only if it holds in every shard. A
   * shard that refused this attempt may have applied an earlier one.
   */
  private static int getPrecedence(ErrorDetail error) {
    if (error.getCode() == ErrorCode.OUTCOME_UNKNOWN) {
      return 2;
    }
    return Errors.isFinalRejection(error.getCode()) ? 0 : 1;
  }
}
