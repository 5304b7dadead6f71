package io.raftgraph.testing.simulation;

import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.runtime.Routes;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The links between nodes. Without a fault, a link delivers in order and loses nothing. */
final class Network {

  /** How long a node takes to notice that a connection has gone silent. */
  private static final long SILENCE_DETECTION_NS = 2 * Scheduler.SECOND_NS;

  private static final long RECONNECT_DELAY_NS = 30 * Scheduler.MILLISECOND_NS;
  private static final long LONG_DELAY_NS = 400 * Scheduler.MILLISECOND_NS;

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

  double lossProbability;
  double delayProbability;
  double duplicationProbability;

  private final SimulatedCluster cluster;
  private final Scheduler scheduler;
  private final Link[][] links;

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
    WireReader reader = new WireReader(batch);
    while (observer != null && reader.hasRemaining()) {
      int bodyOffset = reader.position() + 2 * Integer.BYTES;
      int typeId = skipMessage(reader);
      observer.onMessageSent(
          senderId, typeId, new WireReader(batch, bodyOffset, reader.position() - bodyOffset));
    }
    Link link = links[senderId][receiverId];
    if (link.cutCount > 0 || scheduler.drawChance(lossProbability)) {
      return;
    }
    long delayNs =
        scheduler.drawDelayNs(cluster.profile.networkDelayNs())
            + sendDelayNs
            + cluster.getMachine(senderId).extraNetworkDelayNs
            + cluster.getMachine(receiverId).extraNetworkDelayNs;
    if (scheduler.drawChance(delayProbability)) {
      delayNs += scheduler.drawDelayNs(scheduler.drawChance(0.5) ? LONG_DELAY_NS : delayNs);
    } else {
      link.lastDeliveryNs = Math.max(link.lastDeliveryNs, scheduler.getNowNs() + delayNs);
      delayNs = link.lastDeliveryNs - scheduler.getNowNs();
    }
    scheduler.schedule(delayNs, () -> deliverBatch(senderId, receiverId, batch));
    if (scheduler.drawChance(duplicationProbability)) {
      scheduler.scheduleRandomly(
          LONG_DELAY_NS, () -> deliverBatch(senderId, receiverId, copyWithoutCalls(batch)));
    }
  }

  private void deliverBatch(int senderId, int receiverId, byte[] batch) {
    SimulatedProcess receiver = cluster.getMachine(receiverId).process;
    if (receiver != null) {
      EngineLoop loop = receiver.getLoops().get(senderId % receiver.getLoops().size());
      receiver.runOnLoop(loop, () -> loop.receive(senderId, batch, 0, batch.length));
    }
  }

  /** The transport delivers a call at most once; every other message must tolerate a duplicate. */
  private static byte[] copyWithoutCalls(byte[] batch) {
    WireWriter copy = new WireWriter();
    WireReader reader = new WireReader(batch);
    while (reader.hasRemaining()) {
      int start = reader.position();
      if (!Routes.mayHoldCall(skipMessage(reader))) {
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
