package io.raftgraph.engine.stream.group;

import com.google.protobuf.ByteString;
import io.raftgraph.engine.clock.ClusterClock;
import io.raftgraph.engine.retention.RetentionPolicies;
import io.raftgraph.engine.runtime.Endpoints;
import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.runtime.RequestContext;
import io.raftgraph.engine.stream.CompletionCounter;
import io.raftgraph.engine.stream.StartTimeWait;
import io.raftgraph.engine.stream.StreamCalls;
import io.raftgraph.engine.stream.StreamErrors;
import io.raftgraph.engine.stream.position.GroupPosition;
import io.raftgraph.engine.stream.snapshot.SnapshotPins;
import io.raftgraph.engine.wire.MessageType;
import io.raftgraph.engine.wire.proto.FencedGroupChange;
import io.raftgraph.engine.wire.proto.JoinReply;
import io.raftgraph.engine.wire.proto.JoinRequest;
import io.raftgraph.engine.wire.proto.PositionCommand;
import io.raftgraph.protocol.RaftGraphException;
import io.raftgraph.protocol.ResumeToken;
import io.raftgraph.protocol.v1.AcknowledgeRequest;
import io.raftgraph.protocol.v1.DeleteGroupRequest;
import io.raftgraph.protocol.v1.DescribeGroupRequest;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.ErrorDetail;
import io.raftgraph.protocol.v1.JoinGroupRequest;
import io.raftgraph.protocol.v1.LeaveGroupRequest;
import io.raftgraph.protocol.v1.ListGroupsRequest;
import io.raftgraph.protocol.v1.ListGroupsResponse;
import io.raftgraph.protocol.v1.ReleaseSnapshotRequest;
import io.raftgraph.protocol.v1.RenewSnapshotRequest;
import io.raftgraph.protocol.v1.ResetGroupRequest;
import io.raftgraph.protocol.v1.SubscribeRequest;
import io.raftgraph.protocol.v1.UpdateGroupRequest;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Handles the requests of the {@code ConsumerGroups} service on the loop that received them. */
public final class GroupEndpoints {
  private static final byte[] EMPTY_RESPONSE = new byte[0];

  private final EngineLoop loop;
  private final ClusterClock clock;
  private final RetentionPolicies policies;

  private GroupEndpoints(EngineLoop loop, ClusterClock clock, RetentionPolicies policies) {
    this.policies = policies;
    this.loop = loop;
    this.clock = clock;
  }

  public static void install(EngineLoop loop, ClusterClock clock, RetentionPolicies policies) {
    GroupEndpoints groups = new GroupEndpoints(loop, clock, policies);
    Endpoints endpoints = loop.getEndpoints();
    endpoints.register(JoinGroupRequest.class, groups::joinGroup);
    endpoints.register(LeaveGroupRequest.class, groups::leaveGroup);
    endpoints.register(AcknowledgeRequest.class, groups::acknowledge);
    endpoints.register(ReleaseSnapshotRequest.class, groups::releaseSnapshot);
    endpoints.register(
        RenewSnapshotRequest.class, (_, context) -> context.respond(EMPTY_RESPONSE, 0, 0));
    endpoints.register(
        ListGroupsRequest.class,
        (_, context) ->
            StreamCalls.callLeader(
                loop,
                loop.getTopology().getMetadataShard(),
                MessageType.LIST_GROUPS,
                _ -> {},
                reply -> context.respond(reply.readMessage(ListGroupsResponse.parser())),
                context::fail));
    endpoints.register(DescribeGroupRequest.class, groups::describeGroup);
    endpoints.register(ResetGroupRequest.class, groups::resetGroup);
    endpoints.register(UpdateGroupRequest.class, groups::updateGroup);
    endpoints.register(DeleteGroupRequest.class, groups::deleteGroup);
  }

