package io.raftgraph.engine.stream.group;

import static java.util.Objects.requireNonNullElse;

import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.stream.StreamCalls;
import io.raftgraph.engine.stream.StreamErrors;
import io.raftgraph.engine.stream.position.GroupPosition;
import io.raftgraph.engine.stream.position.GroupPositions;
import io.raftgraph.engine.wire.MessageType;
import io.raftgraph.engine.wire.proto.PositionCommand;
import io.raftgraph.protocol.ResumeToken;
import io.raftgraph.protocol.v1.ErrorDetail;
import io.raftgraph.protocol.v1.SubscribeRequest;
import java.util.function.Consumer;

/** Sends the commands of {@link GroupPositions} to the leader of {@code shard}. */
record GroupPositionCalls(
    EngineLoop loop, String group, int shard, long epoch, Consumer<ErrorDetail> onFailure) {
  /** Runs {@code command}, and passes the group's resulting position to {@code onDone}. */
  void send(
      PositionCommand.Kind command, SubscribeRequest argument, Consumer<SubscribeRequest> onDone) {
    send(command, 0, 0, argument, onDone);
  }

  /** Takes ownership, and passes the group's position to {@code onDone}. */
  void claimPosition(GroupDefinition definition, Consumer<SubscribeRequest> onDone) {
    send(
        PositionCommand.Kind.CLAIM,
        definition.state().getCreatedGeneration(),
        requireNonNullElse(definition.state().getFilter(), GroupFilter.ALL).computeDigest(),
        definition.getStart(loop.getTopology().getClusterMap(), shard),
        onDone);
  }

  /** Passes the group's position to {@code onDone}. */
  void readPosition(GroupDefinition definition, Consumer<SubscribeRequest> onDone) {
    send(
        PositionCommand.Kind.READ,
        definition.state().getCreatedGeneration(),
        0,
        SubscribeRequest.getDefaultInstance(),
        stored ->
            onDone.accept(
                StreamErrors.countStartFields(stored) > 0
                    ? stored
                    : definition.getStart(loop.getTopology().getClusterMap(), shard)));
  }

  /** Runs {@code command} with {@code token}, and passes the resulting token to {@code onDone}. */
  void sendToken(PositionCommand.Kind command, ResumeToken token, Consumer<ResumeToken> onDone) {
    send(
        command,
        GroupPosition.createStart(token),
        result -> onDone.accept(ResumeToken.decode(result.getToken())));
  }

  private void send(
      PositionCommand.Kind command,
      long createdGeneration,
      long filterDigest,
      SubscribeRequest argument,
      Consumer<SubscribeRequest> onDone) {
    StreamCalls.callLeader(
        loop,
        shard,
        MessageType.UPDATE_GROUP_POSITION,
        output ->
            output.writeMessage(
                PositionCommand.newBuilder()
                    .setKind(command)
                    .setGroup(group)
                    .setEpoch(epoch)
                    .setCreatedGeneration(createdGeneration)
                    .setFilterDigest(filterDigest)
                    .setArgument(argument)
                    .build()),
        reply -> onDone.accept(reply.readMessage(SubscribeRequest.parser())),
        onFailure);
  }
}
