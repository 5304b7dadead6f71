package io.raftgraph.server.founding;

import io.raftgraph.engine.archive.RestoreArea;
import io.raftgraph.protocol.RaftGraphException;
import io.raftgraph.protocol.v1.ClusterMap;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.InitRequest;
import io.raftgraph.protocol.v1.NodeInfo;
import io.raftgraph.protocol.v1.PrepareInitRequest;
import io.raftgraph.server.config.HostPort;
import io.raftgraph.server.peer.DiscoveryHistory;
import io.raftgraph.storage.file.FileSystem;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides how a process starts its engine: from the data directory, as a founding member named by
 * {@code admin init}, or as an empty member of the cluster that a seed describes. It has no thread,
 * socket or clock of its own, so the simulator runs it. Thread-safe.
 */
public final class FoundingProtocol {
  /** How often an undecided process asks its seeds and {@link #getFoundingPeers} for the map. */
  public static final long SEED_POLL_INTERVAL_MS = 500;

  private static final Logger LOG = LoggerFactory.getLogger(FoundingProtocol.class);
  private static final long INIT_WINDOW_NS = TimeUnit.MINUTES.toNanos(1);

  /** Names the factory method of {@code Engine}. */
  public enum StartMode {
    OPEN,
    CREATE,
    RESUME_CREATION,
    JOIN
  }

  public record Decision(StartMode mode, ClusterMap map) {}

  private final NodeInfo localNode;
  private final InitPreparation preparation;
  private final LongSupplier clockNs;
  private final long initNonce;
  private final CompletableFuture<Decision> decision = new CompletableFuture<>();
  private long joinAllowedAtNs;
  private Set<Integer> preparedNodeIds = Set.of();
  private long reservationEndNs;
  private boolean isReservedForRestore;
  private volatile long ignoredClusterId;
  private volatile @Nullable ClusterMap foundingMap;
  private volatile List<HostPort> foundingPeers;
  private volatile boolean isFounder;
  private volatile long clusterId;
  private volatile boolean isMemberOfSeedCluster;

  /** {@code clockNs} is monotonic, and {@code initNonce} must differ between all processes. */
  public FoundingProtocol(
      NodeInfo localNode,
      FileSystem dataFiles,
      FileSystem witnessFiles,
      LongSupplier clockNs,
      long initNonce) {
    this.localNode = localNode;
    this.clockNs = clockNs;
    this.initNonce = initNonce;
    preparation = new InitPreparation(dataFiles, witnessFiles);
    foundingPeers = preparation.getPeers();
    joinAllowedAtNs = clockNs.getAsLong();
    reservationEndNs = joinAllowedAtNs;
  }

  /** The caller starts the engine once this completes, and then calls {@link #finishStart}. */
  public CompletableFuture<Decision> getDecision() {
    return decision;
  }

  /** Returns 0 until the decision. */
  public long getClusterId() {
    return clusterId;
  }

  /** Returns the other nodes of a new cluster. */
  public List<HostPort> getFoundingPeers() {
    return foundingPeers;
  }

  /** Returns whether this process took part in creating the cluster. Set before the decision. */
  public boolean isFounder() {
    return isFounder;
  }

  public boolean isMemberOfSeedCluster() {
    return isMemberOfSeedCluster;
  }

  /** Must precede all other events if the data directory has {@code storedMap}. */
  public void selectStoredMap(ClusterMap storedMap) {
    selectCluster(storedMap, StartMode.OPEN);
  }

  /** Must complete after the engine has stored its map, and before the node serves. */
  public void finishStart(DiscoveryHistory history) {
    if (foundingMap != null && foundingMap.getInitNoncesList().contains(initNonce)) {
      history.markComplete();
    }
    preparation.deleteFiles();
  }

  /**
   * Like {@link #acceptSeedMap(ClusterMap, boolean, DiscoveryHistory)}, but ignores the map of a
   * restore from which a later run has taken {@code restoreArea} over. Joining would delete the
   * staged files, which that map counts on.
   */
  public void acceptSeedMap(
      ClusterMap map, boolean isFirstProcess, DiscoveryHistory history, RestoreArea restoreArea) {
    boolean isPreparedRestore =
        map.getRestoreEpoch() != 0
            && map.getInitNoncesList().stream()
                .anyMatch(nonce -> nonce == initNonce || preparation.isEarlierNonce(nonce));
    if (!isPreparedRestore) {
      acceptSeedMap(map, isFirstProcess, history);
      return;
    }
    boolean isAccepted =
        restoreArea.tryFounding(
            map.getClusterId(),
            () -> {
              acceptSeedMap(map, isFirstProcess, history);
              return decision.isDone();
            });
    if (!isAccepted && !decision.isDone() && ignoredClusterId != map.getClusterId()) {
      ignoredClusterId = map.getClusterId();
      LOG.warn(
          "Ignoring cluster {} of a seed, because a later run of 'raftgraph restore' has taken over this node; complete that run, and empty the data directory of each node that it leaves out",
          Long.toHexString(map.getClusterId()));
    }
  }

  /**
   * Handles the reply of a seed, whose {@link DiscoveryHistory} returned {@code isFirstProcess}.
   */
  public synchronized void acceptSeedMap(
      ClusterMap map, boolean isFirstProcess, DiscoveryHistory history) {
    boolean isMember =
        map.getNodesList().stream().anyMatch(node -> node.getId() == localNode.getId());
    isMemberOfSeedCluster |= isMember;
    Optional<Long> ownNonce =
        map.getInitNoncesList().stream().filter(nonce -> canFoundCluster(map, nonce)).findAny();
    if (isMember && ownNonce.isPresent()) {
      foundCluster(map, ownNonce.get(), isOlderThanCluster(map, ownNonce.get()));
    } else if (isFirstProcess && mustFetchMap(map)) {
      foundingPeers = listPeerAddresses(map);
      if (history.isConfirmedByAll(map, localNode.getId())) {
        selectCluster(map, StartMode.RESUME_CREATION);
      }
    } else if (isMember && clockNs.getAsLong() - joinAllowedAtNs >= 0) {
      selectCluster(map, StartMode.JOIN);
    }
  }

