package io.raftgraph.engine.verify;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.raftgraph.engine.mirror.Mirrors;
import io.raftgraph.engine.mirror.PeerHistories;
import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.runtime.ShardCall;
import io.raftgraph.engine.runtime.Topology;
import io.raftgraph.engine.shard.LeaderScope;
import io.raftgraph.engine.shard.Replica;
import io.raftgraph.engine.shard.Replicas;
import io.raftgraph.engine.shard.Waiter;
import io.raftgraph.graph.state.OverrideState;
import io.raftgraph.protocol.v1.VerifyEdgesRequest;
import io.raftgraph.protocol.v1.VerifyEdgesResponse;
import io.raftgraph.raft.HistoryEpochs;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Repairs the edges of which an override has lost one half, during one term of leadership. Each
 * shard checks its halves whose other half is in an overridden shard, and that shard checks all its
 * halves. A new leader starts an unfinished pass again.
 *
 * <p>After a switch between concurrent histories ({@link PeerHistories}), the overridden shard may
 * have ended its own pass long ago. The switching shard then also requests a check of the other
 * halves.
 */
final class HalfEdgeRepair {
  private static final Logger LOG = LoggerFactory.getLogger(HalfEdgeRepair.class);

  static final long POLL_INTERVAL_NS = TimeUnit.SECONDS.toNanos(1);
  private static final long PAGE_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(2);

  /** The history of an overridden shard at the start of a pass. */
  private record PassHistory(int epoch, int switchCount) {}

  private final Replica leader;
  private final EngineLoop loop;
  private final Mirrors mirrors;
  private final PeerHistories histories;

  /** By overridden shard that a running pass covers. */
  private final Map<Integer, PassHistory> passHistories = new TreeMap<>();

  private int passCount;
  private long mismatchCount;
  private boolean isClosed;

  private HalfEdgeRepair(Replica leader, Mirrors mirrors) {
    this.leader = leader;
    this.loop = leader.getLoop();
    this.mirrors = mirrors;
    this.histories = mirrors.getPeerHistories(leader);
  }

  static void install(EngineLoop loop, Replicas replicas, Mirrors mirrors) {
    LeaderScope<HalfEdgeRepair> repairs =
        new LeaderScope<>(
            replicas,
            leader -> new HalfEdgeRepair(leader, mirrors),
            repair -> repair.isClosed = true);
    loop.scheduleRepeating(
        POLL_INTERVAL_NS,
        () -> {
          List<Integer> shards = listOverriddenShards(loop.getTopology());
          if (!shards.isEmpty()) {
            repairs.getAll().forEach(repair -> repair.startPassIfDue(shards));
          }
        });
  }

  private static List<Integer> listOverriddenShards(Topology topology) {
    return IntStream.range(0, topology.getShardCount())
        .filter(shard -> HistoryEpochs.getEpoch(topology.getLeaderTerm(shard)) > 0)
        .boxed()
        .toList();
  }

  private void startPassIfDue(List<Integer> overriddenShards) {
    OverrideState overrides = leader.getEvaluator().getOverrideState();
    List<Integer> shards = new ArrayList<>();
    for (int shard : overriddenShards) {
      int epoch = shard == leader.getShard() ? overrides.getEpoch() : updatePeerEpoch(shard);
      if (HistoryEpochs.needsRepair(epoch, overrides.getRepairedEpoch(shard))
          && passHistories.putIfAbsent(
                  shard, new PassHistory(epoch, histories.getSwitchCount(shard)))
              == null) {
        shards.add(shard);
      }
    }
    if (!shards.isEmpty()) {
      passCount++;
      checkPage(shards, ByteString.EMPTY);
    }
  }

