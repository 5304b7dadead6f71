package io.raftgraph.engine.index;

import io.raftgraph.engine.background.BackgroundScheduler;
import io.raftgraph.engine.clock.UptimeClock;
import io.raftgraph.engine.index.feed.IndexCheckpointer;
import io.raftgraph.engine.index.feed.LiveIndex;
import io.raftgraph.engine.index.source.FeedSource;
import io.raftgraph.engine.index.source.HistoryHandler;
import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.runtime.Node;
import io.raftgraph.engine.runtime.Settings;
import io.raftgraph.engine.shard.NodeReplicas;
import io.raftgraph.engine.shard.ShardSettings;
import io.raftgraph.engine.wire.MessageType;
import io.raftgraph.graph.schema.IndexLayout;
import io.raftgraph.protocol.v1.TraversalIndexStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.IntToLongFunction;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Creates the services of this package on a node. Every node supplies index nodes and knows their
 * state; one with {@code node.traversal_index} also holds an index.
 */
public final class IndexService {
  private static final long TICK_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(100);

  private static final int MAX_PAGE_BYTES = 4 << 20;

  /** Exceeds the time that an idle node needs to notice that it is current. */
  private static final long MIN_ERASURE_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(10);

  private final Node node;
  private final Supplier<IndexLayout> declaredLayout;
  private final ToLongFunction<EngineLoop> retentionTimeMs;
  private final FeedSource source;
  private final IndexCheckpointer checkpointer;
  private final long checkpointIntervalNs;
  private final List<IndexReads> readsByLoop = new ArrayList<>();

  /** Empty and null unless this is an index node. */
  private final List<IndexLoop> indexLoops = new ArrayList<>();

  private final @Nullable IndexController controller;

  /** Owned by the control loop. */
  private IndexLayout layout = IndexLayout.EMPTY;

  /**
   * @param declaredLayout returns that of the newest schema that the node knows
   * @param retentionTimeMs is called on its argument
   * @param measureBytesAboveReserves gets a number of disk reserves, and may block
   */
  public IndexService(
      Node node,
      NodeReplicas replicas,
      BackgroundScheduler scheduler,
      UptimeClock uptime,
      Supplier<IndexLayout> declaredLayout,
      ToLongFunction<EngineLoop> retentionTimeMs,
      IntToLongFunction measureBytesAboveReserves) {
    this.node = node;
    this.declaredLayout = declaredLayout;
    this.retentionTimeMs = retentionTimeMs;
    Settings settings = node.getConfig().settings();
    EngineLoop controlLoop = node.getControlLoop();
    int pageBytes = (int) Math.min(MAX_PAGE_BYTES, settings.get(IndexSettings.PAGE_SIZE));
    source = new FeedSource(node, replicas);
    long checkpointRate = settings.get(ShardSettings.CHECKPOINT_RATE);
    boolean holdsReplicas = settings.get(IndexSettings.HOLDS_REPLICAS);
    // With a second reserve, checkpoints are deleted before growing replicas are suspended.
    int reserveCount = holdsReplicas ? 2 : 1;
    checkpointer =
        new IndexCheckpointer(
            controlLoop,
            scheduler,
            new IndexCheckpointer.Rates(
                Math.max(checkpointRate, settings.get(IndexSettings.BUILD_RATE)),
                checkpointRate,
                holdsReplicas),
            () -> measureBytesAboveReserves.applyAsLong(reserveCount));
    checkpointIntervalNs = settings.get(IndexSettings.CHECKPOINT_INTERVAL).toNanos();
    boolean isIndexNode = settings.get(IndexSettings.IS_INDEX_NODE);
    HistoryHandler.install(
        node, replicas, source, scheduler, settings.get(IndexSettings.BUILD_RATE), pageBytes);
    for (EngineLoop loop : node.getLoops()) {
      readsByLoop.add(new IndexReads(loop));
      if (isIndexNode) {
        indexLoops.add(new IndexLoop(loop, readsByLoop.getLast(), () -> getErasureTimeoutNs(loop)));
      }
      loop.getMessenger()
          .register(
              MessageType.INDEX_STATE,
              (senderNode, _, _, body) ->
                  node.getIndexNodes().recordAnnouncement(senderNode, body.readBoolean()));
    }
    controller =
        isIndexNode
            ? new IndexController(
                node,
                uptime,
                !declaredLayout.get().isEmpty(),
                this::replaceIndex,
                this::notifyReads)
            : null;
    IndexStates.install(controlLoop, this::getState);
    controlLoop.execute(this::tick);
    controlLoop.scheduleRepeating(TICK_INTERVAL_NS, this::tick);
  }

  public IndexReads getReads(EngineLoop loop) {
    return readsByLoop.get(loop.getIndex());
  }

  /** Frees the memory. The loops and the background tasks must have stopped. */
  public void close() {
    readsByLoop.forEach(IndexReads::closeReaders);
    if (controller != null) {
      controller.close();
    }
  }

  private void tick() {
    updateLayout();
    LiveIndex live = controller == null ? null : controller.getLiveIndex();
    checkpointer.tick(
        live,
        live == null
            ? checkpointIntervalNs
            : Math.min(checkpointIntervalNs, getErasureTimeoutNs(node.getControlLoop()) / 2));
  }

  private void updateLayout() {
    IndexLayout declared = declaredLayout.get();
    if (declared.equals(layout)) {
      return;
    }
    layout = declared;
    source.setLayout(declared);
    node.getIndexNodes()
        .setDeclaration(declared.isEmpty() ? null : declared.getSchema().getTraversalIndex());
    if (controller != null) {
      controller.replaceLayout(declared);
    }
  }

  private TraversalIndexStatus.State getState(long layoutFingerprint) {
    updateLayout();
    if (controller == null) {
      return TraversalIndexStatus.State.UNDECLARED;
    }
    return layoutFingerprint == layout.getFingerprint()
        ? controller.getDeclaredState()
        : TraversalIndexStatus.State.BUILDING;
  }

  private void replaceIndex(@Nullable LiveIndex live) {
    node.broadcast(loop -> indexLoops.get(loop.getIndex()).replaceIndex(live));
  }

  private void notifyReads(long settledRound) {
    for (int index = 0; index < readsByLoop.size(); index++) {
      readsByLoop.get(index).onProgress(settledRound);
    }
  }

  private long getErasureTimeoutNs(EngineLoop loop) {
    return Math.max(
        MIN_ERASURE_TIMEOUT_NS, TimeUnit.MILLISECONDS.toNanos(retentionTimeMs.applyAsLong(loop)));
  }
}
