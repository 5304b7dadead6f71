package io.raftgraph.testing.simulation;

import io.raftgraph.engine.index.IndexCoverage;
import io.raftgraph.engine.index.IndexRead;
import io.raftgraph.engine.index.IndexReads;
import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.graph.schema.IndexedLabel;
import io.raftgraph.graph.store.EdgeDirection;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.index.IndexReader;
import io.raftgraph.protocol.v1.Change;
import io.raftgraph.protocol.v1.VertexId;
import io.raftgraph.raft.Entry;
import io.raftgraph.testing.history.PromiseViolation;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Starts reads on random indexes, and checks every claim of coverage against the committed log. It
 * asks about all shards and vertices, also long before a client's read would, so it sees a wrong
 * claim even if no client reads the changed vertex in time.
 */
final class IndexCoverageChecker {
  private static final int SAMPLES_PER_READ = 8;

  private final SimulatedCluster cluster;
  private final Scheduler scheduler;
  private final long thinkTimeNs;
  private boolean isRunning;

  private record Read(SimulatedProcess process, EngineLoop loop, IndexRead read, long startNs) {}

  IndexCoverageChecker(SimulatedCluster cluster, long thinkTimeNs) {
    this.cluster = cluster;
    this.scheduler = cluster.scheduler;
    this.thinkTimeNs = thinkTimeNs;
  }

  void start() {
    isRunning = true;
    startRead();
  }

  void stop() {
    isRunning = false;
  }

  private void startRead() {
    if (!isRunning) {
      return;
    }
    scheduler.scheduleRandomly(thinkTimeNs, this::startRead);
    SimulatedProcess process = scheduler.drawElement(cluster.getMachines()).process;
    if (process == null || !process.isAlive()) {
      return;
    }
    EngineLoop loop = scheduler.drawElement(process.getLoops());
    long maxLagMs = scheduler.drawElement(List.of(0L, 30L, -1L));
    boolean isLeaderRead = scheduler.drawChance(0.7);
    process.runOnLoop(
        loop,
        () -> {
          IndexReads reads = process.getEngine().getIndexReads(loop);
          IndexRead read =
              isLeaderRead ? reads.beginLeaderRead() : reads.beginFollowerRead(maxLagMs, null);
          if (read != null) {
            Read started = new Read(process, loop, read, scheduler.getNowNs());
            read.awaitRound(() -> checkCoverage(started));
            sampleCoverage(started, SAMPLES_PER_READ, cluster.profile.networkDelayNs());
            if (isLeaderRead) {
              long delayNs =
                  scheduler.drawElement(
                      List.of(cluster.profile.networkDelayNs(), Scheduler.SECOND_NS));
              scheduler.scheduleRandomly(
                  delayNs,
                  () ->
                      process.runOnLoop(
                          loop,
                          () ->
                              checkSharedRound(
                                  process, loop, read.getRequiredRound(), started.startNs())));
            }
          }
        });
  }

  /**
   * Checks a later read in {@code round}, of a request that began at {@code startNs}. The index may
   * be a new one by then. Must run on {@code loop}.
   */
  void checkSharedRound(SimulatedProcess process, EngineLoop loop, long round, long startNs) {
    IndexRead read = process.getEngine().getIndexReads(loop).continueLeaderRead(round);
    if (read != null) {
      checkCoverage(new Read(process, loop, read, startNs));
    }
  }

  private void sampleCoverage(Read read, int remainingCount, long delayNs) {
    checkCoverage(read);
    if (remainingCount > 0) {
      scheduler.scheduleRandomly(
          delayNs,
          () ->
              read.process()
                  .runOnLoop(
                      read.loop(), () -> sampleCoverage(read, remainingCount - 1, 2 * delayNs)));
    }
  }

  private void checkCoverage(Read read) {
    IndexReads reads = read.process().getEngine().getIndexReads(read.loop());
    IndexReader reader = reads.acquireReader(read.read());
    if (reader == null) {
      return;
    }
    for (int shard = 0; shard < cluster.profile.shardCount(); shard++) {
      if (cluster.observer.hasOneHistory(shard) && reader.hasPart(shard)) {
        checkShard(read, reader, shard);
      }
    }
    reads.releaseReader(reader);
  }

  private void checkShard(Read read, IndexReader reader, int shard) {
    boolean isShardCovered = read.read().isCovered(reader, shard);
    long lagNs = TimeUnit.MILLISECONDS.toNanos(read.read().getLagMs(reader, shard));
    long requiredIndex = cluster.observer.getLastIndexBefore(shard, read.startNs() - lagNs);
    long appliedIndex = reader.getAppliedIndex(shard);
    cluster.coverage.add("index.shard_covered", isShardCovered ? 1 : 0);
    if (!isShardCovered && read.read().isCovered(reader, shard, 0)) {
      cluster.coverage.increment("index.keys_covered");
    }
    for (long index = appliedIndex + 1; index <= requiredIndex; index++) {
      Entry entry = cluster.observer.getEntries(shard).get((int) index - 1);
      boolean isCovered =
          isShardCovered
              || CommitObserver.decodeChanges(entry).stream()
                  .anyMatch(change -> isChangeCovered(read.read(), reader, shard, change));
      if (isCovered) {
        throw new PromiseViolation(
            lagNs == 0 ? "P2" : "P3",
            "the index of",
            read.process().machine,
            "covers the saved entry",
            index,
            "of shard",
            shard,
            "at the applied index",
            appliedIndex);
      }
    }
  }

  /** Returns whether {@code read} claims to cover data of the index that {@code change} changes. */
  private static boolean isChangeCovered(
      IndexRead read, IndexReader reader, int shard, Change change) {
    long hash = hashOwner(change);
    return switch (change.getOperation()) {
      case PUT_OUT_EDGE, DELETE_OUT_EDGE ->
          isIndexed(read, change, EdgeDirection.OUT) && read.isCovered(reader, shard, hash);
      case PUT_IN_EDGE, DELETE_IN_EDGE ->
          isIndexed(read, change, EdgeDirection.IN) && read.isCovered(reader, shard, hash);
      default ->
          read.isCovered(reader, shard, hash)
              || read.isCovered(reader, shard, IndexCoverage.getRowHash(hash));
    };
  }

  private static boolean isIndexed(IndexRead read, Change change, EdgeDirection direction) {
    IndexedLabel label =
        read.getIndex().getLayout().findEdgeLabel(Slice.of(change.getEdge().getLabel()));
    return label != null && label.hasDirection(direction);
  }

  private static long hashOwner(Change change) {
    VertexId owner =
        switch (change.getOperation()) {
          case PUT_OUT_EDGE, DELETE_OUT_EDGE -> change.getEdge().getSource();
          case PUT_IN_EDGE, DELETE_IN_EDGE -> change.getEdge().getTarget();
          default -> change.getVertex();
        };
    return Slice.of(owner.toByteArray()).hash64();
  }
}
