package io.raftgraph.engine.stream.group;

import static java.util.Objects.requireNonNull;

import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.runtime.RecoveryPlans;
import io.raftgraph.engine.shard.Replica;
import io.raftgraph.engine.shard.Replicas;
import io.raftgraph.engine.shard.Waiter;
import io.raftgraph.engine.stream.LeaderCommand;
import io.raftgraph.engine.stream.StreamErrors;
import io.raftgraph.engine.stream.StreamSettings;
import io.raftgraph.engine.wire.MessageType;
import io.raftgraph.engine.wire.SystemKeys;
import io.raftgraph.engine.wire.proto.FencedGroupChange;
import io.raftgraph.engine.wire.proto.JoinReply;
import io.raftgraph.engine.wire.proto.JoinRequest;
import io.raftgraph.graph.state.SystemValue;
import io.raftgraph.protocol.RaftGraphException;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.JoinGroupRequest;
import io.raftgraph.protocol.v1.JoinGroupResponse;
import io.raftgraph.protocol.v1.LeaveGroupRequest;
import io.raftgraph.protocol.v1.ListGroupsResponse;
import io.raftgraph.protocol.v1.SubscribeRequest;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;
import io.raftgraph.raft.HistoryEpochs;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Manages consumer groups on the leader of the metadata group. Assignments are replicated; sessions
 * are in memory, so a timely heartbeat writes nothing. Only a longer silence is logged, so that it
 * adds up over leaders that each last less than the session timeout.
 */
public final class GroupCoordinator {
  private static final Logger LOG = LoggerFactory.getLogger(GroupCoordinator.class);

  private static final int OVERDUE_HEARTBEAT_COUNT = 2;

  /** One check of the sessions logs this much, and one group more. The next check continues. */
  private static final long MAX_EXPIRY_BYTES = 2 << 20;

  private static final int MAX_GROUP_COUNT = 4096;
  private static final int MAX_MEMBER_COUNT = 1024;
  private static final int HEARTBEATS_PER_SESSION = 10;
  private static final int REBALANCE_HEARTBEAT_INTERVAL_MS = 100;

  /** A new leader starts all sessions anew. */
  private record Session(long startNs, long lastCallNs) {}

  private final EngineLoop loop;
  private final Duration sessionTimeout;
  private final Duration processingTimeout;

  /** By group and member. */
  private final Map<String, Map<String, Session>> sessionsByGroup = new TreeMap<>();

  private final Map<String, ProcessingTimeout> timeoutsByGroup = new TreeMap<>();

  /** The term in which {@code sessionsByGroup} was loaded. */
  private long sessionTerm;

  private GroupCoordinator(EngineLoop loop) {
    this.loop = loop;
    this.sessionTimeout = loop.getSettings().get(StreamSettings.SESSION_TIMEOUT);
    this.processingTimeout = loop.getSettings().get(StreamSettings.PROCESSING_TIMEOUT);
  }

  public static void install(EngineLoop loop, Replicas replicas) {
    GroupCoordinator coordinator = new GroupCoordinator(loop);
    LeaderCommand.register(
        replicas,
        MessageType.JOIN_GROUP,
        (replica, body, reply) ->
            reply.writeMessage(
                coordinator.joinGroup(replica, body.readMessage(JoinRequest.parser()))));
    LeaderCommand.register(
        replicas,
        MessageType.LEAVE_GROUP,
        (replica, body, _) -> {
          LeaveGroupRequest request = body.readMessage(LeaveGroupRequest.parser());
          coordinator.removeMember(replica, request.getGroup(), request.getMemberId());
        });
    LeaderCommand.register(
        replicas,
        MessageType.GET_GROUP,
        (replica, request, reply) -> getGroup(replica, request.readString()).writeTo(reply));
    LeaderCommand.register(
        replicas,
        MessageType.LIST_GROUPS,
        (replica, _, reply) -> coordinator.listGroups(replica, reply));
    LeaderCommand.register(replicas, MessageType.FENCE_GROUP, GroupCoordinator::fenceGroup);
    LeaderCommand.register(replicas, MessageType.CHECK_GROUP_CLAIM, GroupCoordinator::checkClaim);
    LeaderCommand.register(replicas, MessageType.SET_GROUP_FILTER, GroupCoordinator::setFilter);
    LeaderCommand.register(
        replicas,
        MessageType.DELETE_GROUP,
        (replica, body, _) -> {
          FencedGroupChange request = body.readMessage(FencedGroupChange.parser());
          coordinator.deleteGroup(replica, request.getGroup(), request.getGeneration());
        });
    loop.scheduleRepeating(
        TimeUnit.MILLISECONDS.toNanos(coordinator.getHeartbeatIntervalMs()),
        () -> coordinator.expireSessions(replicas.get(loop.getTopology().getMetadataShard())));
  }

