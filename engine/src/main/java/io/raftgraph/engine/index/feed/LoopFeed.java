package io.raftgraph.engine.index.feed;

import io.raftgraph.engine.runtime.EngineLoop;
import java.util.ArrayDeque;
import java.util.List;

/** Drives the parts of the shards that one loop owns. */
public final class LoopFeed {
  /** While one load waits for the disk, the other uses the core. */
  private static final int MAX_LOAD_COUNT = 2;

  /** While one copy waits for its source, the other applies a page. */
  private static final int MIN_COPY_LIMIT = 2;

  private final EngineLoop loop;
  private final LiveIndex live;

  /** In the order in which they may start a build. */
  private final ArrayDeque<PartSupplier> suppliers = new ArrayDeque<>();

  private final ArrayDeque<ShardPart> unmaintainedParts = new ArrayDeque<>();
  private int loadCount;
  private int copyCount;

  public LoopFeed(EngineLoop loop, LiveIndex live) {
    this.loop = loop;
    this.live = live;
    for (ShardPart part : live.getParts()) {
      if (loop.getNode().getShardLoop(part.getShard()).equals(loop)) {
        suppliers.add(live.getSupplier(part.getShard()));
      }
    }
    checkEpochs();
    suppliers.forEach(supplier -> supplier.findFile(this::startBuilds));
  }

  /** Must follow each change of the cluster map. */
  public void checkEpochs() {
    suppliers.forEach(PartSupplier::checkEpoch);
  }

  /** Must be called periodically. See {@link PartSupplier#checkProgress}. */
  public void tick(long erasureTimeoutNs) {
    suppliers.forEach(supplier -> supplier.checkProgress(erasureTimeoutNs));
    startBuilds();
    if (unmaintainedParts.isEmpty()) {
      suppliers.forEach(supplier -> unmaintainedParts.add(supplier.getPart()));
      maintainNextPart();
    }
  }

  private void startBuilds() {
    // A copy mostly waits for round trips and for its source's rate, so each node can serve one.
    // The loops divide that limit as they do the shards, or the fullest would need another round.
    int maxCopyCount =
        Math.max(
            MIN_COPY_LIMIT,
            Math.ceilDiv(
                loop.getTopology().getClusterMap().getNodesCount() * suppliers.size(),
                live.getIndex().getShardCount()));
    for (PartSupplier supplier : List.copyOf(suppliers)) {
      if (!live.isFed() || !supplier.needsBuild()) {
        continue;
      }
      if (supplier.hasUnreadFile() && loadCount < MAX_LOAD_COUNT) {
        loadCount++;
        startBuild(supplier, () -> loadCount--);
      } else if (!supplier.hasUnreadFile() && copyCount < maxCopyCount) {
        copyCount++;
        startBuild(supplier, () -> copyCount--);
      }
    }
  }

  private void startBuild(PartSupplier supplier, Runnable onEnded) {
    // A shard that keeps failing must not starve the others.
    suppliers.remove(supplier);
    suppliers.add(supplier);
    loop.markActive();
    supplier.startBuild(
        () -> {
          onEnded.run();
          startBuilds();
        });
  }

  /** A part with a backlog ends the loop's slice, and gets another in a later cycle. */
  private void maintainNextPart() {
    while (live.isFed() && !unmaintainedParts.isEmpty()) {
      ShardPart part = unmaintainedParts.remove();
      if (part.runMaintenance()) {
        unmaintainedParts.add(part);
        loop.runNextCycle(this::maintainNextPart);
        return;
      }
    }
  }
}
