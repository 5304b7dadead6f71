package io.raftgraph.testing.simulation;

import com.google.protobuf.Message;
import io.raftgraph.protocol.v1.DeleteGroupRequest;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.ErrorDetail;
import io.raftgraph.protocol.v1.JoinGroupRequest;
import io.raftgraph.protocol.v1.JoinGroupResponse;
import io.raftgraph.protocol.v1.LeaveGroupRequest;
import io.raftgraph.protocol.v1.ShardAssignment;
import io.raftgraph.protocol.v1.SubscribeRequest.From;
import io.raftgraph.testing.history.History;
import io.raftgraph.testing.history.PromiseViolation;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * A consumer group whose members join, leave, crash, block and stop their heartbeats. It is deleted
 * and created again, also concurrently.
 */
final class SimulatedGroup {
  private static final int MAX_MEMBER_COUNT = 3;
  private static final int MAX_CONSUMED_SHARD_COUNT = 3;
  private static final long DISRUPTION_INTERVAL_NS = 600 * Scheduler.MILLISECOND_NS;
  private static final long RETRY_DELAY_NS = 50 * Scheduler.MILLISECOND_NS;

  final SimulatedCluster cluster;
  final History history;
  private final Scheduler scheduler;
  private final ExpiryChecker expiry;
  private final List<Member> members = new ArrayList<>();
  private GroupChecker checker;
  private int nameCount;

  /** The first joins without a response. A late copy of one may create a deleted group again. */
  private int unconfirmedJoinCount;

  private boolean isDisrupting = true;
  private boolean isDeleting;

  SimulatedGroup(SimulatedCluster cluster, History history, ExpiryChecker expiry) {
    this.cluster = cluster;
    this.history = history;
    this.expiry = expiry;
    scheduler = cluster.scheduler;
    checker = createChecker(createName());
    addMember(createName());
    scheduler.scheduleRandomly(DISRUPTION_INTERVAL_NS, this::disruptGroup);
  }

  boolean isDisrupting() {
    return isDisrupting;
  }

  void stopDisruptions() {
    isDisrupting = false;
  }

  List<String> findUnmetConditions() {
    return IntStream.range(0, Math.min(MAX_CONSUMED_SHARD_COUNT, cluster.profile.shardCount()))
        .filter(
            shard ->
                members.stream()
                    .flatMap(member -> member.consumers.values().stream())
                    .noneMatch(consumer -> consumer.hasCaughtUp(shard)))
        .mapToObj(shard -> "group " + checker.name + " has not caught up with shard " + shard)
        .toList();
  }

  /** Returns a delay within the duration of a call that commits a few entries. */
  long drawCallDelayNs() {
    return scheduler.drawDelayNs(
        3 * (cluster.profile.networkDelayNs() + cluster.profile.diskDelayNs()));
  }

  /** Continues with a new group, whose name no late call can refer to. */
  void abandonGroup() {
    List.copyOf(members).forEach(Member::stop);
    checker = createChecker(createName());
    unconfirmedJoinCount = 0;
    addMember(createName());
  }

  private String createName() {
    return "n" + ++nameCount;
  }

  private GroupChecker createChecker(String name) {
    From from = scheduler.drawElement(List.of(From.EARLIEST, From.LATEST, From.SNAPSHOT));
    return new GroupChecker(cluster, expiry, name, from);
  }

  private void addMember(String memberId) {
    Member member = new Member(memberId);
    members.add(member);
    member.sendHeartbeat();
  }

  private void disruptGroup() {
    if (!isDisrupting) {
      return;
    }
    scheduler.scheduleRandomly(DISRUPTION_INTERVAL_NS, this::disruptGroup);
    if (isDeleting) {
      return;
    }
    Member member = scheduler.drawElement(members);
    switch (scheduler.getRandom().nextInt(13)) {
      case 0 -> member.stop();
      case 1, 2 -> member.leaveGroup(() -> {});
      case 3 ->
          member.nextHeartbeatNs =
              scheduler.getNowNs() + scheduler.drawDelayNs(3 * Scheduler.SECOND_NS);
      case 4, 5 -> member.consumers.values().forEach(GroupShardConsumer::reconnect);
      case 6, 7 -> {
        if (members.size() < MAX_MEMBER_COUNT) {
          addMember(createName());
        }
      }
      case 8 ->
          member.blockEndNs = scheduler.getNowNs() + scheduler.drawDelayNs(3 * Scheduler.SECOND_NS);
      default -> {
        isDeleting = checker.isCreated();
        if (isDeleting) {
          removeMembers(() -> new Deletion().start());
        }
      }
    }
    if (members.isEmpty() && !isDeleting) {
      addMember(createName());
    }
  }

  private void removeMembers(Runnable onRemoved) {
    List<Member> formerMembers = List.copyOf(members);
    formerMembers.forEach(Member::stop);
    Runnable action = onRemoved;
    for (Member member : formerMembers) {
      Runnable nextAction = action;
      action = () -> member.leaveGroup(nextAction);
    }
    action.run();
  }

