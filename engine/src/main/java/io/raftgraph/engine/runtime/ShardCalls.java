package io.raftgraph.engine.runtime;

import io.raftgraph.engine.wire.MessageType;
import io.raftgraph.protocol.Errors;
import io.raftgraph.protocol.RaftGraphException;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.ErrorDetail;
import io.raftgraph.protocol.wire.WireReader;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Request and reply between loops. Follows redirects, and retries after a disconnect, a leader
 * change or silence, until the call's deadline. An attempt that waits in the receiver's {@link
 * QueuedCalls} is not silent, and is cancelled there once it is not needed. Owned by one loop.
 */
public final class ShardCalls {
  private static final long SCAN_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(20);
  private static final long FIRST_ATTEMPT_TIMEOUT_NS = TimeUnit.MILLISECONDS.toNanos(1000);
  private static final long REDIRECT_BACKOFF_NS = TimeUnit.MILLISECONDS.toNanos(50);

  /**
   * Calls to a shard that lacks a leader for this long fail early, so they do not exhaust admission
   * for other shards.
   */
  private static final long NO_QUORUM_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(2);

  private record Registration(CallHandler handler, boolean isBulk) {}

  /** A period in which each leader call to a shard was redirected. */
  private static final class Outage {
    long startNs;
    long lastRedirectNs;
  }

  private final EngineLoop loop;
  private final Topology topology;
  private final @Nullable Registration[] registrations = new Registration[MessageType.ID_LIMIT];
  private final PendingCalls pendingCalls;
  private final QueuedCalls queuedCalls;
  private final @Nullable Outage[] outages;

  private boolean isScanScheduled;

  ShardCalls(EngineLoop loop) {
    this.loop = loop;
    this.topology = loop.getTopology();
    this.outages = new Outage[topology.getMetadataShard() + 1];
    this.pendingCalls = new PendingCalls(loop.getRandom().nextLong());
    this.queuedCalls = new QueuedCalls(loop);
    loop.getMessenger().register(MessageType.CALL_QUEUED, this::onQueuedNotice);
    loop.getMessenger().register(MessageType.CALL, this::onRequest);
    loop.getMessenger().register(MessageType.REPLY, (_, _, _, body) -> onAnswer(body));
    topology.addListener(
        new Topology.Listener() {
          @Override
          public void onLeaderChanged(int shard) {
            outages[shard] = null;
            int leader = topology.getLeader(shard);
            retryCalls(
                Long.MAX_VALUE,
                call ->
                    call.shard == shard
                        && call.target == ShardCall.Target.LEADER
                        && !(call.isAwaitingReply && call.nodeId == leader));
          }

          @Override
          public void onPeerDisconnected(int nodeId) {
            queuedCalls.dropCallsOf(nodeId);
            retryCalls(Long.MAX_VALUE, call -> call.isAwaitingReply && call.nodeId == nodeId);
          }
        });
  }

  public void register(MessageType type, CallHandler handler) {
    if (registrations[type.id()] != null) {
      throw new IllegalStateException("call type " + type.id() + " already has a handler");
    }
    registrations[type.id()] = new Registration(handler, type.isBulk());
  }

  public void callLeader(int shard, MessageType type, long deadlineNs, ShardCall call) {
    start(call, ShardCall.Target.LEADER, shard, type, deadlineNs);
  }

  /**
   * Like {@link #callLeader}, but tries {@code firstNode} first, unless it is {@link
   * Topology#NO_NODE}.
   */
  public void callNodeThenLeader(
      int firstNode, int shard, MessageType type, long deadlineNs, ShardCall call) {
    call.nodeId = firstNode;
    callLeader(shard, type, deadlineNs, call);
  }

  /**
   * Calls the local replica of {@code shard} if there is one, and the others in turn after a
   * redirect.
   */
  public void callAnyReplica(int shard, MessageType type, long deadlineNs, ShardCall call) {
    start(call, ShardCall.Target.ANY_REPLICA, shard, type, deadlineNs);
  }

  /** Like {@link #callAnyReplica}, but tries {@code firstNode} first if it holds a replica. */
  public void callNodeThenAnyReplica(
      int firstNode, int shard, MessageType type, long deadlineNs, ShardCall call) {
    call.nodeId =
        topology.getReplicaNodes(shard).contains(firstNode) ? firstNode : Topology.NO_NODE;
    callAnyReplica(shard, type, deadlineNs, call);
  }

  /**
   * Calls the loop of {@code nodeId} that owns {@code shard}, once. A redirect or a disconnect
   * fails the call with UNAVAILABLE.
   */
  public void callNode(int nodeId, int shard, MessageType type, long deadlineNs, ShardCall call) {
    call.nodeId = nodeId;
    start(call, ShardCall.Target.NODE, shard, type, deadlineNs);
  }

