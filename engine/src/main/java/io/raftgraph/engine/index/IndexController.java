package io.raftgraph.engine.index;

import io.micrometer.core.instrument.Gauge;
import io.raftgraph.engine.clock.UptimeClock;
import io.raftgraph.engine.index.feed.FeedCounters;
import io.raftgraph.engine.index.feed.LiveIndex;
import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.runtime.IndexNodes;
import io.raftgraph.engine.runtime.Node;
import io.raftgraph.engine.runtime.PeerHealth;
import io.raftgraph.engine.runtime.Setting;
import io.raftgraph.engine.wire.MessageType;
import io.raftgraph.graph.schema.IndexLayout;
import io.raftgraph.index.TraversalIndex;
import io.raftgraph.protocol.v1.NodeInfo;
import io.raftgraph.protocol.v1.Problem;
import io.raftgraph.protocol.v1.TraversalIndexStatus;
import io.raftgraph.protocol.v1.TraversalIndexStatus.State;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The life cycle of an index node's index: it follows the declaration, enforces the memory limit,
 * and reports and announces the state. Owned by the control loop.
 */
final class IndexController {
  private static final Logger LOG = LoggerFactory.getLogger(IndexController.class);

  /** Bounds the lag while no read requests a round. On an idle node, it becomes one second. */
  private static final long TICK_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(50);

  /** The graph may have shrunk by then. */
  private static final long MEMORY_RETRY_DELAY_NS = TimeUnit.HOURS.toNanos(1);

  /** Between two queries of the other nodes while the declared index is known not to fit. */
  private static final long BLOCKED_QUERY_INTERVAL_NS = TimeUnit.SECONDS.toNanos(1);

  /** From this round trip to the voters, another node's shards answer a leader read sooner. */
  private static final long SLOW_ROUND_TRIP_NS = TimeUnit.MILLISECONDS.toNanos(150);

  /** A shorter slow period is a pause, after which the other index nodes need this one. */
  private static final long MIN_SLOW_DURATION_NS = TimeUnit.SECONDS.toNanos(2);

  private final Node node;
  private final UptimeClock uptime;
  private final EngineLoop loop;
  private final Consumer<@Nullable LiveIndex> onIndexReplaced;
  private final LongConsumer onProgress;
  private final FeedCounters counters;
  private final long memoryLimitBytes;

  /** The present index, and the earlier ones that may still hold memory. */
  private final List<LiveIndex> openIndexes = new ArrayList<>();

  private IndexLayout layout = IndexLayout.EMPTY;
  private @Nullable LiveIndex live;
  private long buildTimeNs;

  /** The round that the last tick has requested. */
  private long tickRound;

  /** The last tick at which this node could answer leader reads as well as the others. */
  private long timelyTimeNs;

  private boolean isQueryingStates;
  private long nextQueryTimeNs;

  /**
   * Until then, an index of an earlier layout is kept, because the declared one has exceeded the
   * memory limit of another node. That node may be down meanwhile. Any thread reads it.
   */
  private volatile long rebuildBlockedUntilNs;

  private volatile TraversalIndexStatus status;

  /**
   * @param isDeclared whether the stored schema has an index, so that {@link #replaceLayout}
   *     follows
   * @param onIndexReplaced passes one reference to each loop
   */
  IndexController(
      Node node,
      UptimeClock uptime,
      boolean isDeclared,
      Consumer<@Nullable LiveIndex> onIndexReplaced,
      LongConsumer onProgress) {
    this.node = node;
    this.uptime = uptime;
    this.loop = node.getControlLoop();
    this.onIndexReplaced = onIndexReplaced;
    this.onProgress = onProgress;
    memoryLimitBytes = loop.getSettings().get(IndexSettings.MEMORY_SIZE);
    status =
        TraversalIndexStatus.newBuilder()
            .setState(isDeclared ? State.BUILDING : State.UNDECLARED)
            .build();
    counters = FeedCounters.register(loop.getMeterRegistry());
    registerGauge("ready", current -> current.getState() == State.READY ? 1 : 0);
    registerGauge("building", current -> current.getState() == State.BUILDING ? 1 : 0);
    registerGauge("memory.bytes", TraversalIndexStatus::getMemoryBytes);
    registerGauge(
        "memory.ratio",
        current ->
            current.getState() == State.MEMORY_LIMIT
                ? 1
                : (double) current.getMemoryBytes() / memoryLimitBytes);
    registerGauge("lag.seconds", current -> current.getLagMs() / 1000.0);
    node.addProblemSource(this::listProblems);
    node.getIndexNodes().setOwnStatus(status);
    loop.scheduleRepeating(TICK_INTERVAL_NS, this::tick);
    loop.scheduleRepeating(
        IndexNodes.ANNOUNCE_INTERVAL_NS,
        () -> {
          if (status.getState() == State.READY) {
            announceState();
          }
        });
  }

