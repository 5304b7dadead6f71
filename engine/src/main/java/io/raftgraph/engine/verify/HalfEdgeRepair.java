package io.raftgraph.engine.verify;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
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
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Repairs the edges of which an override has lost one half, during one term of leadership. Each
 * shard checks its halves whose other half is in an overridden shard, and that shard checks all its
 * halves. A new leader starts an unfinished pass again.
 */
final class HalfEdgeRepair {
  private static final Logger LOG = LoggerFactory.getLogger(HalfEdgeRepair.class);

  private static final long POLL_INTERVAL_NS = TimeUnit.SECONDS.toNanos(1);
  private static final long PAGE_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(2);

  private final Replica leader;
  private final EngineLoop loop;

  /** The epochs of the overridden shards that the running passes cover. */
  private final Map<Integer, Integer> passEpochs = new TreeMap<>();

  private int passCount;
  private long mismatchCount;
  private boolean isClosed;

  private HalfEdgeRepair(Replica leader) {
    this.leader = leader;
    this.loop = leader.getLoop();
  }

  static void install(EngineLoop loop, Replicas replicas) {
    LeaderScope<HalfEdgeRepair> repairs =
        new LeaderScope<>(replicas, HalfEdgeRepair::new, repair -> repair.isClosed = true);
    loop.scheduleRepeating(
        POLL_INTERVAL_NS,
        () -> {
          Map<Integer, Integer> epochs = listOverriddenShards(loop.getTopology());
          if (!epochs.isEmpty()) {
            repairs.getAll().forEach(repair -> repair.startPassIfDue(epochs));
          }
        });
  }

  private static Map<Integer, Integer> listOverriddenShards(Topology topology) {
    Map<Integer, Integer> epochs = new TreeMap<>();
    for (int shard = 0; shard < topology.getShardCount(); shard++) {
      int epoch = HistoryEpochs.getEpoch(topology.getLeaderTerm(shard));
      if (epoch > 0) {
        epochs.put(shard, epoch);
      }
    }
    return epochs;
  }

  private void startPassIfDue(Map<Integer, Integer> epochs) {
    List<Integer> shards = new ArrayList<>();
    epochs.forEach(
        (shard, epoch) -> {
          if (isPassDue(shard, epoch) && passEpochs.putIfAbsent(shard, epoch) == null) {
            shards.add(shard);
          }
        });
    if (!shards.isEmpty()) {
      passCount++;
      checkPage(shards, ByteString.EMPTY);
    }
  }

  private boolean isPassDue(int shard, int epoch) {
    OverrideState overrides = leader.getEvaluator().getOverrideState();
    // The routing can still name a concurrent history of the leader's own shard.
    return (shard != leader.getShard() || epoch >= overrides.getEpoch())
        && HistoryEpochs.needsRepair(epoch, overrides.getRepairedEpoch(shard));
  }

  private void checkPage(List<Integer> shards, ByteString position) {
    if (isClosed) {
      return;
    }
    VerifyEdgesRequest.Builder request =
        VerifyEdgesRequest.newBuilder().setRepair(true).setPosition(position);
    if (!shards.contains(leader.getShard())) {
      request.addAllPeerShards(shards);
    }
    ShardCall call =
        ShardCall.of(
            output -> output.writeMessage(request.build()),
            reply -> onPageChecked(shards, reply.readMessage(VerifyEdgesResponse.parser())),
            _ -> loop.schedule(POLL_INTERVAL_NS, () -> retryPage(shards, position)));
    loop.getCalls()
        .callNode(
            loop.getNodeId(),
            leader.getShard(),
            EdgePageCheck.CHECK_PAGE,
            loop.getNowNs() + Verification.CALL_TIMEOUT_NS,
            call);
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

  private void onPageChecked(List<Integer> shards, VerifyEdgesResponse page) {
    mismatchCount += page.getMismatchesCount();
    if (page.getNextPosition().isEmpty()) {
      leader.awaitWritable(Waiter.of(() -> finishPass(shards), () -> removePass(shards)));
    } else {
      loop.schedule(passCount * PAGE_INTERVAL_NS, () -> checkPage(shards, page.getNextPosition()));
    }
  }

  private void finishPass(List<Integer> shards) {
    LOG.warn(
        "Shard {} has repaired {} edges after the override of the shards {}",
        leader.getShard(),
        mismatchCount,
        shards);
    mismatchCount = 0;
    for (int shard : shards) {
      leader
          .getEvaluator()
          .getOverrideState()
          .setRepairedEpoch(shard, requireNonNull(passEpochs.get(shard)));
    }
    removePass(shards);
  }

  private void removePass(List<Integer> shards) {
    passCount--;
    shards.forEach(passEpochs::remove);
  }
}