  /** Returns whether the handler of the caller is blocked, and then removes it from the group. */
  private boolean excludeBlockedMember(
      Replica replica, GroupState state, JoinGroupRequest request) {
    String member = request.getMemberId();
    ProcessingTimeout timeout =
        timeoutsByGroup.computeIfAbsent(
            request.getGroup(), _ -> new ProcessingTimeout(processingTimeout, sessionTimeout));
    long handlerTimeMs = Integer.toUnsignedLong(request.getHandlerTimeMs());
    timeout.recordHeartbeat(member, handlerTimeMs, loop.getNowNs());
    if (!timeout.mustExclude(member, state.getMembers())) {
      return false;
    }
    if (state.getMembers().contains(member)) {
      LOG.warn(
          "group {}: removing member {}, whose handler has run for {} ms, which exceeds {}",
          request.getGroup(),
          member,
          handlerTimeMs,
          StreamSettings.PROCESSING_TIMEOUT.key());
      removeMember(replica, request.getGroup(), member);
    }
    return true;
  }

  /**
   * Replies true and the response; or false and a start, if the caller must resolve that on every
   * shard and repeat the request with that start and its tokens appended.
   */
  private JoinReply joinGroup(Replica replica, JoinRequest join) {
    JoinGroupRequest request = join.getRequest();
    SubscribeRequest start = join.getRequestedStart();
    String tokensKey = SystemKeys.GROUP_START_TOKENS_PREFIX + request.getGroup();
    GroupState state = findGroup(replica, request.getGroup());
    GroupFilter filter = request.hasFilter() ? GroupFilter.fromMessage(request.getFilter()) : null;
    if (state != null && filter != null) {
      bindFilter(replica, request.getGroup(), state, filter);
    }
    boolean needsTokens;
    if (state == null) {
      state = createGroup(replica, request, start);
      if (filter != null) {
        state.setFilter(filter);
      }
      needsTokens = StartResolver.dependsOnCallTime(start);
    } else if (excludeBlockedMember(replica, state, request)
        || state.mustReleaseFormerShards(request.getMemberId(), request.getAppliedGeneration())) {
      state = requireNonNull(findGroup(replica, request.getGroup()));
      return JoinReply.newBuilder()
          .setResponse(createJoinResponse(state, request.getMemberId(), true))
          .build();
    } else {
      // Release 0.1.0 stored no start tokens. A time gives the same position later.
      needsTokens =
          state.getStart().getFrom() == SubscribeRequest.From.LATEST
              && replica.getEvaluator().getSystemValue(tokensKey) == null;
    }
    if (needsTokens) {
      if (!join.hasStartTokens() || !join.getStartTokens().getStart().equals(state.getStart())) {
        return JoinReply.newBuilder().setUnresolvedStart(state.getStart()).build();
      }
      replica
          .getEvaluator()
          .setSystemValue(tokensKey, join.getStartTokens().getTokens().toByteArray());
    }
    long previousGeneration = state.getGeneration();
    state.addMember(request.getMemberId(), request.getAppliedGeneration());
    if (state.getMembers().size() > MAX_MEMBER_COUNT) {
      throw new RaftGraphException(
          ErrorCode.LIMIT_EXCEEDED, "a group can have at most " + MAX_MEMBER_COUNT + " members");
    }
    if (state.getGeneration() != previousGeneration) {
      saveGroup(replica, request.getGroup(), state);
    }
    Map<String, Session> sessions =
        getSessions(replica).computeIfAbsent(request.getGroup(), _ -> new TreeMap<>());
    long nowNs = loop.getNowNs();
    Session previous = sessions.get(request.getMemberId());
    sessions.put(
        request.getMemberId(), new Session(previous == null ? nowNs : previous.startNs(), nowNs));
    boolean isRebalancing =
        state.isRebalancing() || hasSilentOwner(state, sessions, request.getMemberId());
    clearSilence(replica, request.getGroup(), request.getMemberId());
    return JoinReply.newBuilder()
        .setResponse(createJoinResponse(state, request.getMemberId(), isRebalancing))
        .build();
  }

