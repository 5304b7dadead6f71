package io.raftgraph.server.peer;

import io.netty.channel.Channel;
import io.netty.handler.ssl.SslHandler;
import io.raftgraph.engine.wire.FeatureRange;
import io.raftgraph.protocol.v1.ClusterMap;
import io.raftgraph.protocol.v1.NodeInfo;
import io.raftgraph.server.config.HostPort;
import io.raftgraph.server.loop.ServerLoops;
import io.raftgraph.server.security.CertificateHosts;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.agrona.collections.Int2ObjectHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Connects every loop of this node to every other node of the cluster map. Thread-safe. */
public final class PeerTransport {
  /**
   * Receives the transport's events. Notices about one node alternate, starting with a disconnect.
   */
  public interface Listener {
    /** Called on loop {@code loopIndex}, which reuses {@code batch} afterwards. */
    void onBatch(int loopIndex, int senderNode, byte[] batch, int length);

    void onConnected(int nodeId);

    void onDisconnected(int nodeId);

    /**
     * Returns whether the cluster has continued without this node, so that no empty node may get
     * its map.
     */
    default boolean isFenced() {
      return false;
    }

    /** Reads the ids of the cluster's nodes linearizably, or fails within seconds. */
    default CompletableFuture<Set<Integer>> readMemberIds() {
      return CompletableFuture.failedFuture(new UnsupportedOperationException());
    }
  }

  private static final Logger LOG = LoggerFactory.getLogger(PeerTransport.class);
  private static final long REFUSAL_LOG_INTERVAL_NS = TimeUnit.SECONDS.toNanos(10);

  private static final int MAX_PEERS_WITH_OWN_LINKS = 7;

  private final ServerLoops loops;
  private final PeerSockets sockets;
  private final Listener listener;
  private final int nodeId;
  private final UnlistedPeers unlistedPeers;
  private ClusterMap clusterMap;
  private long nextRefusalLogNs = System.nanoTime();

  /** Copied on write, so that sending takes no lock. */
  private volatile Int2ObjectHashMap<Peer> peers = new Int2ObjectHashMap<>();

  public PeerTransport(
      ServerLoops loops, PeerSockets sockets, ClusterMap clusterMap, Listener listener) {
    this.loops = loops;
    this.sockets = sockets;
    this.listener = listener;
    this.nodeId = sockets.getConfig().getNodeId();
    this.clusterMap = clusterMap;
    unlistedPeers =
        new UnlistedPeers(listener::readMemberIds, this::disconnectUnlistedPeer, System::nanoTime);
    sockets.setFeatureLevel(FeatureRange.getLevel(clusterMap));
  }

  /** Starts to listen and to dial. The connections close with the loops. */
  public void start() {
    synchronized (this) {
      clusterMap.getNodesList().forEach(this::connectMember);
    }
    sockets.listen(loops, this::acceptConnection);
    Future<?> _ =
        loops
            .get(0)
            .getIoLoop()
            .scheduleWithFixedDelay(unlistedPeers::checkAdmittedPeers, 5, 5, TimeUnit.SECONDS);
  }

  /** Connects to the new nodes of {@code newMap}, and stops dialing the nodes that left. */
  public synchronized void updateMap(ClusterMap newMap) {
    Set<NodeInfo> previousNodes = Set.copyOf(clusterMap.getNodesList());
    clusterMap = newMap;
    sockets.setFeatureLevel(FeatureRange.getLevel(newMap));
    Set<Integer> memberIds = new HashSet<>();
    for (NodeInfo node : newMap.getNodesList()) {
      memberIds.add(node.getId());
      if (!previousNodes.contains(node)) {
        connectMember(node);
      }
    }
    unlistedPeers.removeListedPeers(memberIds);
    peers.forEach(
        (id, peer) -> {
          if (!memberIds.contains(id)) {
            peer.close();
          }
        });
  }

  /**
   * Sends the first {@code length} bytes of {@code batch}. Called on loop {@code loopIndex}. The
   * batch is dropped if the peer is disconnected or does not keep up.
   */
  public void send(int loopIndex, int targetNode, boolean isBulk, byte[] batch, int length) {
    Peer peer = peers.get(targetNode);
    if (peer != null) {
      peer.getLink(isBulk ? loopIndex : selectLiveLoop(loopIndex, targetNode), isBulk)
          .send(batch, length);
    }
  }

  /**
   * The loops share one connection per peer, unless that would leave some of them without any, or
   * the two hand-offs per message take too long.
   */
  private int selectLiveLoop(int loopIndex, int targetNode) {
    boolean needsOwnLink =
        peers.size() < loops.size() || loops.get(loopIndex).getPacer().favorsLatency();
    // Both ends of a pair choose the same loop, so TCP acknowledgements travel with data.
    return !needsOwnLink || peers.size() > MAX_PEERS_WITH_OWN_LINKS
        ? (nodeId + targetNode) % loops.size()
        : loopIndex;
  }

