package io.raftgraph.engine.stream.group;

import io.raftgraph.engine.clock.ClusterClock;
import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.runtime.ShardCall;
import io.raftgraph.engine.stream.SnapshotCursor;
import io.raftgraph.engine.stream.StartTimeWait;
import io.raftgraph.engine.stream.StreamCalls;
import io.raftgraph.engine.stream.StreamErrors;
import io.raftgraph.engine.stream.snapshot.SnapshotPins;
import io.raftgraph.engine.wire.MessageType;
import io.raftgraph.engine.wire.proto.CreatePinRequest;
import io.raftgraph.engine.wire.proto.GroupEpochReply;
import io.raftgraph.engine.wire.proto.PositionCommand;
import io.raftgraph.protocol.Errors;
import io.raftgraph.protocol.RaftGraphException;
import io.raftgraph.protocol.ResumeToken;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.ErrorDetail;
import io.raftgraph.protocol.v1.SubscribeRequest;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/**
 * Turns the start fields of a {@link SubscribeRequest} into a position in one shard.
 *
 * @param onLogPinned receives the id of the pin of a start at EARLIEST; see {@code LogPins}
 */
public record StartResolver(
    EngineLoop loop,
    int shard,
    StartTimeWait timeWait,
    Consumer<ErrorDetail> onFailure,
    LongConsumer onLogPinned) {
  /** Well below the age of 1 s up to which a member without a session relies on its claim. */
  private static final long REPEATED_CLAIM_TIMEOUT_NS = TimeUnit.MILLISECONDS.toNanos(200);

  StartResolver(EngineLoop loop, ClusterClock clock, int shard, Consumer<ErrorDetail> onFailure) {
    this(loop, shard, new StartTimeWait(loop, clock), onFailure, _ -> {});
  }

  /** With a group, also fences earlier owners. */
  public void resolveStart(SubscribeRequest start, Consumer<ResumeToken> onResolved) {
    if (start.getGroup().isEmpty()) {
      resolveStartField(start, onResolved);
    } else if (StreamErrors.countStartFields(start) == 0) {
      Consumer<SubscribeRequest> onClaimed =
          position -> resolveGroupPosition(start, position, onResolved);
      claimShardIfNeeded(start, onClaimed, () -> repeatClaim(start, onClaimed));
    } else {
      Runnable onClaimed =
          () -> resolveStartField(start, token -> assignRun(start, token, onResolved));
      claimShardIfNeeded(start, _ -> onClaimed.run(), onClaimed);
    }
  }

  private void resolveStartField(SubscribeRequest start, Consumer<ResumeToken> onResolved) {
    if (!start.getToken().isEmpty()) {
      resolveToken(start, onResolved);
    } else if (start.hasFromTimeMs()) {
      long timeMs = start.getFromTimeMs();
      timeWait.awaitTime(
          timeMs,
          () ->
              findOnAnyReplica(
                  MessageType.FIND_TIME, output -> output.writeLong(timeMs), onResolved));
    } else {
      switch (start.getFrom()) {
        case EARLIEST -> pinEarliest(onResolved);
        case LATEST -> findLatest(onResolved);
        case SNAPSHOT -> openSnapshot(start.hasFollow() && !start.getFollow(), onResolved);
        default -> throw new IllegalArgumentException("start has no start field");
      }
    }
  }

  /**
   * Returns whether a group must resolve {@code start} when it is requested. The other starts are
   * left to each shard's next owner, because their tokens would expire soon.
   */
  static boolean dependsOnCallTime(SubscribeRequest start) {
    return start.hasFromTimeMs() || start.getFrom() == SubscribeRequest.From.LATEST;
  }

  public void findLatest(Consumer<ResumeToken> onResolved) {
    StreamCalls.callLeader(
        loop, shard, MessageType.FIND_LATEST, _ -> {}, readToken(onResolved), onFailure);
  }

  private void resolveToken(SubscribeRequest start, Consumer<ResumeToken> onResolved) {
    ResumeToken token;
    try {
      token = StreamErrors.decodeToken(shard, start.getToken());
      TokenFilters.checkFilter(token, start);
    } catch (RaftGraphException e) {
      onFailure.accept(e.getDetail());
      return;
    }
    onResolved.accept(token.advanceTo(start.getAfterSequence()));
  }

  private void findOnAnyReplica(
      MessageType type, Consumer<WireWriter> request, Consumer<ResumeToken> onResolved) {
    callAnyReplica(type, request, readToken(onResolved));
  }

  private void callAnyReplica(
      MessageType type, Consumer<WireWriter> request, Consumer<WireReader> onReply) {
    ShardCall call = ShardCall.of(request, onReply, onFailure);
    loop.getCalls().callAnyReplica(shard, type, loop.getNowNs() + StreamCalls.TIMEOUT_NS, call);
  }

  /** Only the leader is certain to have applied the last floor that precedes the pin. */
  private void pinEarliest(Consumer<ResumeToken> onResolved) {
    long pinId = loop.getRandom().nextLong();
    onLogPinned.accept(pinId);
    Consumer<ErrorDetail> startUnpinned =
        _ -> findOnAnyReplica(MessageType.FIND_EARLIEST, _ -> {}, onResolved);
    StreamCalls.callLeader(
        loop,
        shard,
        MessageType.CREATE_LOG_PIN,
        output -> output.writeLong(pinId),
        _ ->
            StreamCalls.callLeader(
                loop,
                shard,
                MessageType.FIND_EARLIEST,
                _ -> {},
                readToken(onResolved),
                startUnpinned),
        startUnpinned);
  }

  private void openSnapshot(boolean mustBeCurrent, Consumer<ResumeToken> onResolved) {
    long pinId = loop.getRandom().nextLong();
    // The pin may exist, and no consumer will learn its id. OVERLOADED means that it does not.
    Consumer<ErrorDetail> releaseAndFail =
        error -> {
          if (error.getCode() != ErrorCode.OVERLOADED) {
            SnapshotPins.requestRelease(loop, shard, pinId, () -> {}, _ -> {});
          }
          onFailure.accept(error);
        };
    StreamCalls.callLeader(
        loop,
        shard,
        MessageType.CREATE_PIN,
        output ->
            output.writeMessage(
                CreatePinRequest.newBuilder().setPinId(pinId).setCurrent(mustBeCurrent).build()),
        _ ->
            StreamCalls.callLeader(
                loop,
                shard,
                MessageType.FIND_SNAPSHOT,
                output -> output.writeLong(pinId),
                readToken(onResolved),
                releaseAndFail),
        releaseAndFail);
  }

  /**
   * A group's first position is saved before any change is delivered. Another subscription with the
   * same epoch may have saved one meanwhile, which then applies. A member discards its state at the
   * start of a snapshot, so each delivery of that start begins a run.
   */
  private void resolveGroupPosition(
      SubscribeRequest claim, SubscribeRequest position, Consumer<ResumeToken> onResolved) {
    GroupPositionCalls calls = createPositionCalls(claim);
    Consumer<ResumeToken> onSaved =
        token -> {
          if (token.isInSnapshot() && SnapshotCursor.decode(token).isAtStart()) {
            calls.sendToken(PositionCommand.Kind.BEGIN_RUN, token, onResolved);
          } else {
            onResolved.accept(token);
          }
        };
    resolveStartField(
        position,
        position.getToken().isEmpty()
            ? token -> calls.sendToken(PositionCommand.Kind.INITIALIZE, token, onSaved)
            : onSaved);
  }

  /**
   * Gives an owner's own start its run: a token keeps its run, a snapshot begins one, and any other
   * start continues that of the group's position.
   */
  private void assignRun(
      SubscribeRequest claim, ResumeToken token, Consumer<ResumeToken> onResolved) {
    if (!claim.getToken().isEmpty()) {
      onResolved.accept(token);
    } else if (token.isInSnapshot()) {
      createPositionCalls(claim).sendToken(PositionCommand.Kind.BEGIN_RUN, token, onResolved);
    } else {
      createPositionCalls(claim)
          .send(
              PositionCommand.Kind.VERIFY_CLAIM,
              SubscribeRequest.getDefaultInstance(),
              position ->
                  onResolved.accept(
                      position.getToken().isEmpty()
                          ? token
                          : token.withRun(ResumeToken.decode(position.getToken()).run())));
    }
  }

  /** An owner that only reconnects must not depend on the metadata group. */
  private void claimShardIfNeeded(
      SubscribeRequest claim, Consumer<SubscribeRequest> onClaimed, Runnable onAlreadyClaimed) {
    callAnyReplica(
        MessageType.GET_GROUP_EPOCH,
        output -> output.writeString(claim.getGroup()),
        body -> {
          GroupEpochReply reply = body.readMessage(GroupEpochReply.parser());
          long storedEpoch = reply.getEpoch();
          if (storedEpoch == claim.getEpoch()
              && reply.getFilterDigest() == GroupFilter.fromRequest(claim).computeDigest()) {
            onAlreadyClaimed.run();
          } else if (storedEpoch > claim.getEpoch()) {
            onFailure.accept(StreamErrors.createFencedError(shard, claim.getEpoch()));
          } else {
            claimShard(claim, StreamCalls.TIMEOUT_NS, onClaimed, onFailure);
          }
        });
  }

  /**
   * The coordinator knows of a removal before the next owner's claim. If it does not answer, the
   * shard's leader confirms that no such claim has arrived.
   */
  private void repeatClaim(SubscribeRequest claim, Consumer<SubscribeRequest> onClaimed) {
    claimShard(
        claim,
        REPEATED_CLAIM_TIMEOUT_NS,
        onClaimed,
        error ->
            createPositionCalls(claim)
                .send(
                    PositionCommand.Kind.VERIFY_CLAIM,
                    SubscribeRequest.getDefaultInstance(),
                    position -> {
                      // Release 0.1.0 stored LATEST, which only the group's start tokens resolve.
                      if (position.getFrom() == SubscribeRequest.From.LATEST) {
                        onFailure.accept(error);
                      } else {
                        onClaimed.accept(position);
                      }
                    }));
  }

  /** Fences earlier owners, and passes the group's position to {@code onClaimed}. */
  private void claimShard(
      SubscribeRequest claim,
      long coordinatorTimeoutNs,
      Consumer<SubscribeRequest> onClaimed,
      Consumer<ErrorDetail> onCoordinatorUnavailable) {
    ShardCall call =
        ShardCall.of(
            output -> output.writeMessage(claim),
            reply ->
                createPositionCalls(claim)
                    .claimPosition(GroupDefinition.readFrom(reply), onClaimed),
            error ->
                (Errors.isTransient(error.getCode()) ? onCoordinatorUnavailable : onFailure)
                    .accept(error));
    loop.getCalls()
        .callLeader(
            loop.getTopology().getMetadataShard(),
            MessageType.CHECK_GROUP_CLAIM,
            loop.getNowNs() + coordinatorTimeoutNs,
            call);
  }

  private GroupPositionCalls createPositionCalls(SubscribeRequest claim) {
    return new GroupPositionCalls(loop, claim.getGroup(), shard, claim.getEpoch(), onFailure);
  }

  private static Consumer<WireReader> readToken(Consumer<ResumeToken> onResolved) {
    return reply -> onResolved.accept(ResumeToken.readFrom(reply));
  }
}