  /**
   * Returns whether another owner has made no call since the session of {@code member} started. It
   * may have crashed before that, so {@code member} may still get its shards.
   */
  private boolean hasSilentOwner(GroupState state, Map<String, Session> sessions, String member) {
    long startNs = requireNonNull(sessions.get(member)).startNs();
    return IntStream.range(0, loop.getTopology().getShardCount())
        .mapToObj(state::getOwner)
        .filter(owner -> !owner.equals(member))
        .map(sessions::get)
        .anyMatch(session -> session != null && session.lastCallNs() <= startNs);
  }

  private JoinGroupResponse createJoinResponse(
      GroupState state, String member, boolean isRebalancing) {
    int intervalMs = getHeartbeatIntervalMs();
    return JoinGroupResponse.newBuilder()
        .setGeneration(state.getGeneration())
        .addAllAssignments(state.getAssignments(member))
        .setRebalancing(isRebalancing)
        .setHeartbeatIntervalMs(
            state.isRebalancing()
                ? Math.min(intervalMs, REBALANCE_HEARTBEAT_INTERVAL_MS)
                : intervalMs)
        .setSessionTimeoutMs(Math.clamp(sessionTimeout.toMillis(), 1, Integer.MAX_VALUE))
        .build();
  }

  private GroupState createGroup(
      Replica replica, JoinGroupRequest request, SubscribeRequest start) {
    // A late heartbeat, or that of a removed member, would undo the delete.
    if (request.getAppliedGeneration() != 0) {
      throw new RaftGraphException(
          ErrorCode.INVALID_ARGUMENT,
          "group "
              + request.getGroup()
              + " was deleted; to create it again, join with a new member_id and applied_generation 0");
    }
    if (StreamErrors.countStartFields(start) == 0) {
      throw new RaftGraphException(
          ErrorCode.INVALID_ARGUMENT,
          "a new group must say where it starts: set from (earliest, latest or snapshot) or from_time_ms");
    }
    if (getSessions(replica).size() >= MAX_GROUP_COUNT) {
      throw new RaftGraphException(
          ErrorCode.LIMIT_EXCEEDED,
          "the cluster has " + MAX_GROUP_COUNT + " groups; delete an unused one");
    }
    return new GroupState(loop.getTopology().getShardCount(), start, getDeletedGeneration(replica))
        .setCreatedPlanEpoch(RecoveryPlans.getPlan(loop.getTopology().getClusterMap()).getEpoch())
        .advanceToEpoch(HistoryEpochs.getEpoch(replica.getTerm()));
  }

  private void removeMember(Replica replica, String group, String member) {
    removeMembers(replica, group, Set.of(member));
  }

  /** Logs the group once, because each copy holds all its members. */
  private void removeMembers(Replica replica, String group, Set<String> members) {
    GroupState state = members.isEmpty() ? null : findGroup(replica, group);
    if (state != null && !Collections.disjoint(state.getMembers(), members)) {
      for (String member : members) {
        getSessions(replica).computeIfAbsent(group, _ -> new TreeMap<>()).remove(member);
        clearSilence(replica, group, member);
      }
      state.removeMembers(members);
      saveGroup(replica, group, state);
    }
  }

  static List<String> listGroupNames(Replica replica) {
    return replica.getState().listSystemValues(SystemKeys.GROUP_STATE_PREFIX).keySet().stream()
        .map(key -> key.substring(SystemKeys.GROUP_STATE_PREFIX.length()))
        .toList();
  }

  static boolean hasMembers(Replica leader, String group) {
    GroupState state = findGroup(leader, group);
    return state != null && !state.getMembers().isEmpty();
  }

  private void listGroups(Replica replica, WireWriter reply) {
    ListGroupsResponse.Builder response = ListGroupsResponse.newBuilder();
    getSessions(replica)
        .forEach(
            (group, members) ->
                response.addGroupsBuilder().setGroup(group).setMemberCount(members.size()));
    reply.writeMessage(response.build());
  }