  @Nullable LiveIndex getLiveIndex() {
    return live;
  }

  /**
   * A ready index keeps answering what it covers until it is this node's turn. It is then dropped
   * first, because the memory may not hold both.
   */
  void replaceLayout(IndexLayout newLayout) {
    layout = newLayout;
    rebuildBlockedUntilNs = 0;
    if (newLayout.isEmpty() || (status.getState() != State.READY && !hasDeclaredIndex())) {
      replaceIndex(!newLayout.isEmpty());
    }
  }

  /** Returns the state of the index of the declared layout. */
  State getDeclaredState() {
    return live == null || hasDeclaredIndex() ? status.getState() : State.BUILDING;
  }

  /** The loops and the background tasks must have stopped. */
  void close() {
    openIndexes.forEach(LiveIndex::close);
  }

  private void tick() {
    if (live != null && !live.isFed()) {
      LOG.warn("Dropped the traversal index: it needs more than {} bytes", memoryLimitBytes);
      replaceIndex(!hasDeclaredIndex());
    } else if (live != null) {
      live.updateRoundTrip();
      updateStatus();
      tickRound = loop.getNowNs() - TICK_INTERVAL_NS / 2;
      live.requestRound(tickRound);
      awaitRebuildTurn();
    } else if (!layout.isEmpty() && loop.getNowNs() - buildTimeNs > MEMORY_RETRY_DELAY_NS) {
      replaceIndex(true);
    }
  }

  private boolean hasDeclaredIndex() {
    return live != null && live.getLayout().equals(layout);
  }

  /** Replaces an index of an earlier layout once no other node precedes this one. */
  private void awaitRebuildTurn() {
    if (hasDeclaredIndex() || isQueryingStates || loop.getNowNs() < nextQueryTimeNs) {
      return;
    }
    isQueryingStates = true;
    IndexLayout queriedLayout = layout;
    IndexStates.query(
        loop,
        queriedLayout,
        states -> {
          isQueryingStates = false;
          if (live != null && layout.equals(queriedLayout) && !hasDeclaredIndex()) {
            onOtherStates(states);
          }
        });
  }

  private void onOtherStates(Map<Integer, State> states) {
    if (states.containsValue(State.MEMORY_LIMIT)) {
      rebuildBlockedUntilNs = loop.getNowNs() + MEMORY_RETRY_DELAY_NS;
    } else if (states.containsValue(State.READY)) {
      rebuildBlockedUntilNs = 0;
    }
    if (loop.getNowNs() < rebuildBlockedUntilNs) {
      nextQueryTimeNs = loop.getNowNs() + BLOCKED_QUERY_INTERVAL_NS;
    } else if (!node.getIndexNodes().isOwnIndexAdvertised() || !hasPredecessor(states)) {
      replaceIndex(true);
    }
  }

  /** Nodes that still answer with an earlier layout take their turns in the order of their ids. */
  private boolean hasPredecessor(Map<Integer, State> states) {
    List<Integer> readyNodes = node.getIndexNodes().listReadyNodes();
    return states.entrySet().stream()
        .filter(entry -> entry.getValue() == State.BUILDING && entry.getKey() != loop.getNodeId())
        .anyMatch(
            entry -> entry.getKey() < loop.getNodeId() || !readyNodes.contains(entry.getKey()));
  }

  private long getTimelyRound(LiveIndex index) {
    return tickRound - Math.max(TICK_INTERVAL_NS, 2 * index.getRoundTripNs());
  }

