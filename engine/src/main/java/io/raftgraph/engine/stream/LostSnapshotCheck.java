package io.raftgraph.engine.stream;

import io.raftgraph.engine.runtime.Caller;
import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.runtime.MessageType;
import io.raftgraph.engine.runtime.ShardCall;
import io.raftgraph.engine.shard.Replica;
import io.raftgraph.engine.shard.Replicas;
import io.raftgraph.engine.shard.Waiter;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Answers a fetch of a pinned snapshot that the leader lacks. After restarts, repairs or moves no
 * replica may have it; the token then expires at once instead of with its lease.
 */
final class LostSnapshotCheck {
  private static final MessageType LACKS_SNAPSHOT = new MessageType(119);
  private static final long TIMEOUT_NS = TimeUnit.MILLISECONDS.toNanos(100);

  private final Replica leader;
  private final Caller caller;
  private final FetchRequest fetch;
  private int remainingCount;

  private LostSnapshotCheck(Replica leader, Caller caller, FetchRequest fetch, int memberCount) {
    this.leader = leader;
    this.caller = caller;
    this.fetch = fetch;
    this.remainingCount = memberCount;
  }

  static void install(Replicas replicas, SnapshotViews views) {
    replicas.registerCallHandler(
        LACKS_SNAPSHOT,
        (replica, caller, request) -> {
          long index = request.readVarint();
          boolean hasView = views.getViews(replica).containsKey(index);
          caller.reply().writeBoolean(!hasView && replica.getAppliedIndex() >= index);
        });
  }

  /**
   * Fails {@code caller} if all members lack the snapshot of {@code fetch}; otherwise runs {@code
   * redirect}. A member that has been silent for a lease lacks it, or renewals would keep the
   * consumer waiting for as long as that node is down.
   */
  static void start(Replica leader, Caller caller, FetchRequest fetch, Runnable redirect) {
    EngineLoop loop = leader.getLoop();
    List<Integer> members = leader.getRaft().configuration().members();
    LostSnapshotCheck check = new LostSnapshotCheck(leader, caller, fetch, members.size());
    for (int nodeId : members) {
      loop.getCalls()
          .callNode(
              nodeId,
              leader.getShard(),
              LACKS_SNAPSHOT,
              loop.getNowNs() + TIMEOUT_NS,
              ShardCall.of(
                  request -> request.writeVarint(fetch.position().index()),
                  reply -> check.countAnswer(reply.readBoolean(), redirect),
                  _ -> check.countAnswer(isSilentForALease(loop, nodeId), redirect)));
    }
  }

  private static boolean isSilentForALease(EngineLoop loop, int nodeId) {
    return loop.getNode().getPeerHealth().getUnansweredNs(nodeId)
        >= loop.getSettings().get(StreamSettings.SNAPSHOT_LEASE).toNanos();
  }

  private void countAnswer(boolean lacksSnapshot, Runnable redirect) {
    if (remainingCount == 0) {
      return;
    }
    if (!lacksSnapshot) {
      remainingCount = 0;
      redirect.run();
    } else if (--remainingCount == 0) {
      if (leader.isClosed()) {
        redirect.run();
      } else if (fetch.options().isProbe()) {
        // The pin still holds the log for a consumer that has received all rows.
        failFetch();
      } else {
        leader.awaitWritable(Waiter.of(() -> deletePin(redirect), redirect));
      }
    }
  }

  /**
   * The consumer may discard its state, so a silent member that returns must not serve its token.
   */
  private void deletePin(Runnable redirect) {
    leader
        .getEvaluator()
        .setSystemValue(SnapshotPin.createKey(PinLease.getPinId(fetch.position())), null);
    leader.awaitCommit(Waiter.of(this::failFetch, redirect));
  }

  private void failFetch() {
    caller.fail(
        StreamErrors.createExpiredError(
            "the snapshot of token", PositionFinder.getEarliest(leader)));
  }
}