  /** Sends a command whose reply is the definition of {@code group}. */
  static void callCoordinator(
      EngineLoop loop,
      MessageType type,
      String group,
      Consumer<GroupDefinition> onReply,
      Consumer<ErrorDetail> onFailure) {
    StreamErrors.checkName("group", group);
    StreamCalls.callLeader(
        loop,
        loop.getTopology().getMetadataShard(),
        type,
        output -> output.writeString(group),
        reply -> onReply.accept(GroupDefinition.readFrom(reply)),
        onFailure);
  }

  private void joinGroup(JoinGroupRequest request, RequestContext context) {
    StreamErrors.checkName("group", request.getGroup());
    StreamErrors.checkName("member_id", request.getMemberId());
    SubscribeRequest start =
        createStart(request.getFromValue(), request.hasFromTimeMs(), request.getFromTimeMs());
    sendJoin(
        JoinRequest.newBuilder().setRequest(request).setRequestedStart(start).build(), context);
  }

  private void sendJoin(JoinRequest join, RequestContext context) {
    Runnable forwardJoin = () -> forwardJoin(join, context);
    if (join.getRequest().getAppliedGeneration() == 0) {
      // An abandoned first join could create a deleted group again, with its former start.
      Endpoints.deferCommand(loop, context, forwardJoin);
    } else {
      forwardJoin.run();
    }
  }

  private void forwardJoin(JoinRequest join, RequestContext context) {
    StreamCalls.sendChange(
        loop,
        loop.getTopology().getMetadataShard(),
        MessageType.JOIN_GROUP,
        output -> output.writeMessage(join),
        body -> {
          JoinReply reply = body.readMessage(JoinReply.parser());
          if (reply.hasResponse()) {
            context.respond(reply.getResponse());
            return;
          }
          SubscribeRequest start = reply.getUnresolvedStart();
          resolveTokens(
              listAllShards(),
              start,
              tokens -> {
                JoinRequest.Builder next = join.toBuilder();
                next.getStartTokensBuilder()
                    .setStart(start)
                    .setTokens(ByteString.copyFrom(GroupDefinition.encodeTokens(tokens.values())));
                sendJoin(next.build(), context);
              },
              context);
        },
        context::fail);
  }

  private void leaveGroup(LeaveGroupRequest request, RequestContext context) {
    StreamErrors.checkName("group", request.getGroup());
    StreamErrors.checkName("member_id", request.getMemberId());
    StreamCalls.sendChange(
        loop,
        loop.getTopology().getMetadataShard(),
        MessageType.LEAVE_GROUP,
        output -> output.writeMessage(request),
        _ -> context.respond(EMPTY_RESPONSE, 0, 0),
        context::fail);
  }

  private void acknowledge(AcknowledgeRequest request, RequestContext context) {
    StreamErrors.checkName("group", request.getGroup());
    loop.getTopology().checkShard(request.getShard());
    ResumeToken token = StreamErrors.decodeToken(request.getShard(), request.getToken());
    PositionCommand command =
        PositionCommand.newBuilder()
            .setKind(PositionCommand.Kind.ACKNOWLEDGE)
            .setGroup(request.getGroup())
            .setEpoch(request.getEpoch())
            .setArgument(GroupPosition.createStart(TokenFilters.removeDigest(token)))
            .build();
    StreamCalls.sendChange(
        loop,
        request.getShard(),
        MessageType.UPDATE_GROUP_POSITION,
        output -> output.writeMessage(command),
        _ -> context.respond(EMPTY_RESPONSE, 0, 0),
        context::fail);
  }

  private void releaseSnapshot(ReleaseSnapshotRequest request, RequestContext context) {
    ResumeToken token = ResumeToken.decode(request.getToken());
    loop.getTopology().checkShard(token.shard());
    SnapshotPins.requestRelease(
        loop, token, () -> context.respond(EMPTY_RESPONSE, 0, 0), context::fail);
  }

