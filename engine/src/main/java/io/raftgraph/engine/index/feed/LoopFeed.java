package io.raftgraph.engine.index.feed;

import io.raftgraph.engine.runtime.EngineLoop;
import java.util.ArrayDeque;

/** Drives the parts of the shards that one loop owns. */
public final class LoopFeed {
  /** While one build waits for its source, the other applies a page. */
  private static final int MAX_BUILD_COUNT = 2;

  private final EngineLoop loop;
  private final LiveIndex live;

  /** In the order in which they may start a build. */
  private final ArrayDeque<PartSupplier> suppliers = new ArrayDeque<>();

  private final ArrayDeque<ShardPart> unmaintainedParts = new ArrayDeque<>();
  private int buildCount;

  public LoopFeed(EngineLoop loop, LiveIndex live) {
    this.loop = loop;
    this.live = live;
    for (ShardPart part : live.getParts()) {
      if (loop.getNode().getShardLoop(part.getShard()).equals(loop)) {
        suppliers.add(live.getSupplier(part.getShard()));
      }
    }
    checkEpochs();
    startBuilds();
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
    for (int count = suppliers.size(); count > 0 && buildCount < MAX_BUILD_COUNT; count--) {
      PartSupplier supplier = suppliers.remove();
      suppliers.add(supplier);
      if (live.isFed() && supplier.needsBuild()) {
        buildCount++;
        loop.markActive();
        supplier.startBuild(
            () -> {
              buildCount--;
              startBuilds();
            });
      }
    }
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