  /** Starts a generation without owners, whose number then fences every former owner. */
  private static void fenceGroup(Replica replica, WireReader request, WireWriter reply) {
    String group = request.readString();
    GroupDefinition definition = getGroup(replica, group);
    GroupState state = definition.state();
    if (!state.getMembers().isEmpty()) {
      throw createInUseError(group);
    }
    state.rebalance();
    saveGroup(replica, group, state);
    definition.writeTo(reply);
  }

  /** Replies the group's definition if a subscription may claim its shard. */
  private static void checkClaim(Replica replica, WireReader request, WireWriter reply) {
    SubscribeRequest claim = request.readMessage(SubscribeRequest.parser());
    GroupDefinition definition = getGroup(replica, claim.getGroup());
    GroupState state = definition.state();
    int shard = claim.getShard();
    if (state.getOwner(shard).isEmpty() || state.getEpoch(shard) != claim.getEpoch()) {
      throw new RaftGraphException(StreamErrors.createFencedError(shard, claim.getEpoch()));
    }
    bindFilter(replica, claim.getGroup(), state, GroupFilter.fromRequest(claim));
    definition.writeTo(reply);
  }

  /** Stores {@code filter} if the group has none, and throws if it has another. */
  private static void bindFilter(
      Replica replica, String group, GroupState state, GroupFilter filter) {
    GroupFilter stored = state.getFilter();
    if (stored == null) {
      state.setFilter(filter);
      saveGroup(replica, group, state);
    } else {
      stored.checkRequested(group, filter);
    }
  }

  /** Replaces the filter unless a member has joined since the fence, so an epoch has one filter. */
  private static void setFilter(Replica replica, WireReader body, WireWriter reply) {
    FencedGroupChange request = body.readMessage(FencedGroupChange.parser());
    String group = request.getGroup();
    GroupState state = getGroup(replica, group).state();
    long fencedGeneration = request.getGeneration();
    GroupFilter filter = new GroupFilter(request.getFilter());
    if (!filter.equals(state.getFilter())) {
      if (state.getGeneration() != fencedGeneration) {
        throw createInUseError(group);
      }
      state.setFilter(filter);
      saveGroup(replica, group, state);
    }
  }

  private void deleteGroup(Replica replica, String group, long fencedGeneration) {
    GroupState state = findGroup(replica, group);
    if (state == null || state.getCreatedGeneration() >= fencedGeneration) {
      return;
    }
    if (state.getGeneration() != fencedGeneration) {
      throw createInUseError(group);
    }
    long generation = Math.max(fencedGeneration, getDeletedGeneration(replica));
    getSessions(replica).remove(group);
    timeoutsByGroup.remove(group);
    replica
        .getEvaluator()
        .setSystemValue(
            SystemKeys.DELETED_GROUP_GENERATION,
            new WireWriter().writeLong(generation).toByteArray());
    replica.getEvaluator().setSystemValue(SystemKeys.GROUP_STATE_PREFIX + group, null);
    replica.getEvaluator().setSystemValue(SystemKeys.GROUP_START_TOKENS_PREFIX + group, null);
  }

  private void expireSessions(@Nullable Replica replica) {
    if (replica != null && replica.isLeader()) {
      replica.awaitWritable(Waiter.of(() -> removeSilentMembers(replica), () -> {}));
    }
  }

  /** Removals go first, so that logging silences cannot use up {@code MAX_EXPIRY_BYTES} forever. */
  private void removeSilentMembers(Replica replica) {
    long maxEntryBytes = replica.getEvaluator().getOpenEntryBytes() + MAX_EXPIRY_BYTES;
    Map<String, Map<String, Session>> sessions = getSessions(replica);
    for (String group : sessions.keySet()) {
      if (replica.getEvaluator().getOpenEntryBytes() < maxEntryBytes) {
        removeMembers(
            replica, group, findSilences(replica, group, sessionTimeout.toNanos()).keySet());
      }
    }
    long overdueNs =
        OVERDUE_HEARTBEAT_COUNT * TimeUnit.MILLISECONDS.toNanos(getHeartbeatIntervalMs());
    for (String group : sessions.keySet()) {
      if (replica.getEvaluator().getOpenEntryBytes() < maxEntryBytes) {
        findSilences(replica, group, overdueNs)
            .forEach(
                (member, silenceNs) ->
                    replica
                        .getEvaluator()
                        .setSystemValue(
                            createSilenceKey(group, member),
                            new WireWriter().writeLong(silenceNs).toByteArray()));
      }
    }
  }

