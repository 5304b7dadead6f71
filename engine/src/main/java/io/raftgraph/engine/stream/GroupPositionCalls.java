package io.raftgraph.engine.stream;

import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.protocol.ResumeToken;
import io.raftgraph.protocol.v1.ErrorDetail;
import io.raftgraph.protocol.v1.SubscribeRequest;
import java.util.function.Consumer;

/** Sends the commands of {@link GroupPositions} to the leader of {@code shard}. */
record GroupPositionCalls(
    EngineLoop loop, String group, int shard, long epoch, Consumer<ErrorDetail> onFailure) {
  /** Runs {@code command}, and passes the group's resulting position to {@code onDone}. */
  void send(
      GroupPositions.Command command,
      SubscribeRequest argument,
      Consumer<SubscribeRequest> onDone) {
    StreamCalls.callLeader(
        loop,
        shard,
        StreamCalls.UPDATE_GROUP_POSITION,
        output ->
            output
                .writeString(command.name())
                .writeString(group)
                .writeVarint(epoch)
                .writeMessage(argument),
        reply -> onDone.accept(reply.readMessage(SubscribeRequest.parser())),
        onFailure);
  }

  void acknowledge(ResumeToken token, Runnable onDone) {
    send(
        GroupPositions.Command.ACKNOWLEDGE,
        SubscribeRequest.newBuilder().setToken(token.encode()).build(),
        _ -> onDone.run());
  }
}