  /** Returns the nonce of this process, for the cluster map. */
  public synchronized long prepareInit(PrepareInitRequest request) {
    requireUndecided();
    List<HostPort> peers = parsePeerAddresses(request.getPeerAddressesList());
    reserveForNodes(new TreeSet<>(request.getNodesList()), request.getRestoredClusterId() != 0);
    preparation.store(initNonce, peers);
    foundingPeers = peers;
    // Otherwise repeated calls would keep an emptied node out of its cluster.
    if (!isMemberOfSeedCluster) {
      joinAllowedAtNs = clockNs.getAsLong() + INIT_WINDOW_NS;
    }
    return initNonce;
  }

  private List<HostPort> parsePeerAddresses(List<String> addresses) {
    try {
      return addresses.stream()
          .filter(address -> !address.equals(localNode.getPeerAddress()))
          .map(HostPort::parse)
          .toList();
    } catch (IllegalArgumentException e) {
      throw new RaftGraphException(ErrorCode.INVALID_ARGUMENT, "peer_addresses: " + e.getMessage());
    }
  }

  /**
   * The lowest node orders commands with equal {@code nodeIds}; others could each get some nodes. A
   * restore has already taken the node over from an earlier one, so it need not wait for that.
   */
  private void reserveForNodes(Set<Integer> nodeIds, boolean isRestore) {
    long remainingNs = reservationEndNs - clockNs.getAsLong();
    if (remainingNs > 0
        && !nodeIds.equals(preparedNodeIds)
        && !(isRestore && isReservedForRestore)) {
      throw new RaftGraphException(
          ErrorCode.CONDITION_FAILED,
          "another 'admin init' has prepared node %d for a cluster of the nodes %s; if that command has ended, retry in %d s"
              .formatted(
                  localNode.getId(),
                  preparedNodeIds,
                  TimeUnit.NANOSECONDS.toSeconds(remainingNs) + 1));
    }
    preparedNodeIds = nodeIds;
    isReservedForRestore = isRestore;
    reservationEndNs = clockNs.getAsLong() + INIT_WINDOW_NS;
  }

  /** Unless this throws, the caller answers {@code request} once the node serves. */
  public synchronized void acceptInit(InitRequest request) {
    // The map may have arrived through a seed first.
    if (!request.getClusterMap().equals(foundingMap)) {
      requireUndecided();
    }
    if (!canFoundCluster(request.getClusterMap(), request.getNonce())
        || !request.getClusterMap().getNodesList().contains(localNode)) {
      throw new RaftGraphException(
          ErrorCode.INVALID_ARGUMENT,
          "node "
              + localNode.getId()
              + " is not in cluster_map, or since PrepareInit has lost its data directory or, with replica_count 1, been rebooted");
    }
    if (mustFetchMap(request.getClusterMap())) {
      LOG.info(
          "received Init; waiting for the map from the peer.advertised_address of another node");
      foundingPeers = listPeerAddresses(request.getClusterMap());
    } else {
      foundCluster(request.getClusterMap(), request.getNonce(), true);
    }
  }

  /**
   * After a restart, the disk may be a copy from before saved writes. Only another replica can then
   * refuse an empty log, so {@code nonce} founds a lone replica only if it is provably unused.
   */
  private boolean canFoundCluster(ClusterMap map, long nonce) {
    return nonce == initNonce
        || preparation.isUnusedNonce(nonce)
        || (preparation.isEarlierNonce(nonce) && map.getReplicaCount() > 1);
  }

  /**
   * Returns whether this node founds its replicas only with a map from a peer, so that {@link
   * DiscoveryHistory} can prove to a later process that it has not. The lowest node has the map
   * first.
   */
  private boolean mustFetchMap(ClusterMap map) {
    return map.getReplicaCount() == 1
        && map.getInitNoncesCount() > 0
        && map.getNodesList().contains(localNode)
        && map.getNodesList().stream().anyMatch(node -> node.getId() < localNode.getId());
  }

  private List<HostPort> listPeerAddresses(ClusterMap map) {
    return parsePeerAddresses(map.getNodesList().stream().map(NodeInfo::getPeerAddress).toList());
  }

  private void foundCluster(ClusterMap map, long nonce, boolean isNewCluster) {
    if (!decision.isDone()) {
      foundingMap = map;
      isFounder = isNewCluster;
      selectCluster(
          map, isOlderThanCluster(map, nonce) ? StartMode.CREATE : StartMode.RESUME_CREATION);
    }
  }

  /** Returns whether {@code map} is the first, and was prepared with this process. */
  private boolean isOlderThanCluster(ClusterMap map, long nonce) {
    return nonce == initNonce && map.getVersion() == 1 && map.getNodesList().contains(localNode);
  }

  private synchronized void selectCluster(ClusterMap map, StartMode mode) {
    if (!decision.isDone()) {
      clusterId = map.getClusterId();
      decision.complete(new Decision(mode, map));
    }
  }

  public void requireUndecided() {
    if (decision.isDone()) {
      throw new RaftGraphException(
          ErrorCode.CONDITION_FAILED,
          "node " + localNode.getId() + " is already in a cluster; a cluster is created only once");
    }
  }
}