  private void connectMember(NodeInfo node) {
    if (node.getId() == nodeId) {
      return;
    }
    try {
      HostPort address = HostPort.parse(node.getPeerAddress());
      Peer existingPeer = peers.get(node.getId());
      if (existingPeer != null) {
        existingPeer.requireCertificateHost(address.host());
      }
      connectPeer(node.getId(), address);
    } catch (IllegalArgumentException e) {
      LOG.error("node {} has an invalid peer address: {}", node.getId(), e.getMessage());
    }
  }

  private Peer connectPeer(int peerId, HostPort address) {
    Peer peer = peers.get(peerId);
    if (peer == null) {
      peer = new Peer(peerId, address, clusterMap.getClusterId(), loops, sockets, listener);
      Int2ObjectHashMap<Peer> copy = new Int2ObjectHashMap<>(peers);
      copy.put(peerId, peer);
      peers = copy;
      loops.get(0).getPacer().setPeerCount(copy.size());
    }
    peer.connect(address);
    return peer;
  }

  private synchronized void acceptConnection(Channel channel, PeerHello hello) {
    Optional<String> levelConflict =
        hello.findLevelConflict(FeatureRange.SUPPORTED, FeatureRange.getLevel(clusterMap));
    if (!hello.clusterName().equals(sockets.getConfig().getClusterName())) {
      refuseConnection(channel, "it has a different cluster.name");
    } else if (hello.purpose() == PeerHello.Purpose.DISCOVERY && listener.isFenced()) {
      refuseConnection(channel, "this node is fenced, so its cluster map is outdated");
    } else if (hello.purpose() == PeerHello.Purpose.DISCOVERY) {
      FrameCodec.writeFrame(channel, sockets.encodeDiscoveryReply(clusterMap, hello));
    } else if (hello.clusterId() != clusterMap.getClusterId()) {
      refuseConnection(channel, "its data directory belongs to another cluster of the same name");
    } else if (hello.receiverNode() != nodeId || hello.senderNode() == nodeId) {
      refuseConnection(
          channel,
          "node "
              + hello.senderNode()
              + " expected node "
              + hello.receiverNode()
              + " at this address");
    } else if (!hasMatchingCertificate(channel, hello)) {
      refuseConnection(
          channel,
          "its certificate does not name the host in %s, the peer address of node %d"
              .formatted(findPeerAddress(hello), hello.senderNode()));
    } else if (levelConflict.isPresent()) {
      refuseConnection(channel, levelConflict.get());
    } else if (admitSender(channel, hello.senderNode())) {
      sockets.getDiscoveryHistory().recordConnection(hello.senderNode());
      connectPeer(hello.senderNode(), HostPort.parse(hello.senderAddress()))
          .getLink(hello.loopIndex() % loops.size(), hello.purpose() == PeerHello.Purpose.BULK)
          .acceptChannel(channel);
    }
  }

  /** Closes {@code channel} unless it returns true. Without TLS, anybody can claim a listed id. */
  private boolean admitSender(Channel channel, int senderNode) {
    if (!needsConfirmation(senderNode) || channel.pipeline().get(SslHandler.class) == null) {
      return true;
    }
    UnlistedPeers.Verdict verdict = unlistedPeers.decideAdmission(senderNode);
    if (verdict == UnlistedPeers.Verdict.DENIED) {
      refuseConnection(
          channel,
          "node %d is not in the cluster; if it was removed, stop it and delete its data directory"
              .formatted(senderNode));
    } else if (verdict == UnlistedPeers.Verdict.PENDING) {
      channel.close();
    }
    return verdict == UnlistedPeers.Verdict.ADMITTED;
  }

  private synchronized void disconnectUnlistedPeer(int peerId) {
    Peer peer = peers.get(peerId);
    if (peer != null && needsConfirmation(peerId)) {
      LOG.warn("disconnecting node {}, which is not in the cluster", peerId);
      peer.disconnect();
    }
  }

  /**
   * After a recovery, an unlisted peer may be a lost node that was replaced. It needs a connection
   * to be fenced, or it would serve the abandoned history.
   */
  private boolean needsConfirmation(int peerId) {
    return clusterMap.getRecoveryPlansCount() == 0
        && clusterMap.getNodesList().stream().noneMatch(node -> node.getId() == peerId);
  }

  private boolean hasMatchingCertificate(Channel channel, PeerHello hello) {
    return CertificateHosts.matchesPeer(channel, HostPort.parse(findPeerAddress(hello)).host());
  }

  /** A sender that the map lacks may have joined since, or may have to learn of its removal. */
  private String findPeerAddress(PeerHello hello) {
    return clusterMap.getNodesList().stream()
        .filter(node -> node.getId() == hello.senderNode())
        .map(NodeInfo::getPeerAddress)
        .findFirst()
        .orElse(hello.senderAddress());
  }

  private void refuseConnection(Channel channel, String reason) {
    long nowNs = System.nanoTime();
    if (nowNs - nextRefusalLogNs >= 0) {
      nextRefusalLogNs = nowNs + REFUSAL_LOG_INTERVAL_NS;
      LOG.warn("refused the peer at {}: {}", channel.remoteAddress(), reason);
    }
    channel.close();
  }
}
