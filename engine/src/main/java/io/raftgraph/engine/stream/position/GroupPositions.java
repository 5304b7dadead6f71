package io.raftgraph.engine.stream.position;

import io.raftgraph.engine.clock.UptimeClock;
import io.raftgraph.engine.shard.Replica;
import io.raftgraph.engine.shard.Replicas;
import io.raftgraph.engine.stream.LeaderCommand;
import io.raftgraph.engine.stream.StreamErrors;
import io.raftgraph.engine.stream.snapshot.SnapshotPin;
import io.raftgraph.engine.stream.snapshot.SnapshotPins;
import io.raftgraph.engine.wire.MessageType;
import io.raftgraph.engine.wire.SystemKeys;
import io.raftgraph.engine.wire.proto.GroupEpochReply;
import io.raftgraph.engine.wire.proto.PositionCommand;
import io.raftgraph.engine.wire.proto.PositionCommand.Kind;
import io.raftgraph.graph.state.SystemValue;
import io.raftgraph.protocol.RaftGraphException;
import io.raftgraph.protocol.ResumeToken;
import io.raftgraph.protocol.v1.SubscribeRequest;
import io.raftgraph.protocol.wire.MalformedDataException;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Stores each consumer group's position in the shard's own log, as a system value that holds a
 * {@link GroupPosition}.
 *
 * <p>A position can outlive its group: a late claim can follow the delete. READ and CLAIM therefore
 * ignore one whose epoch is at most {@code GroupState.getCreatedGeneration}.
 */
public final class GroupPositions {

  private GroupPositions() {}

  public static void install(Replicas replicas, UptimeClock uptime) {
    LeaderCommand.register(
        replicas,
        MessageType.UPDATE_GROUP_POSITION,
        (replica, request, reply) -> executeCommand(replica, uptime, request, reply));
    replicas.registerCallHandler(
        MessageType.GET_GROUP_EPOCH,
        (replica, caller, request) -> {
          GroupPosition stored =
              GroupPosition.decode(
                  replica
                      .getState()
                      .getSystemValue(SystemKeys.GROUP_POSITION_PREFIX + request.readString()));
          caller
              .reply()
              .writeMessage(
                  GroupEpochReply.newBuilder()
                      .setEpoch(stored.getEpoch())
                      .setFilterDigest(stored.getFilterDigest())
                      .build());
        });
  }

  /** Returns whether {@code replica} has applied a claim with an epoch above {@code epoch}. */
  public static boolean isFenced(Replica replica, String group, long epoch) {
    return getAppliedEpoch(replica, group) > epoch;
  }

  public static long getAppliedEpoch(Replica replica, String group) {
    return decodeEpoch(replica.getState().getSystemValue(SystemKeys.GROUP_POSITION_PREFIX + group));
  }

  public static long decodeEpoch(@Nullable SystemValue position) {
    return GroupPosition.decode(position).getEpoch();
  }

  private static void executeCommand(
      Replica replica, UptimeClock uptime, WireReader body, WireWriter reply) {
    PositionCommand request = body.readMessage(PositionCommand.parser());
    Kind command = request.getKind();
    String key = SystemKeys.GROUP_POSITION_PREFIX + request.getGroup();
    long epoch = request.getEpoch();
    SubscribeRequest argument = request.getArgument();
    GroupPosition position = GroupPosition.decode(replica.getEvaluator().getSystemValue(key));
    Set<Long> pinIds = position.listPinIds();
    if (position.getEpoch() <= request.getCreatedGeneration()) {
      position = new GroupPosition();
    }
    position.advanceToPlan(replica.getLoop().getTopology().getClusterMap(), replica.getShard());
    if (command == Kind.READ) {
      reply.writeMessage(position.getStart());
      return;
    }
    if (command == Kind.INITIALIZE || command == Kind.BEGIN_RUN) {
      // The subscription has created this pin, and no member has its token yet.
      pinIds.add(SnapshotPin.getId(ResumeToken.decode(argument.getToken())));
    }
    boolean beginsEpoch = command == Kind.CLAIM || command == Kind.RESET || command == Kind.DELETE;
    if (beginsEpoch ? epoch < position.getEpoch() : epoch != position.getEpoch() || epoch == 0) {
      releaseUnusedPins(replica, uptime, pinIds, position);
      throw new RaftGraphException(StreamErrors.createFencedError(replica.getShard(), epoch));
    }
    ResumeToken runStart = null;
    switch (command) {
      case READ, VERIFY_CLAIM -> {
        reply.writeMessage(position.getStart());
        return;
      }
      case CLAIM -> position.claim(epoch, request.getFilterDigest(), argument);
      case INITIALIZE -> position.initialize(readToken(replica, argument));
      case BEGIN_RUN -> runStart = position.beginRun(readToken(replica, argument));
      case ACKNOWLEDGE -> position.acknowledge(readToken(replica, argument));
      case RESET, DELETE -> position.reset(epoch, argument);
      case UNRECOGNIZED ->
          throw new MalformedDataException("unknown position command " + request.getKindValue());
    }
    replica.getEvaluator().setSystemValue(key, command == Kind.DELETE ? null : position.encode());
    releaseUnusedPins(replica, uptime, pinIds, position);
    reply.writeMessage(
        runStart == null ? position.getStart() : GroupPosition.createStart(runStart));
  }

  private static ResumeToken readToken(Replica replica, SubscribeRequest argument) {
    ResumeToken token = ResumeToken.decode(argument.getToken());
    StreamErrors.checkHistory(replica, token);
    return token;
  }

  private static void releaseUnusedPins(
      Replica leader, UptimeClock uptime, Set<Long> pinIds, GroupPosition position) {
    pinIds.removeAll(position.listPinIds());
    pinIds.remove(0L);
    pinIds.forEach(pinId -> SnapshotPins.releasePin(leader, pinId, uptime));
  }
}
