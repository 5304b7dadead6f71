package io.raftgraph.engine.runtime;

import io.raftgraph.protocol.v1.TraversalIndexSchema;
import io.raftgraph.protocol.v1.TraversalIndexStatus;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * This node's view of the traversal indexes of the cluster, including its own. Only hints for
 * routing and status. Thread-safe.
 */
public final class IndexNodes {
  public static final long ANNOUNCE_INTERVAL_NS = TimeUnit.SECONDS.toNanos(1);
  private static final long ANNOUNCEMENT_TIMEOUT_NS = 3 * ANNOUNCE_INTERVAL_NS;

  private final PeerHealth health;
  private final Platform platform;

  /** By node id: the time of its last announcement, if that reported a ready index. */
  private final Map<Integer, Long> readyTimesNs = new ConcurrentSkipListMap<>();

  private volatile @Nullable TraversalIndexStatus ownStatus;
  private volatile boolean hasEndedFirstBuild;
  private volatile boolean isOwnIndexTooSlow;
  private volatile @Nullable TraversalIndexSchema declaration;

  IndexNodes(PeerHealth health, Platform platform) {
    this.health = health;
    this.platform = platform;
  }

  /** Returns the ids of the reachable nodes whose index answers reads, in ascending order. */
  public List<Integer> listReadyNodes() {
    long minTimeNs = platform.getMonotonicTimeNs() - ANNOUNCEMENT_TIMEOUT_NS;
    return readyTimesNs.entrySet().stream()
        .filter(entry -> entry.getValue() >= minTimeNs)
        .map(Map.Entry::getKey)
        .filter(nodeId -> health.getState(nodeId) != PeerHealth.State.DOWN)
        .toList();
  }

  public void recordAnnouncement(int nodeId, boolean isReady) {
    if (isReady) {
      readyTimesNs.put(nodeId, platform.getMonotonicTimeNs());
    } else {
      readyTimesNs.remove(nodeId);
    }
  }

  public boolean isOwnIndexReady() {
    TraversalIndexStatus status = ownStatus;
    return status != null && status.getState() == TraversalIndexStatus.State.READY;
  }

  /** Returns whether clients and other nodes should send their covered reads to this node. */
  public boolean isOwnIndexAdvertised() {
    return isOwnIndexReady() && !isOwnIndexTooSlow;
  }

  public void setOwnIndexTooSlow(boolean isTooSlow) {
    isOwnIndexTooSlow = isTooSlow;
  }

  /** Returns whether this node has been building its index ever since it started. */
  public boolean isOwnIndexStarting() {
    return ownStatus != null && !hasEndedFirstBuild;
  }

  /** Returns null unless this is an index node. */
  public @Nullable TraversalIndexStatus getOwnStatus() {
    return ownStatus;
  }

  /** Called by one loop. */
  public void setOwnStatus(TraversalIndexStatus status) {
    ownStatus = status;
    if (status.getState() != TraversalIndexStatus.State.BUILDING) {
      hasEndedFirstBuild = true;
    }
  }

  /** Returns null if the newest schema that this node knows declares no index. */
  public @Nullable TraversalIndexSchema getDeclaration() {
    return declaration;
  }

  public void setDeclaration(@Nullable TraversalIndexSchema newDeclaration) {
    declaration = newDeclaration;
  }
}
