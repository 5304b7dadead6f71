package io.raftgraph.testing.simulation;

import io.raftgraph.engine.metadata.MetadataImage;
import io.raftgraph.protocol.v1.ClusterMap;
import io.raftgraph.protocol.v1.NodeInfo;
import io.raftgraph.server.config.HostPort;
import io.raftgraph.server.founding.FoundingProtocol;
import io.raftgraph.server.founding.FoundingProtocol.Decision;
import io.raftgraph.server.peer.DiscoveryHistory;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One process of a {@link FoundingSimulation}. It drives the server's {@link FoundingProtocol} as
 * {@code EngineStarter} and the peer transport do. Of an engine, it has only the stored map.
 */
final class FoundingProcess {
  private static final long POLL_INTERVAL_NS =
      FoundingProtocol.SEED_POLL_INTERVAL_MS * Scheduler.MILLISECOND_NS;
  private static final long MEAN_START_STEP_NS = 100 * Scheduler.MILLISECOND_NS;

  final Machine machine;
  final FoundingProtocol protocol;

  private final FoundingSimulation simulation;
  private final Scheduler scheduler;
  private final DiscoveryHistory history;
  private final List<Runnable> servingListeners = new ArrayList<>();

  /** Null until the process serves. */
  private @Nullable ClusterMap servedMap;

  FoundingProcess(FoundingSimulation simulation, Machine machine) {
    this.simulation = simulation;
    this.machine = machine;
    scheduler = simulation.scheduler;
    history = new DiscoveryHistory(scheduler.getRandom().nextLong());
    protocol =
        new FoundingProtocol(
            describeNode(machine.nodeId),
            machine.disk,
            machine.witnessDisk,
            scheduler::getNowNs,
            scheduler.getRandom().nextLong());
  }

  /** The port of the peer address is {@code nodeId}. */
  static NodeInfo describeNode(int nodeId) {
    return NodeInfo.newBuilder()
        .setId(nodeId)
        .setRack("rack-" + nodeId)
        .setPeerAddress("node.invalid:" + nodeId)
        .build();
  }

  void start() {
    var _ =
        protocol.getDecision().thenAccept(decision -> scheduleStep(() -> startEngine(decision)));
    MetadataImage.load(machine.disk, machine.nodeId)
        .ifPresent(image -> protocol.selectStoredMap(image.clusterMap()));
    scheduleStep(this::pollSeeds);
  }

  boolean isServing() {
    return servedMap != null;
  }

  void runWhenServing(Runnable listener) {
    if (isServing()) {
      listener.run();
    } else {
      servingListeners.add(listener);
    }
  }

  private void scheduleStep(Runnable step) {
    scheduler.scheduleRandomly(MEAN_START_STEP_NS, () -> simulation.runOnProcess(this, step));
  }

  private void pollSeeds() {
    if (protocol.getDecision().isDone()) {
      return;
    }
    Stream.concat(
            simulation.getSeedIds().stream(),
            protocol.getFoundingPeers().stream().map(HostPort::port))
        .distinct()
        .forEach(seedId -> simulation.sendToNode(seedId, seed -> seed.answerDiscovery(this)));
    scheduler.schedule(POLL_INTERVAL_NS, () -> simulation.runOnProcess(this, this::pollSeeds));
  }

  private void answerDiscovery(FoundingProcess requester) {
    ClusterMap map = servedMap;
    if (map == null) {
      return;
    }
    boolean isFirstProcess =
        history.recordRequest(map, requester.machine.nodeId, requester.history.getProcessId());
    simulation.sendMessage(
        () ->
            simulation.runOnProcess(
                requester,
                () -> {
                  if (isFirstProcess) {
                    requester.history.recordConfirmation(machine.nodeId, map.getClusterId());
                  }
                  requester.protocol.acceptSeedMap(map, isFirstProcess, requester.history);
                }));
  }

  private void startEngine(Decision decision) {
    simulation.checker.recordStart(machine.nodeId, decision);
    simulation.coverage.increment(
        "founding.%s.replicas.%d".formatted(decision.mode(), decision.map().getReplicaCount()));
    // Atomic, so that the checker knows which maps are durable.
    machine.disk.scheduleCrash(Integer.MAX_VALUE);
    MetadataImage.of(decision.map()).store(machine.disk, machine.nodeId);
    scheduleStep(
        () -> {
          protocol.finishStart(history);
          servedMap = decision.map();
          simulation.checker.recordServing(machine.nodeId, decision.map());
          servingListeners.forEach(Runnable::run);
          for (NodeInfo peer : decision.map().getNodesList()) {
            simulation.sendToNode(
                peer.getId(), process -> process.acceptConnection(machine.nodeId, decision.map()));
          }
        });
  }

  private void acceptConnection(int peerId, ClusterMap peerMap) {
    if (servedMap != null && servedMap.getClusterId() == peerMap.getClusterId()) {
      history.recordConnection(peerId);
    }
  }
}
