package io.raftgraph.client.stream;

import io.raftgraph.protocol.Errors;
import io.raftgraph.protocol.RaftGraphException;
import io.raftgraph.protocol.v1.ConsumerGroupsGrpc;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.JoinGroupRequest;
import io.raftgraph.protocol.v1.JoinGroupResponse;
import io.raftgraph.protocol.v1.LeaveGroupRequest;
import io.raftgraph.protocol.v1.ShardAssignment;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a consumer's membership alive and follows the shards that the group assigns to it. While
 * the coordinator is unreachable the member keeps its shards; a shard fences it if that is wrong.
 */
final class GroupMember implements ShardSet {
  /** The interval of membership calls until the consumer has started, or if it is to end. */
  private static final long SHORT_INTERVAL_MS = 100;

  private static final long ACKNOWLEDGE_INTERVAL_MS = 500;

  private final ConsumerContext context;
  private final Runnable onJoined;
  private final GroupCalls calls;
  private final OutputFlusher flusher;
  private final String memberId =
      "pid" + ProcessHandle.current().pid() + "-" + UUID.randomUUID().toString().substring(24);
  private final Map<Integer, OwnedShard> ownedShards = new TreeMap<>();
  private Runnable onStarted = () -> {};
  private Runnable onEnded = () -> {};
  private CompletableFuture<@Nullable Void> lastJoin = new CompletableFuture<>();

  /** The assignments that their shards had fenced before the last join was sent. */
  private List<ShardAssignment> fencedAssignments = List.of();

  private long joinTimeNs;
  private long appliedGeneration;
  private int failureCount;
  private boolean hasStarted;
  private boolean isStopping;
  private boolean isLeaving;

  /** {@code onJoined} runs after each successful join, before any handler call that it causes. */
  GroupMember(ConsumerContext context, Runnable onJoined) {
    this.onJoined = onJoined;
    this.context = context;
    this.flusher = new OutputFlusher(context);
    this.calls = new GroupCalls(context);
  }

  @Override
  public void start(Runnable onStarted, Runnable onEnded) {
    this.onStarted = onStarted;
    this.onEnded = onEnded;
    sendJoin();
    saveProgress();
  }

  @Override
  public void stop(Runnable onStopped) {
    isStopping = true;
    ownedShards.values().forEach(OwnedShard::release);
    ShardSet.runAfterAll(
        ownedShards.values(),
        OwnedShard::getReleased,
        () -> {
          isLeaving = true;
          // A join that arrived after the leave would hold shards until its session timed out.
          lastJoin.thenRun(() -> sendLeave(onStopped));
        });
  }

  private void saveProgress() {
    if (!isStopping) {
      ownedShards.values().forEach(OwnedShard::saveProgress);
      context.schedule(ACKNOWLEDGE_INTERVAL_MS, this::saveProgress);
    }
  }

  private void sendJoin() {
    if (isLeaving) {
      return;
    }
    JoinGroupRequest.Builder request =
        JoinGroupRequest.newBuilder()
            .setGroup(context.options().template().getGroup())
            .setMemberId(memberId)
            .setHandlerTimeMs(getHandlerTimeMs())
            .setAppliedGeneration(appliedGeneration);
    request
        .getFilterBuilder()
        .addAllOperations(context.options().template().getOperationsList())
        .addAllLabels(context.options().template().getLabelsList());
    StartPosition start = context.options().start();
    if (start != null) {
      start.applyTo(request);
    }
    fencedAssignments =
        ownedShards.values().stream()
            .filter(OwnedShard::isFenced)
            .map(OwnedShard::getAssignment)
            .toList();
    lastJoin = new CompletableFuture<>();
    joinTimeNs = System.nanoTime();
    calls.call(
        ConsumerGroupsGrpc.getJoinGroupMethod(),
        request.build(),
        this::handleJoinResponse,
        this::handleJoinFailure);
  }

  private int getHandlerTimeMs() {
    long timeNs = Math.max(context.handlerCalls().getHandlerTimeNs(), flusher.getFlushTimeNs());
    return (int) Math.min(TimeUnit.NANOSECONDS.toMillis(timeNs), Integer.MAX_VALUE);
  }

  private void handleJoinFailure(RaftGraphException error) {
    lastJoin.complete(null);
    if (Errors.isTransient(error.getCode())) {
      context.retries().scheduleRetry(failureCount++, this::sendJoin);
    } else {
      context.onFailure().accept(error);
    }
  }

  private void handleJoinResponse(JoinGroupResponse response) {
    lastJoin.complete(null);
    onJoined.run();
    failureCount = 0;
    if (!Collections.disjoint(fencedAssignments, response.getAssignmentsList())) {
      context
          .onFailure()
          .accept(
              new RaftGraphException(
                  ErrorCode.FENCED,
                  "a shard has a newer epoch than the group, as after a forced recovery of the metadata group; use a new group"));
    }
    if (!isStopping && applyAssignments(response.getAssignmentsList())) {
      appliedGeneration = response.getGeneration();
      if (!response.getRebalancing()) {
        reportProgress();
      }
    }
    // After the revocations, which a handler's thread must see first.
    context
        .sessionDeadlineNs()
        .set(joinTimeNs + TimeUnit.MILLISECONDS.toNanos(response.getSessionTimeoutMs()));
    boolean isSteady = hasStarted && context.options().isFollowing();
    context.schedule(
        isSteady ? response.getHeartbeatIntervalMs() : SHORT_INTERVAL_MS, this::sendJoin);
  }

  /** Returns whether the member now holds exactly {@code assignments}. */
  private boolean applyAssignments(List<ShardAssignment> assignments) {
    Set<ShardAssignment> assigned = Set.copyOf(assignments);
    ownedShards
        .values()
        .removeIf(
            owned -> owned.getReleased().isDone() && !assigned.contains(owned.getAssignment()));
    List<OwnedShard> revokedShards =
        ownedShards.values().stream()
            .filter(owned -> !assigned.contains(owned.getAssignment()))
            .toList();
    revokedShards.forEach(OwnedShard::release);
    for (ShardAssignment assignment : assignments) {
      if (!isStopping && !ownedShards.containsKey(assignment.getShard())) {
        OwnedShard owned = new OwnedShard(context, calls, flusher, assignment);
        ownedShards.put(assignment.getShard(), owned);
        owned.start();
      }
    }
    return revokedShards.isEmpty();
  }

  private void reportProgress() {
    if (ownedShards.values().stream().allMatch(OwnedShard::hasStarted)) {
      hasStarted = true;
      onStarted.run();
    }
    if (!context.options().isFollowing()
        && ownedShards.values().stream().allMatch(OwnedShard::hasEnded)) {
      onEnded.run();
    }
  }

  /** If the call fails, the session's timeout has the same effect. */
  private void sendLeave(Runnable onDone) {
    LeaveGroupRequest request =
        LeaveGroupRequest.newBuilder()
            .setGroup(context.options().template().getGroup())
            .setMemberId(memberId)
            .build();
    calls.call(
        ConsumerGroupsGrpc.getLeaveGroupMethod(),
        request,
        response -> onDone.run(),
        error -> onDone.run());
  }
}