  /**
   * Like {@link #callNode}, for a call that any loop can answer. It runs on the loop that receives
   * it.
   */
  public void callAnyLoop(int nodeId, MessageType type, long deadlineNs, ShardCall call) {
    callNode(nodeId, ~Messenger.ANY_LOOP, type, deadlineNs, call);
  }

  /** Forgets {@code call} if it is pending; neither of its callbacks runs. */
  public void cancel(ShardCall call) {
    if (pendingCalls.find(call.id) != null) {
      pendingCalls.remove(call);
      cancelQueuedAttempt(call);
    }
  }

  /** Moves the deadline of {@code call}, which must be pending, because it makes progress. */
  public void extendDeadline(ShardCall call, long deadlineNs) {
    call.deadlineNs = Math.max(call.deadlineNs, deadlineNs);
    if (call.isAwaitingReply) {
      pendingCalls.setDueTime(call, getRetryTimeNs(call));
    }
  }

  QueuedCalls getQueuedCalls() {
    return queuedCalls;
  }

  private void start(
      ShardCall call, ShardCall.Target target, int shard, MessageType type, long deadlineNs) {

    call.target = target;
    call.shard = shard;
    call.type = type;
    call.deadlineNs = deadlineNs;
    pendingCalls.add(call);
    sendAttempt(call);
    scheduleScan();
  }

  private void sendAttempt(ShardCall call) {
    cancelQueuedAttempt(call);
    call.nodeId = chooseNode(call);
    call.attemptCount++;
    call.isAwaitingReply = topology.isConnected(call.nodeId);
    if (!call.isAwaitingReply) {
      pendingCalls.setDueTime(call, loop.getNowNs());
      return;
    }
    call.unansweredCount++;
    pendingCalls.setDueTime(call, getRetryTimeNs(call));
    call.writeRequest(
        loop.getMessenger()
            .send(call.nodeId, call.shard, MessageType.CALL, call.type.isBulk())
            .writeLong(call.id)
            .writeVarint(call.attemptCount)
            .writeByte(call.type.id()));
  }

  /** Returns when the latest attempt has been silent for too long, if it stays silent from now. */
  private long getRetryTimeNs(ShardCall call) {
    return call.target == ShardCall.Target.NODE
        ? call.deadlineNs
        : loop.getNowNs() + (FIRST_ATTEMPT_TIMEOUT_NS << Math.min(call.unansweredCount - 1, 3));
  }

  private void onQueuedNotice(int senderNode, int senderLoop, int address, WireReader body) {
    long callId = body.readLong();
    int attempt = body.readVarint32();
    int shard = body.readVarint32();
    ShardCall call = pendingCalls.find(callId);
    if (call == null || attempt != call.attemptCount) {
      sendCancellation(senderNode, shard, callId, attempt);
    } else if (call.isAwaitingReply) {
      call.isQueued = true;
      pendingCalls.setDueTime(call, getRetryTimeNs(call));
      call.onQueued();
    }
  }

  /** An attempt that is not known to be queued is cancelled in answer to its first notice. */
  private void cancelQueuedAttempt(ShardCall call) {
    if (call.isQueued) {
      call.isQueued = false;
      sendCancellation(call.nodeId, call.shard, call.id, call.attemptCount);
    }
  }

  private void sendCancellation(int nodeId, int shard, long callId, int attempt) {
    if (queuedCalls.supportsNotices(nodeId) && topology.isConnected(nodeId)) {
      loop.getMessenger()
          .sendToShard(nodeId, shard, MessageType.CANCEL_CALL)
          .writeLong(callId)
          .writeVarint(attempt);
    }
  }

  private int chooseNode(ShardCall call) {
    if (call.target == ShardCall.Target.NODE
        || (call.attemptCount == 0 && call.nodeId != Topology.NO_NODE)) {
      return call.nodeId;
    }
    int leader = topology.getLeader(call.shard);
    if (call.target == ShardCall.Target.LEADER
        && leader != Topology.NO_NODE
        && leader != call.nodeId) {
      return leader;
    }
    List<Integer> nodes = topology.getReplicaNodes(call.shard);
    if (call.attemptCount == 0 && nodes.contains(loop.getNodeId())) {
      return loop.getNodeId();
    }
    // A leader call asks a random other replica, whose redirect corrects a stale hint.
    int startIndex =
        call.target == ShardCall.Target.LEADER || call.attemptCount == 0
            ? loop.getRandom().nextInt(nodes.size())
            : nodes.indexOf(call.nodeId) + 1;
    for (int step = 0; step < nodes.size(); step++) {
      int candidate = nodes.get((startIndex + step) % nodes.size());
      if (candidate != call.nodeId && topology.isConnected(candidate)) {
        return candidate;
      }
    }
    return call.attemptCount == 0 ? nodes.getFirst() : call.nodeId;
  }

