package io.raftgraph.engine.lifecycle;

import io.raftgraph.engine.clock.ClusterClock;
import io.raftgraph.engine.mirror.MirrorSender;
import io.raftgraph.engine.mirror.Mirrors;
import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.shard.Replica;
import io.raftgraph.engine.shard.TaskGuard;
import io.raftgraph.engine.shard.Waiter;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.protocol.v1.Change;
import io.raftgraph.protocol.v1.EdgeTtl;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/** Schedules and throttles the {@link ExpiryScan}s of a shard during one term of leadership. */
final class ExpirySweep {
  private static final long POLL_INTERVAL_NS = TimeUnit.SECONDS.toNanos(1);
  private static final long MIN_SLICE_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(5);
  private static final long MAX_PASS_INTERVAL_MS = TimeUnit.MINUTES.toMillis(5);
  private static final int PASSES_PER_TTL = 100;

  /** A slice waits for the target shards with this many unsaved bytes, which bounds the outbox. */
  private static final int MAX_BACKLOG_BYTES = 64 << 10;

  private static final long BACKLOG_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(2);

  /** The shards that exceeded {@link #BACKLOG_TIMEOUT_NS}. Their edges stay for a later pass. */
  private final BitSet stalledTargets = new BitSet();

  /** The targets of the previous slice, or all before the first. Only these can delay the next. */
  private final BitSet recentTargets = new BitSet();

  private final Replica leader;
  private final EngineLoop loop;
  private final ClusterClock clock;
  private final ExpiryPacer pacer;
  private final EdgeExpiry expiry;
  private final Mirrors mirrors;
  private List<EdgeTtl> lastPassTtls = List.of();
  private long nextPassNs;
  private int sliceEdgeCount;
  private boolean isClosed;

  private ExpirySweep(
      Replica leader, ClusterClock clock, ExpiryPacer pacer, EdgeExpiry expiry, Mirrors mirrors) {
    this.expiry = expiry;
    this.mirrors = mirrors;
    this.leader = leader;
    loop = leader.getLoop();
    this.clock = clock;
    this.pacer = pacer;
  }

  static ExpirySweep start(
      Replica leader, ClusterClock clock, ExpiryPacer pacer, EdgeExpiry expiry, Mirrors mirrors) {
    ExpirySweep sweep = new ExpirySweep(leader, clock, pacer, expiry, mirrors);
    sweep.schedulePoll();
    return sweep;
  }

  void close() {
    isClosed = true;
  }

  private void schedulePoll() {
    loop.scheduleAligned(POLL_INTERVAL_NS, this::pollPolicies);
  }

  private void pollPolicies() {
    if (isClosed) {
      return;
    }
    List<EdgeTtl> ttls = expiry.getCachedTtls();
    boolean isDue = loop.getNowNs() >= nextPassNs || !ttls.equals(lastPassTtls);
    if (ttls.isEmpty() || !isDue) {
      schedulePoll();
    } else {
      expiry.confirmTtls(leader, this::startPass, this::schedulePoll);
    }
  }

  private void startPass(List<EdgeTtl> ttls) {
    if (isClosed || ttls.isEmpty()) {
      schedulePoll();
      return;
    }
    long minTtlMs = ttls.stream().mapToLong(EdgeTtl::getTtlMs).min().orElseThrow();
    long intervalMs = Math.min(minTtlMs / PASSES_PER_TTL, MAX_PASS_INTERVAL_MS);
    nextPassNs = loop.getNowNs() + TimeUnit.MILLISECONDS.toNanos(intervalMs);
    stalledTargets.clear();
    recentTargets.set(0, leader.getState().getShardCount());
    ExpiryScan scan = new ExpiryScan(leader.getState().getGraph(), ttls, null);
    loop.schedule(
        pacer.reserveSlice(ExpiryScan.MAX_SLICE_EDGES) - loop.getNowNs(), () -> runSlice(scan));
  }

  private void runSlice(ExpiryScan scan) {
    if (isClosed || scan.isComplete()) {
      endPass(scan);
      return;
    }
    BitSet targets = findBackloggedTargets();
    stalledTargets.and(targets);
    targets.andNot(stalledTargets);
    targets.and(recentTargets);
    recentTargets.clear();
    Runnable onTimeout =
        () -> {
          targets.and(findBackloggedTargets());
          stalledTargets.or(targets);
          confirmSlice(scan);
        };
    if (targets.isEmpty()) {
      confirmSlice(scan);
    } else {
      mirrors
          .getSender(leader)
          .awaitSaved(
              targets,
              loop.getNowNs() + BACKLOG_TIMEOUT_NS,
              Waiter.of(
                  () -> loop.execute(() -> confirmSlice(scan)), () -> loop.execute(onTimeout)));
    }
  }

  private BitSet findBackloggedTargets() {
    BitSet targets = new BitSet();
    if (!isClosed && leader.isWritable()) {
      MirrorSender sender = mirrors.getSender(leader);
      if (sender.getBacklogBytes() >= MAX_BACKLOG_BYTES) {
        IntStream.range(0, leader.getState().getShardCount())
            .filter(shard -> sender.getBacklogBytes(shard) >= MAX_BACKLOG_BYTES)
            .forEach(targets::set);
      }
    }
    return targets;
  }

  private void confirmSlice(ExpiryScan scan) {
    if (isClosed) {
      return;
    }
    expiry.confirmTtls(
        leader,
        ttls -> {
          if (!isClosed && ttls.equals(scan.getTtls())) {
            runConfirmedSlice(scan);
          } else {
            endPass(scan);
          }
        },
        () -> endPass(scan));
  }

  private void endPass(ExpiryScan scan) {
    lastPassTtls = scan.isComplete() ? scan.getTtls() : List.of();
    schedulePoll();
  }

  private void runConfirmedSlice(ExpiryScan scan) {
    sliceEdgeCount = 0;
    if (leader.isWritable()
        && !new TaskGuard(leader, "the expiry")
            .runStep(() -> sliceEdgeCount = deleteExpiredEdges(scan))) {
      lastPassTtls = scan.getTtls();
      schedulePoll();
      return;
    }
    long nextSliceNs =
        Math.max(loop.getNowNs() + MIN_SLICE_INTERVAL_NS, pacer.reserveSlice(sliceEdgeCount));
    Runnable scheduleSlice =
        () -> loop.schedule(nextSliceNs - loop.getNowNs(), () -> runSlice(scan));
    leader.awaitCommit(Waiter.of(scheduleSlice, scheduleSlice));
  }

  private int deleteExpiredEdges(ExpiryScan scan) {
    EdgeDeleteBatch batch = new EdgeDeleteBatch(Change.Cause.EXPIRY);
    int edgeCount =
        scan.scanSlice(
            clock.getDeletionTimeMs(),
            target -> {
              int shard = leader.getState().getShardOf(target);
              recentTargets.set(shard);
              return !stalledTargets.get(shard);
            },
            batch);
    if (edgeCount > 0) {
      leader.getEvaluator().deleteEdgesAtVersions(new Slice(), batch.createReader());
      loop.getMeterRegistry().counter("raftgraph.expiry.edges").increment(edgeCount);
    }
    return edgeCount;
  }
}