  private void describeGroup(DescribeGroupRequest request, RequestContext context) {
    GroupDescription.describeGroup(
        loop, clock, policies, request.getGroup(), context::respond, context::fail);
  }

  private void resetGroup(ResetGroupRequest request, RequestContext context) {
    SubscribeRequest start =
        createStart(request.getFromValue(), request.hasFromTimeMs(), request.getFromTimeMs());
    if (StreamErrors.countStartFields(start) == 0) {
      throw new RaftGraphException(
          ErrorCode.INVALID_ARGUMENT, "one of from and from_time_ms is required");
    }
    request.getShardsList().forEach(shard -> loop.getTopology().checkShard(shard));
    List<Integer> shards =
        request.getShardsCount() == 0
            ? listAllShards()
            : List.copyOf(new TreeSet<>(request.getShardsList()));
    GroupFilter filter = request.hasFilter() ? GroupFilter.fromMessage(request.getFilter()) : null;
    fenceGroup(
        request.getGroup(),
        fenced -> resetShards(request.getGroup(), fenced, shards, start, filter, context),
        context);
  }

  private void updateGroup(UpdateGroupRequest request, RequestContext context) {
    if (!request.hasFilter()) {
      throw new RaftGraphException(
          ErrorCode.INVALID_ARGUMENT, "filter is required; an empty one selects all changes");
    }
    GroupFilter filter = GroupFilter.fromMessage(request.getFilter());
    fenceGroup(
        request.getGroup(),
        fenced -> replaceFilter(request.getGroup(), fenced, filter, context, context::fail),
        context);
  }

  /**
   * Claims every shard first. A removed member could otherwise go on acknowledging with the former
   * filter until the shard's next owner subscribes.
   */
  private void replaceFilter(
      String group,
      GroupDefinition fenced,
      GroupFilter filter,
      RequestContext context,
      Consumer<ErrorDetail> onFailure) {
    long epoch = fenced.state().getGeneration();
    Runnable storeFilter =
        () ->
            StreamCalls.callLeader(
                loop,
                loop.getTopology().getMetadataShard(),
                MessageType.SET_GROUP_FILTER,
                output ->
                    output.writeMessage(
                        FencedGroupChange.newBuilder()
                            .setGroup(group)
                            .setGeneration(epoch)
                            .setFilter(filter.message())
                            .build()),
                _ -> context.respond(EMPTY_RESPONSE, 0, 0),
                onFailure);
    List<Integer> shards = listAllShards();
    CompletionCounter counter = new CompletionCounter(shards.size(), storeFilter, onFailure);
    for (int shard : shards) {
      new GroupPositionCalls(loop, group, shard, epoch, counter::fail)
          .claimPosition(fenced, _ -> counter.succeed());
    }
  }

  /**
   * Passes the group, whose generation is a new epoch, to {@code onFenced} if the client still
   * waits. A command that is sent after the client has given up thus gets a higher epoch, however
   * late the fence arrives.
   */
  private void fenceGroup(
      String group, Consumer<GroupDefinition> onFenced, RequestContext context) {
    callCoordinator(
        loop,
        MessageType.FENCE_GROUP,
        group,
        definition -> Endpoints.deferCommand(loop, context, () -> onFenced.accept(definition)),
        context::fail);
  }

  /** Finds every position before it writes one, so that a refused start changes nothing. */
  private void resetShards(
      String group,
      GroupDefinition fenced,
      List<Integer> shards,
      SubscribeRequest start,
      @Nullable GroupFilter filter,
      RequestContext context) {
    Map<Integer, SubscribeRequest> starts = new TreeMap<>();
    Consumer<ErrorDetail> onFailure =
        error ->
            context.fail(
                ErrorCode.OUTCOME_UNKNOWN,
                "the reset may be incomplete; repeat the request: " + error.getMessage());
    Runnable onWritten =
        filter == null
            ? () -> context.respond(EMPTY_RESPONSE, 0, 0)
            : () -> replaceFilter(group, fenced, filter, context, onFailure);
    long epoch = fenced.state().getGeneration();
    Runnable writeStarts =
        () -> updateShards(group, epoch, PositionCommand.Kind.RESET, starts, onWritten, onFailure);
    shards.forEach(shard -> starts.put(shard, start));
    if (StartResolver.dependsOnCallTime(start)) {
      resolveTokens(
          shards,
          start,
          tokens -> {
            tokens.forEach((shard, token) -> starts.put(shard, GroupPosition.createStart(token)));
            writeStarts.run();
          },
          context);
    } else {
      writeStarts.run();
    }
  }

