package io.raftgraph.testing.simulation;

import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.runtime.Routes;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** The links between nodes. Without a fault, a link delivers in order and loses nothing. */
final class Network {

  /** How long a node takes to notice that a connection has gone silent. */
  private static final long SILENCE_DETECTION_NS = 2 * Scheduler.SECOND_NS;

  private static final long RECONNECT_DELAY_NS = 30 * Scheduler.MILLISECOND_NS;
  private static final long LONG_DELAY_NS = 400 * Scheduler.MILLISECOND_NS;

  private static final int MIN_BULK_BYTES = 16 << 10;
  static final int RAFT_TYPE_ID = 10;

  /** Raft messages, leader notices, and the announcements of a new cluster map. */
  private static final Set<Integer> REPLICATION_TYPE_IDS = Set.of(RAFT_TYPE_ID, 11, 31, 34);

  /** One direction between two nodes. */
  private static final class Link {
    int cutCount;
    long lastDeliveryNs;

    /** The receiving process that the sender believes itself connected to. */
    @Nullable SimulatedProcess connectedPeer;

    /** The sending process that was last told of {@code connectedPeer}. */
    @Nullable SimulatedProcess informedProcess;
  }

  /** Sees each message that a node sends, whether or not it arrives. */
  interface Observer {
    void onMessageSent(int senderId, int typeId, WireReader body);
  }

  @Nullable Observer observer;

  /** The rate of one link that all large batches share, or 0 for no limit. */
  long bulkBytesPerSecond;

  /** The node whose batches bypass that link, or 0. */
  int unlimitedSenderId;

  /** The time at which that link has carried the batches sent so far. */
  private long bulkQueueEndNs;

  double lossProbability;
  double delayProbability;
  double duplicationProbability;

  private final SimulatedCluster cluster;
  private final Scheduler scheduler;
  private final Link[][] links;
  private final List<BiPredicate<Integer, Integer>> replicationFilters = new ArrayList<>();

  Network(SimulatedCluster cluster, Scheduler scheduler) {
    this.cluster = cluster;
    this.scheduler = scheduler;
    int nodeIdLimit = cluster.profile.nodeCount() + FaultInjector.MAX_ADDED_NODES + 1;
    links = new Link[nodeIdLimit][nodeIdLimit];
    for (Link[] outgoing : links) {
      Arrays.setAll(outgoing, _ -> new Link());
    }
  }

  /**
   * Drops all batches from {@code senderId} to {@code receiverId} until the returned action runs.
   */
  Runnable cutLink(int senderId, int receiverId) {
    links[senderId][receiverId].cutCount++;
    scheduler.scheduleRandomly(SILENCE_DETECTION_NS, () -> updateConnection(senderId, receiverId));
    return () -> {
      links[senderId][receiverId].cutCount--;
      scheduler.scheduleRandomly(RECONNECT_DELAY_NS, () -> updateConnection(senderId, receiverId));
    };
  }

  /**
   * Until the returned action runs, drops each message of {@link #REPLICATION_TYPE_IDS} whose
   * sender and receiver match {@code filter}. Other messages still arrive, as when only the loop of
   * a shard is stalled.
   */
  Runnable cutReplication(BiPredicate<Integer, Integer> filter) {
    replicationFilters.add(filter);
    return () -> replicationFilters.remove(filter);
  }

  /** Cuts all links of {@code machine} in both directions, until the returned action runs. */
  Runnable isolateMachine(Machine machine) {
    List<Runnable> linkRepairs = new ArrayList<>();
    for (Machine other : cluster.getOtherMachines(machine)) {
      linkRepairs.add(cutLink(machine.nodeId, other.nodeId));
      linkRepairs.add(cutLink(other.nodeId, machine.nodeId));
    }
    return () -> linkRepairs.forEach(Runnable::run);
  }

  /** Makes all nodes notice that {@code machine} started or stopped, late if {@code silently}. */
  void announceChange(Machine machine, boolean silently) {
    long meanDelayNs = silently ? SILENCE_DETECTION_NS : cluster.profile.networkDelayNs();
    for (Machine other : cluster.getOtherMachines(machine)) {
      scheduler.scheduleRandomly(meanDelayNs, () -> updateConnection(other.nodeId, machine.nodeId));
      scheduler.scheduleRandomly(meanDelayNs, () -> updateConnection(machine.nodeId, other.nodeId));
    }
  }

  /** Closes the connections of the other nodes to {@code machine}, which keeps running. */
  void resetConnections(Machine machine) {
    for (Machine other : cluster.getOtherMachines(machine)) {
      Runnable restoreLink = cutLink(other.nodeId, machine.nodeId);
      updateConnection(other.nodeId, machine.nodeId);
      restoreLink.run();
    }
  }