  /**
   * Returns the followed epoch. The routing can still name a concurrent history without a leader.
   */
  private int updatePeerEpoch(int shard) {
    long routedHistory = HistoryEpochs.getHistoryNumber(loop.getTopology().getLeaderTerm(shard));
    histories.observeHistory(shard, routedHistory);
    long followedHistory = histories.getHistoryNumber(shard);
    if (routedHistory != followedHistory) {
      mirrors.getInboundFlush(leader).queryHistory(shard);
    }
    return HistoryEpochs.getEpochOfHistory(followedHistory);
  }

  private void checkPage(List<Integer> shards, ByteString position) {
    if (isClosed) {
      return;
    }
    ShardCall call =
        createPageCall(
            shards.contains(leader.getShard()) ? List.of() : shards,
            position,
            nextPosition -> checkPage(shards, nextPosition),
            () -> onOwnHalvesChecked(shards),
            () -> retryPage(shards, position));
    loop.getCalls()
        .callNode(
            loop.getNodeId(), leader.getShard(), EdgePageCheck.CHECK_PAGE, getDeadlineNs(), call);
  }

  /**
   * Bisects the pass. The deletions of an overridden shard wait for its repair, which an
   * unavailable third shard must not delay.
   */
  private void retryPage(List<Integer> shards, ByteString position) {
    int middle = shards.size() / 2;
    if (middle > 0) {
      passCount++;
      checkPage(shards.subList(0, middle), position);
    }
    checkPage(shards.subList(middle, shards.size()), position);
  }

  private void onOwnHalvesChecked(List<Integer> shards) {
    passCount += shards.size() - 1;
    for (int shard : shards) {
      if (histories.hasSwitched(shard)) {
        checkPeerPage(shard, ByteString.EMPTY);
      } else {
        finishPass(shard);
      }
    }
  }

  /** Checks a page of the halves in {@code peerShard} whose other half belongs to this shard. */
  private void checkPeerPage(int peerShard, ByteString position) {
    if (isClosed) {
      return;
    }
    ShardCall call =
        createPageCall(
            List.of(leader.getShard()),
            position,
            nextPosition -> checkPeerPage(peerShard, nextPosition),
            () -> finishPass(peerShard),
            () -> checkPeerPage(peerShard, position));
    loop.getCalls().callLeader(peerShard, EdgePageCheck.CHECK_PAGE, getDeadlineNs(), call);
  }

  private ShardCall createPageCall(
      List<Integer> peerShards,
      ByteString position,
      Consumer<ByteString> checkNextPage,
      Runnable onLastPage,
      Runnable retryPage) {
    VerifyEdgesRequest request =
        VerifyEdgesRequest.newBuilder()
            .setRepair(true)
            .setPosition(position)
            .addAllPeerShards(peerShards)
            .build();
    return ShardCall.of(
        output -> output.writeMessage(request),
        reply -> {
          VerifyEdgesResponse page = reply.readMessage(VerifyEdgesResponse.parser());
          mismatchCount += page.getMismatchesCount();
          if (page.getNextPosition().isEmpty()) {
            onLastPage.run();
          } else {
            loop.schedule(
                passCount * PAGE_INTERVAL_NS, () -> checkNextPage.accept(page.getNextPosition()));
          }
        },
        _ -> loop.schedule(POLL_INTERVAL_NS, retryPage));
  }

  private long getDeadlineNs() {
    return loop.getNowNs() + Verification.CALL_TIMEOUT_NS;
  }

  private void finishPass(int shard) {
    leader.awaitWritable(
        Waiter.of(() -> logRepair(shard, removePass(shard)), () -> removePass(shard)));
  }

  private void logRepair(int shard, PassHistory history) {
    if (isClosed || history.switchCount != histories.getSwitchCount(shard)) {
      return;
    }
    LOG.warn(
        "Shard {} has ended its repair after the override of shard {}; {} edges were repaired since its last report",
        leader.getShard(),
        shard,
        mismatchCount);
    mismatchCount = 0;
    leader.getEvaluator().getOverrideState().setRepairedEpoch(shard, history.epoch);
  }

  private PassHistory removePass(int shard) {
    passCount--;
    return requireNonNull(passHistories.remove(shard));
  }
}