  /** Resolves no token for a future time, which each shard's owner then waits for. */
  private void resolveTokens(
      List<Integer> shards,
      SubscribeRequest start,
      Consumer<SortedMap<Integer, ResumeToken>> onResolved,
      RequestContext context) {
    SortedMap<Integer, ResumeToken> tokensByShard = new TreeMap<>();
    long timeMs = start.getFromTimeMs();
    if (timeMs > clock.getTimeMs() && new StartTimeWait(loop, clock).isPending(timeMs)) {
      onResolved.accept(tokensByShard);
      return;
    }
    CompletionCounter counter =
        new CompletionCounter(shards.size(), () -> onResolved.accept(tokensByShard), context::fail);
    for (int shard : shards) {
      new StartResolver(loop, clock, shard, counter::fail)
          .resolveStart(
              start,
              token -> {
                tokensByShard.put(shard, token);
                counter.succeed();
              });
    }
  }

  /** Deletes the group before its positions, so that a refused delete changes no token. */
  private void deleteGroup(DeleteGroupRequest request, RequestContext context) {
    String group = request.getGroup();
    fenceGroup(
        group,
        fenced -> {
          long epoch = fenced.state().getGeneration();
          StreamCalls.callLeader(
              loop,
              loop.getTopology().getMetadataShard(),
              MessageType.DELETE_GROUP,
              output ->
                  output.writeMessage(
                      FencedGroupChange.newBuilder().setGroup(group).setGeneration(epoch).build()),
              _ -> deletePositions(group, epoch, () -> context.respond(EMPTY_RESPONSE, 0, 0)),
              context::fail);
        },
        context);
  }

  /** Ignores failures, because no later group uses a position that remains. */
  private void deletePositions(String group, long epoch, Runnable onDone) {
    Map<Integer, SubscribeRequest> arguments = new TreeMap<>();
    listAllShards().forEach(shard -> arguments.put(shard, SubscribeRequest.getDefaultInstance()));
    updateShards(group, epoch, PositionCommand.Kind.DELETE, arguments, onDone, _ -> onDone.run());
  }

  private void updateShards(
      String group,
      long epoch,
      PositionCommand.Kind command,
      Map<Integer, SubscribeRequest> argumentsByShard,
      Runnable onDone,
      Consumer<ErrorDetail> onFailure) {
    CompletionCounter counter = new CompletionCounter(argumentsByShard.size(), onDone, onFailure);
    argumentsByShard.forEach(
        (shard, argument) ->
            new GroupPositionCalls(loop, group, shard, epoch, counter::fail)
                .send(command, argument, _ -> counter.succeed()));
  }

  private List<Integer> listAllShards() {
    return IntStream.range(0, loop.getTopology().getShardCount()).boxed().toList();
  }

  private static SubscribeRequest createStart(int fromValue, boolean hasTime, long timeMs) {
    SubscribeRequest.Builder start = SubscribeRequest.newBuilder().setFromValue(fromValue);
    if (hasTime) {
      start.setFromTimeMs(timeMs);
    }
    if (StreamErrors.countStartFields(start.build()) > 1) {
      throw new RaftGraphException(
          ErrorCode.INVALID_ARGUMENT, "from and from_time_ms cannot both be set");
    }
    return start.build();
  }
}