  void sendBatch(int senderId, int receiverId, byte[] batch, long sendDelayNs) {
    if (cluster.creationTimeNs > 0 && receiverId > cluster.getMachines().size()) {
      // The old part of a restored log names nodes of the archived cluster, which the server drops
      // too.
      return;
    }
    showMessages(senderId, batch, observer);
    showMessages(senderId, batch, cluster.formatChecker);
    Link link = links[senderId][receiverId];
    if (link.cutCount > 0 || scheduler.drawChance(lossProbability)) {
      return;
    }
    long delayNs =
        scheduler.drawDelayNs(cluster.profile.networkDelayNs())
            + sendDelayNs
            + cluster.getMachine(senderId).extraNetworkDelayNs
            + cluster.getMachine(receiverId).extraNetworkDelayNs;
    if (bulkBytesPerSecond > 0 && senderId != unlimitedSenderId && batch.length >= MIN_BULK_BYTES) {
      bulkQueueEndNs =
          Math.max(bulkQueueEndNs, scheduler.getNowNs())
              + batch.length * Scheduler.SECOND_NS / bulkBytesPerSecond;
      delayNs += bulkQueueEndNs - scheduler.getNowNs();
    } else if (scheduler.drawChance(delayProbability)) {
      delayNs += scheduler.drawDelayNs(scheduler.drawChance(0.5) ? LONG_DELAY_NS : delayNs);
    } else {
      link.lastDeliveryNs = Math.max(link.lastDeliveryNs, scheduler.getNowNs() + delayNs);
      delayNs = link.lastDeliveryNs - scheduler.getNowNs();
    }
    scheduler.schedule(delayNs, () -> deliverBatch(senderId, receiverId, batch));
    if (scheduler.drawChance(duplicationProbability)) {
      // The transport delivers a call at most once; other messages must tolerate a duplicate.
      scheduler.scheduleRandomly(
          LONG_DELAY_NS,
          () -> deliverBatch(senderId, receiverId, removeMessages(batch, Routes::mayHoldCall)));
    }
  }

  private static void showMessages(int senderId, byte[] batch, @Nullable Observer observer) {
    WireReader reader = new WireReader(batch);
    while (observer != null && reader.hasRemaining()) {
      int bodyOffset = reader.position() + 2 * Integer.BYTES;
      int typeId = skipMessage(reader);
      observer.onMessageSent(
          senderId, typeId, new WireReader(batch, bodyOffset, reader.position() - bodyOffset));
    }
  }

  private void deliverBatch(int senderId, int receiverId, byte[] batch) {
    SimulatedProcess receiver = cluster.getMachine(receiverId).process;
    if (receiver != null) {
      EngineLoop loop = receiver.getLoops().get(senderId % receiver.getLoops().size());
      byte[] delivered =
          replicationFilters.stream().anyMatch(filter -> filter.test(senderId, receiverId))
              ? removeMessages(batch, REPLICATION_TYPE_IDS::contains)
              : batch;
      receiver.runOnLoop(loop, () -> loop.receive(senderId, delivered, 0, delivered.length));
    }
  }

  /** Returns a copy of {@code batch} without the messages whose type id matches {@code filter}. */
  private static byte[] removeMessages(byte[] batch, IntPredicate filter) {
    WireWriter copy = new WireWriter();
    WireReader reader = new WireReader(batch);
    while (reader.hasRemaining()) {
      int start = reader.position();
      if (!filter.test(skipMessage(reader))) {
        copy.writeRaw(batch, start, reader.position() - start);
      }
    }
    return copy.toByteArray();
  }

  /** Advances past one message of a batch, and returns its type id. */
  private static int skipMessage(WireReader reader) {
    int bodyLength = reader.readInt();
    int typeId = reader.readInt() & 0xFF;
    reader.skip(bodyLength);
    return typeId;
  }

  private void updateConnection(int nodeId, int peerId) {
    SimulatedProcess process = cluster.getMachine(nodeId).process;
    Link link = links[nodeId][peerId];
    SimulatedProcess peer = link.cutCount > 0 ? null : cluster.getMachine(peerId).process;
    if (process == null
        || (process.equals(link.informedProcess) && Objects.equals(peer, link.connectedPeer))) {
      return;
    }
    boolean closed =
        peer == null || (process.equals(link.informedProcess) && link.connectedPeer != null);
    link.informedProcess = process;
    link.connectedPeer = peer;
    process.runOnNode(
        () -> {
          if (closed) {
            process.getEngine().onPeerDisconnected(peerId);
          }
          if (peer != null) {
            process.getEngine().onPeerConnected(peerId);
          }
        });
  }
}