  /** Returns the silence of each member of {@code group} that exceeds {@code limitNs}. */
  private Map<String, Long> findSilences(Replica replica, String group, long limitNs) {
    Map<String, Long> silencesNs = new TreeMap<>();
    requireNonNull(getSessions(replica).get(group))
        .forEach(
            (member, session) -> {
              if (loop.getNowNs() - session.lastCallNs() > limitNs) {
                silencesNs.put(member, loop.getNowNs() - session.lastCallNs());
              }
            });
    return silencesNs;
  }

  private static long getLoggedSilenceNs(Replica replica, String group, String member) {
    SystemValue value = replica.getEvaluator().getSystemValue(createSilenceKey(group, member));
    return value == null ? 0 : new WireReader(value.bytes()).readLong();
  }

  private static void clearSilence(Replica replica, String group, String member) {
    if (getLoggedSilenceNs(replica, group, member) > 0) {
      replica.getEvaluator().setSystemValue(createSilenceKey(group, member), null);
    }
  }

  private static String createSilenceKey(String group, String member) {
    return SystemKeys.GROUP_SILENCE_PREFIX + group + "/" + member;
  }

  /**
   * Every modification of a group calls this in the same step, so the first call sees all groups.
   */
  private Map<String, Map<String, Session>> getSessions(Replica replica) {
    if (sessionTerm != replica.getTerm()) {
      sessionTerm = replica.getTerm();
      sessionsByGroup.clear();
      timeoutsByGroup.keySet().retainAll(Set.copyOf(listGroupNames(replica)));
      listGroupNames(replica).forEach(group -> addSessions(replica, group));
    }
    return sessionsByGroup;
  }

  private void addSessions(Replica replica, String group) {
    GroupState state = findGroup(replica, group);
    if (state != null) {
      Map<String, Session> members = sessionsByGroup.computeIfAbsent(group, _ -> new TreeMap<>());
      for (String member : state.getMembers()) {
        members.put(
            member,
            new Session(
                loop.getNowNs(), loop.getNowNs() - getLoggedSilenceNs(replica, group, member)));
      }
    }
  }

  private int getHeartbeatIntervalMs() {
    return Math.clamp(sessionTimeout.toMillis() / HEARTBEATS_PER_SESSION, 1, 3000);
  }

  private static long getDeletedGeneration(Replica replica) {
    SystemValue value = replica.getEvaluator().getSystemValue(SystemKeys.DELETED_GROUP_GENERATION);
    return value == null ? 0 : new WireReader(value.bytes()).readLong();
  }

  private static @Nullable GroupState findGroup(Replica replica, String group) {
    SystemValue value =
        replica.getEvaluator().getSystemValue(SystemKeys.GROUP_STATE_PREFIX + group);
    return value == null
        ? null
        : GroupState.decode(value.bytes())
            .advanceToEpoch(HistoryEpochs.getEpoch(replica.getTerm()));
  }

  private static GroupDefinition getGroup(Replica replica, String group) {
    GroupState state = findGroup(replica, group);
    if (state == null) {
      throw new RaftGraphException(
          ErrorCode.INVALID_ARGUMENT, "group " + group + " does not exist");
    }
    SystemValue tokens =
        replica.getEvaluator().getSystemValue(SystemKeys.GROUP_START_TOKENS_PREFIX + group);
    return new GroupDefinition(
        state, tokens == null ? List.of() : GroupDefinition.decodeTokens(tokens.bytes()));
  }

  private static void saveGroup(Replica replica, String group, GroupState state) {
    replica.getEvaluator().setSystemValue(SystemKeys.GROUP_STATE_PREFIX + group, state.encode());
  }

  private static RaftGraphException createInUseError(String group) {
    return new RaftGraphException(
        ErrorCode.CONDITION_FAILED, "group " + group + " is in use; stop its members first");
  }
}