  private void onRequest(int senderNode, int senderLoop, int shard, WireReader body) {
    long callId = body.readLong();
    int attempt = body.readVarint32();
    Registration registration = registrations[body.readByte()];
    if (registration == null) {
      return;
    }
    Caller caller =
        new Caller(loop, senderNode, senderLoop, shard, callId, attempt, registration.isBulk());
    loop.markActive();
    try {
      registration.handler().onCall(caller, body);
    } catch (RaftGraphException e) {
      caller.fail(e.getDetail());
    }
  }

  private void onAnswer(WireReader body) {
    ShardCall call = pendingCalls.find(body.readLong());
    if (call == null) {
      return;
    }
    boolean isLatestAttempt = body.readVarint32() == call.attemptCount && call.isAwaitingReply;
    int status = body.readByte();
    if (status == Caller.REDIRECTED) {
      if (isLatestAttempt) {
        onRedirect(call, body);
      }
      return;
    }
    pendingCalls.remove(call);
    call.unansweredCount--;
    if (call.target == ShardCall.Target.LEADER) {
      outages[call.shard] = null;
    }
    if (status == Caller.REPLIED) {
      call.onReply(body);
    } else {
      call.onFailure(body.readMessage(ErrorDetail.parser()));
    }
  }

  private void onRedirect(ShardCall call, WireReader body) {
    call.isAwaitingReply = false;
    call.isQueued = false;
    if (!body.readBoolean()) {
      call.unansweredCount--;
    }
    int attemptCount = call.attemptCount;
    topology.readLeader(call.shard, body);
    if (call.attemptCount != attemptCount || pendingCalls.find(call.id) == null) {
      // The redirect named a new leader, which caused the retry or the failure of this call.
      return;
    }
    if (body.hasRemaining()) {
      call.lastRefusal = body.readMessage(ErrorDetail.parser());
    }
    boolean hasTriedAll = call.attemptCount >= topology.getReplicaNodes(call.shard).size();
    if (call.target == ShardCall.Target.NODE
        || (hasTriedAll && (call.lastRefusal != null || recordOutage(call)))) {
      fail(call);
      return;
    }
    if (!hasTriedAll) {
      sendAttempt(call);
    } else {
      pendingCalls.setDueTime(call, loop.getNowNs() + REDIRECT_BACKOFF_NS);
    }
  }

  /**
   * Notes a redirect of {@code call}, and returns whether its shard has lacked a leader for too
   * long.
   */
  private boolean recordOutage(ShardCall call) {
    if (call.target != ShardCall.Target.LEADER) {
      return false;
    }
    long nowNs = loop.getNowNs();
    Outage outage = outages[call.shard];
    if (outage == null || nowNs - outage.lastRedirectNs > NO_QUORUM_TIMEOUT_NS) {
      outage = new Outage();
      outage.startNs = nowNs;
      outages[call.shard] = outage;
    }
    outage.lastRedirectNs = nowNs;
    return nowNs - outage.startNs > NO_QUORUM_TIMEOUT_NS;
  }

  private void scheduleScan() {
    if (isScanScheduled || pendingCalls.isEmpty()) {
      return;
    }
    isScanScheduled = true;
    loop.schedule(
        SCAN_INTERVAL_NS,
        () -> {
          retryCalls(loop.getNowNs(), _ -> true);
          isScanScheduled = false;
          scheduleScan();
        });
  }

  private void retryCalls(long maxDueTimeNs, Predicate<ShardCall> filter) {
    for (ShardCall call : pendingCalls.select(maxDueTimeNs, filter)) {
      if (pendingCalls.find(call.id) == null) {
        continue;
      }
      if (call.target == ShardCall.Target.NODE || loop.getNowNs() >= call.deadlineNs) {
        fail(call);
      } else {
        sendAttempt(call);
      }
    }
  }

  private void fail(ShardCall call) {
    pendingCalls.remove(call);
    cancelQueuedAttempt(call);
    if (call.lastRefusal != null) {
      call.onFailure(call.lastRefusal);
    } else if (call.target == ShardCall.Target.LEADER
        && (outages[call.shard] != null || topology.getLeader(call.shard) == Topology.NO_NODE)) {
      call.onFailure(
          Errors.createDetail(
              ErrorCode.NO_QUORUM,
              describeGroup(call.shard)
                  + " has no reachable leader; retry when a majority of its replicas is available"));
    } else {
      call.onFailure(
          Errors.createDetail(
              ErrorCode.UNAVAILABLE,
              describeGroup(call.shard)
                  + " did not answer on node "
                  + call.nodeId
                  + "; retry later"));
    }
  }

  private String describeGroup(int shard) {
    return shard == topology.getMetadataShard() ? "the metadata group" : "shard " + shard;
  }
}