  private void replaceIndex(boolean buildsIndex) {
    if (live != null) {
      live.stop();
      live = null;
    }
    rebuildBlockedUntilNs = 0;
    openIndexes.removeIf(LiveIndex::isClosed);
    if (buildsIndex) {
      int shardCount = loop.getTopology().getShardCount();
      live =
          new LiveIndex(
              node,
              uptime,
              new TraversalIndex(layout, shardCount, memoryLimitBytes),
              counters,
              onProgress);
      openIndexes.add(live);
      buildTimeNs = loop.getNowNs();
      timelyTimeNs = buildTimeNs;
    }
    updateStatus();
    onIndexReplaced.accept(live);
  }

  private void updateStatus() {
    State previousState = status.getState();
    boolean wasAdvertised = node.getIndexNodes().isOwnIndexAdvertised();
    node.getIndexNodes().setOwnIndexTooSlow(live != null && updateSlowness(live));
    TraversalIndexStatus.Builder next =
        live != null
            ? live.describe(loop.getNowNs(), getTimelyRound(live))
            : TraversalIndexStatus.newBuilder()
                .setState(layout.isEmpty() ? State.UNDECLARED : State.MEMORY_LIMIT);
    status = next.setMemoryLimitBytes(memoryLimitBytes).build();
    node.getIndexNodes().setOwnStatus(status);
    if (status.getState() != previousState) {
      LOG.info(
          "Traversal index: state={}, memory_bytes={}", status.getState(), status.getMemoryBytes());
      announceState();
    } else if (node.getIndexNodes().isOwnIndexAdvertised() != wasAdvertised) {
      LOG.info(
          wasAdvertised
              ? "This node is too slow for reads on its traversal index; they move to other nodes"
              : "Reads return to this node's traversal index");
      announceState();
    }
  }

  /** Returns whether other nodes answer the covered reads better, even on the shards. */
  private boolean updateSlowness(LiveIndex index) {
    if (index.getRoundTripNs() < SLOW_ROUND_TRIP_NS
        || node.getPeerHealth().getState(loop.getNodeId()) != PeerHealth.State.SLOW) {
      timelyTimeNs = loop.getNowNs();
    }
    return loop.getNowNs() - timelyTimeNs >= MIN_SLOW_DURATION_NS;
  }

  private void announceState() {
    boolean isReady = node.getIndexNodes().isOwnIndexAdvertised() && !node.isStopping();
    for (NodeInfo peer : loop.getTopology().getClusterMap().getNodesList()) {
      loop.getMessenger()
          .sendToLoop(peer.getId(), 0, MessageType.INDEX_STATE)
          .writeBoolean(isReady);
    }
  }

  private List<Problem> listProblems() {
    Problem.Builder problem = Problem.newBuilder().setSeverity(Problem.Severity.WARNING);
    TraversalIndexStatus current = status;
    switch (current.getState()) {
      case BUILDING ->
          problem
              .setDescription(
                  "The traversal index of node %d has caught up with %d of %d shards, so its reads go to the shards."
                      .formatted(
                          loop.getNodeId(),
                          current.getReadyShardCount(),
                          loop.getTopology().getShardCount()))
              .setRemedy("Wait. If the count does not rise, check the node's connections.");
      case MEMORY_LIMIT ->
          problem
              .setDescription(
                  "The traversal index of node %d needs more than %s, so it is dropped and its reads go to the shards."
                      .formatted(loop.getNodeId(), Setting.formatSize(memoryLimitBytes)))
              .setRemedy(
                  "Raise index.memory.size and restart the node, or declare less in the schema's traversal_index.");
      default -> {
        if (rebuildBlockedUntilNs == 0) {
          return List.of();
        }
        problem
            .setDescription(
                "Node %d keeps the traversal index of an earlier schema, because the declared one exceeds index.memory.size on another node."
                    .formatted(loop.getNodeId()))
            .setRemedy(
                "Declare less in the schema's traversal_index, or raise index.memory.size on all index nodes and restart them one at a time.");
      }
    }
    return List.of(problem.build());
  }

  private void registerGauge(String suffix, ToDoubleFunction<TraversalIndexStatus> getValue) {
    Gauge.builder("raftgraph.index." + suffix, () -> getValue.applyAsDouble(status))
        .register(loop.getMeterRegistry());
  }
}
