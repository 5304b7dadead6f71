package io.raftgraph.engine.stream;

import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.runtime.MessageType;
import io.raftgraph.engine.runtime.ShardCall;
import io.raftgraph.protocol.RaftGraphException;
import io.raftgraph.protocol.ResumeToken;
import io.raftgraph.protocol.v1.ErrorDetail;
import io.raftgraph.protocol.v1.SubscribeRequest;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;
import java.util.function.Consumer;

/** Turns the start fields of a {@link SubscribeRequest} into a position in one shard. */
record StartResolver(EngineLoop loop, int shard, Consumer<ErrorDetail> onFailure) {
  void resolveStart(SubscribeRequest start, Consumer<ResumeToken> onResolved) {
    if (!start.getToken().isEmpty()) {
      resolveToken(start, onResolved);
    } else if (start.hasFromTimeMs()) {
      findOnAnyReplica(
          StreamCalls.FIND_TIME, output -> output.writeLong(start.getFromTimeMs()), onResolved);
    } else {
      switch (start.getFrom()) {
        case EARLIEST -> findOnAnyReplica(StreamCalls.FIND_EARLIEST, _ -> {}, onResolved);
        case LATEST -> findLatest(onResolved);
        case SNAPSHOT -> openSnapshot(start.hasFollow() && !start.getFollow(), onResolved);
        default -> claimShard(start.getGroup(), start.getEpoch(), onResolved);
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

  void findLatest(Consumer<ResumeToken> onResolved) {
    StreamCalls.callLeader(
        loop, shard, StreamCalls.FIND_LATEST, _ -> {}, readToken(onResolved), onFailure);
  }

  private void resolveToken(SubscribeRequest start, Consumer<ResumeToken> onResolved) {
    ResumeToken token;
    try {
      token = StreamErrors.decodeToken(shard, start.getToken());
    } catch (RaftGraphException e) {
      onFailure.accept(e.getDetail());
      return;
    }
    onResolved.accept(token.advanceTo(start.getAfterSequence()));
  }

  private void findOnAnyReplica(
      MessageType type, Consumer<WireWriter> request, Consumer<ResumeToken> onResolved) {
    ShardCall call = ShardCall.of(request, readToken(onResolved), onFailure);
    loop.getCalls().callAnyReplica(shard, type, loop.getNowNs() + StreamCalls.TIMEOUT_NS, call);
  }

  private void openSnapshot(boolean mustBeCurrent, Consumer<ResumeToken> onResolved) {
    long pinId = loop.getRandom().nextLong();
    StreamCalls.callLeader(
        loop,
        shard,
        StreamCalls.CREATE_PIN,
        output -> output.writeLong(pinId).writeBoolean(mustBeCurrent),
        _ ->
            StreamCalls.callLeader(
                loop,
                shard,
                StreamCalls.FIND_SNAPSHOT,
                output -> output.writeLong(pinId),
                readToken(onResolved),
                onFailure),
        onFailure);
  }

  /** Fences earlier owners. A group's first position is saved before any change is delivered. */
  private void claimShard(String group, long epoch, Consumer<ResumeToken> onResolved) {
    GroupPositionCalls positions = new GroupPositionCalls(loop, group, shard, epoch, onFailure);
    Consumer<SubscribeRequest> onClaimed =
        start ->
            resolveStart(
                start,
                start.getToken().isEmpty()
                    ? token -> positions.acknowledge(token, () -> onResolved.accept(token))
                    : onResolved);
    GroupEndpoints.callCoordinator(
        loop,
        StreamCalls.GET_GROUP,
        group,
        definition -> {
          GroupState state = definition.state();
          if (state.getOwner(shard).isEmpty() || state.getEpoch(shard) != epoch) {
            onFailure.accept(StreamErrors.createFencedError(shard, epoch));
          } else {
            positions.send(GroupPositions.Command.CLAIM, definition.getStart(shard), onClaimed);
          }
        },
        onFailure);
  }

  private static Consumer<WireReader> readToken(Consumer<ResumeToken> onResolved) {
    return reply -> onResolved.accept(ResumeToken.readFrom(reply));
  }
}