  private void sendJoin(
      GroupChecker group,
      String memberId,
      long appliedGeneration,
      boolean isBlocked,
      Consumer<Message> onResult) {
    int firstJoinCount = appliedGeneration == 0 ? 1 : 0;
    unconfirmedJoinCount += firstJoinCount;
    ClientConnection.sendToRandomNode(
        cluster,
        JoinGroupRequest.newBuilder()
            .setGroup(group.name)
            .setMemberId(memberId)
            .setFrom(group.from)
            .setAppliedGeneration(appliedGeneration)
            .setHandlerTimeMs(isBlocked ? Integer.MAX_VALUE : 0)
            .build(),
        result -> {
          if (result instanceof JoinGroupResponse && group.name.equals(checker.name)) {
            unconfirmedJoinCount -= firstJoinCount;
          }
          onResult.accept(result);
        });
  }

  /** A delete of the group without members, which may race with the join of a new member. */
  private final class Deletion {
    private final GroupChecker successor = createChecker(checker.name);
    private final String memberId = createName();
    private final boolean hadUnconfirmedJoin = unconfirmedJoinCount > 0;
    private Message result = History.NO_RESPONSE;
    private int pendingCallCount = 1;

    void start() {
      if (scheduler.drawChance(0.6)) {
        pendingCallCount++;
        scheduler.schedule(
            drawCallDelayNs(), () -> sendJoin(successor, memberId, 0, false, _ -> completeCall()));
      }
      ClientConnection.sendToRandomNode(
          cluster,
          DeleteGroupRequest.newBuilder().setGroup(checker.name).build(),
          deleteResult -> {
            result = deleteResult;
            completeCall();
          });
    }

    private void completeCall() {
      if (--pendingCallCount > 0) {
        return;
      }
      isDeleting = false;
      if (result instanceof ErrorDetail error && error.getCode() == ErrorCode.CONDITION_FAILED) {
        cluster.coverage.increment("group.delete_refused");
        addMember(memberId);
      } else if (result instanceof ErrorDetail || hadUnconfirmedJoin) {
        abandonGroup();
      } else {
        cluster.coverage.increment("group.created_again");
        checker = successor;
        addMember(memberId);
      }
    }
  }

  private final class Member {
    private final String id;
    private final GroupChecker group = checker;
    private final Map<ShardAssignment, GroupShardConsumer> consumers = new LinkedHashMap<>();
    private long appliedGeneration;

    /** The member keeps consuming while its heartbeats are suspended. */
    private long nextHeartbeatNs;

    /** Until then, the member reports a blocked handler; 0 if it never has. */
    private long blockEndNs;

    Member(String id) {
      this.id = id;
    }

    void stop() {
      members.remove(this);
      consumers.values().forEach(GroupShardConsumer::stop);
    }

    void leaveGroup(Runnable onDone) {
      stop();
      ClientConnection.sendToRandomNode(
          cluster,
          LeaveGroupRequest.newBuilder().setGroup(group.name).setMemberId(id).build(),
          _ -> onDone.run());
    }

    void sendHeartbeat() {
      if (!members.contains(this)) {
        return;
      }
      if (isDisrupting && scheduler.getNowNs() < nextHeartbeatNs) {
        scheduler.schedule(RETRY_DELAY_NS, this::sendHeartbeat);
      } else {
        long sendNs = scheduler.getNowNs();
        boolean isBlocked = isDisrupting && sendNs < blockEndNs;
        sendJoin(
            group,
            id,
            appliedGeneration,
            isBlocked,
            result -> {
              if (result instanceof JoinGroupResponse response) {
                checkHeartbeat(response.getAssignmentsList(), isBlocked, sendNs);
              }
              handleResult(result);
            });
      }
    }

    private void checkHeartbeat(List<ShardAssignment> assignments, boolean isBlocked, long sendNs) {
      if (isBlocked) {
        cluster.coverage.increment("group.blocked_heartbeat");
        group.blockedMembers.recordBlockedHeartbeat(assignments, sendNs, scheduler.getNowNs());
      } else if (blockEndNs == 0 && !group.hasRebuild(0)) {
        group.blockedMembers.checkWorkingHeartbeat(assignments, sendNs, scheduler.getNowNs());
      }
    }

    private void handleResult(Message result) {
      if (!members.contains(this)) {
        return;
      }
      if (result instanceof JoinGroupResponse response) {
        group.recordJoin();
        applyAssignments(response.getAssignmentsList());
        appliedGeneration = response.getGeneration();
        scheduler.schedule(
            response.getHeartbeatIntervalMs() * Scheduler.MILLISECOND_NS, this::sendHeartbeat);
      } else if (((ErrorDetail) result).getCode() != ErrorCode.INVALID_ARGUMENT) {
        scheduler.scheduleRandomly(RETRY_DELAY_NS, this::sendHeartbeat);
      } else if (cluster.observer.isRebuilt(cluster.profile.shardCount())) {
        abandonGroup();
      } else {
        throw new PromiseViolation("P4", "a heartbeat of group", group.name, "got", result);
      }
    }

    private void applyAssignments(List<ShardAssignment> assignments) {
      consumers.forEach(
          (assignment, consumer) -> {
            if (!assignments.contains(assignment)) {
              consumer.stop();
            }
          });
      consumers.keySet().retainAll(assignments);
      for (ShardAssignment assignment : assignments) {
        if (assignment.getShard() < MAX_CONSUMED_SHARD_COUNT) {
          consumers.computeIfAbsent(
              assignment, _ -> new GroupShardConsumer(SimulatedGroup.this, group, assignment));
        }
      }
    }
  }
}
