package io.raftgraph.engine.index;

import io.raftgraph.engine.index.feed.LiveIndex;
import io.raftgraph.engine.index.feed.LoopFeed;
import io.raftgraph.engine.index.feed.ReportHandler;
import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.runtime.Topology;
import io.raftgraph.engine.wire.MessageType;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Connects one loop of an index node to the present {@link LiveIndex}. */
final class IndexLoop implements Topology.Listener {
  private static final long TICK_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(100);

  private final EngineLoop loop;
  private final IndexReads reads;
  private @Nullable LiveIndex live;
  private @Nullable LoopFeed feed;

  /** {@code erasureTimeoutNs} is called on {@code loop}. */
  IndexLoop(EngineLoop loop, IndexReads reads, LongSupplier erasureTimeoutNs) {
    this.loop = loop;
    this.reads = reads;
    ReportHandler reportHandler = new ReportHandler(loop);
    loop.getMessenger()
        .register(
            MessageType.INDEX_REPORT,
            (senderNode, _, _, reports) -> {
              if (live != null) {
                reportHandler.applyReports(live, senderNode, reports);
              }
            });
    loop.getTopology().addListener(this);
    loop.scheduleRepeating(
        TICK_INTERVAL_NS,
        () -> {
          if (feed != null) {
            feed.tick(erasureTimeoutNs.getAsLong());
          }
        });
  }

  void replaceIndex(@Nullable LiveIndex replacement) {
    live = replacement;
    reads.replaceIndex(replacement);
    feed = replacement == null ? null : new LoopFeed(loop, replacement);
  }

  @Override
  public void onMapChanged() {
    if (feed != null) {
      feed.checkEpochs();
    }
  }
}
