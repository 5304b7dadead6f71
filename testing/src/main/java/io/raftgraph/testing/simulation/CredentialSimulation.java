package io.raftgraph.testing.simulation;

import com.google.protobuf.Message;
import io.raftgraph.engine.runtime.Topology;
import io.raftgraph.protocol.RaftGraphException;
import io.raftgraph.protocol.v1.AccessRole;
import io.raftgraph.protocol.v1.CreateCredentialRequest;
import io.raftgraph.protocol.v1.CreateCredentialResponse;
import io.raftgraph.protocol.v1.ErrorDetail;
import io.raftgraph.protocol.v1.NodeInfo;
import io.raftgraph.protocol.v1.RevokeCredentialRequest;
import io.raftgraph.server.security.AccessTokens;
import io.raftgraph.server.security.Authenticator;
import io.raftgraph.server.security.CredentialLease;
import io.raftgraph.server.security.CredentialStore;
import io.raftgraph.testing.history.PromiseViolation;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A run in which operators create and revoke credentials under faults and long partitions. No node
 * may accept a token later than {@code security.credential_timeout} after the acknowledgement of
 * its revocation. Once healed, every node must accept the other tokens.
 */
final class CredentialSimulation {
  private static final Duration CREDENTIAL_TIMEOUT = Duration.ofSeconds(2);
  private static final long FAULT_PHASE_NS = 20 * Scheduler.SECOND_NS;
  private static final long CHECK_INTERVAL_NS = 50 * Scheduler.MILLISECOND_NS;
  private static final long MEAN_THINK_TIME_NS = 300 * Scheduler.MILLISECOND_NS;
  private static final int OPERATOR_COUNT = 3;
  private static final String ROOT_TOKEN = "root-token";

  private record Token(String name, String secret) {}

  private record Revocation(Token token, long acknowledgedNs) {}

  private final Scheduler scheduler;
  private final SimulatedCluster cluster;

  /** Those of the last process of each node. */
  private final Map<Integer, Authenticator> authenticatorsByNode = new HashMap<>();

  /** The created tokens for which no revocation was sent, oldest first. */
  private final ArrayDeque<Token> validTokens = new ArrayDeque<>();

  private final List<Revocation> revocations = new ArrayList<>();

  private final List<Runnable> partitionUndos = new ArrayList<>();
  private int nameCount;
  private int secretCount;
  private int pendingRevocationCount;
  private boolean isHealed;

  private CredentialSimulation(long seed, Coverage coverage) {
    scheduler = new Scheduler(new SplittableRandom(seed));
    cluster =
        new SimulatedCluster(
            scheduler,
            Profile.drawForCredentials(scheduler),
            coverage,
            (newCluster, nodes) -> {
              newCluster.engineListener = this::installCredentialStore;
              return newCluster.createDefaultMap(nodes);
            });
  }

  static void runSeed(long seed, Coverage coverage) {
    CredentialSimulation simulation = new CredentialSimulation(seed, coverage);
    try (SimulatedCluster cluster = simulation.cluster) {
      cluster.logEvent(cluster.profile.toString());
      simulation.runAndCheck();
    }
  }

  private void installCredentialStore(SimulatedProcess process) {
    Authenticator authenticator =
        new Authenticator(
            Optional.of(AccessTokens.hashToken(ROOT_TOKEN)),
            new CredentialLease(CREDENTIAL_TIMEOUT, process::getMonotonicTimeNs),
            false);
    authenticatorsByNode.put(process.machine.nodeId, authenticator);
    CredentialStore.install(
        process.getEngine(),
        authenticator,
        scheduler.getNowNs() == 0,
        () -> "secret-" + ++secretCount);
  }

  private void runAndCheck() {
    FaultInjector faults = new FaultInjector(cluster);
    for (int operator = 0; operator < OPERATOR_COUNT; operator++) {
      sendNextCommand();
    }
    checkRevokedTokens();
    scheduler.runFor(2 * Scheduler.SECOND_NS);
    faults.startRandomFaults();
    partitionNodes(List.of(), faults.damage);
    scheduler.runFor(FAULT_PHASE_NS);
    isHealed = true;
    partitionUndos.forEach(Runnable::run);
    faults.healCluster();
    faults.awaitLongPauses();
    Convergence.awaitConvergence(cluster, new Clients(cluster), this::findUnmetConditions);
    Convergence.checkInternalErrors(cluster);
  }

  /** Replaces the partition that separates {@code previousSide} from the other nodes. */
  private void partitionNodes(List<Integer> previousSide, DiskDamage damage) {
    partitionUndos.forEach(Runnable::run);
    partitionUndos.clear();
    if (isHealed) {
      return;
    }
    List<Integer> side = drawSide(previousSide, damage);
    cluster.logEvent("partitioning the nodes " + side);
    for (int nodeId : side) {
      for (Machine other : cluster.getMachines()) {
        if (!side.contains(other.nodeId)) {
          partitionUndos.add(cluster.network.cutLink(nodeId, other.nodeId));
          partitionUndos.add(cluster.network.cutLink(other.nodeId, nodeId));
        }
      }
    }
    scheduler.scheduleRandomly(
        2 * CREDENTIAL_TIMEOUT.toNanos(), () -> partitionNodes(side, damage));
  }

  /**
   * Adds an emptied node to {@code previousSide}, whose outdated cache it then fetches. Otherwise
   * returns a majority of the metadata group, the largest minority of the nodes, or no node.
   */
  private List<Integer> drawSide(List<Integer> previousSide, DiskDamage damage) {
    List<Integer> nodeIds = new ArrayList<>(listNewestNodeIds());
    Collections.shuffle(nodeIds, scheduler.getRandom());
    if (nodeIds.isEmpty() || scheduler.drawChance(0.15)) {
      return List.of();
    }
    int emptiedId = nodeIds.getFirst();
    if (!previousSide.isEmpty()
        && !previousSide.contains(emptiedId)
        && scheduler.drawChance(0.7)
        && damage.wipeDisk(cluster.getMachine(emptiedId), 0)) {
      cluster.coverage.increment("credentials.emptied_node_in_partition");
      return Stream.concat(previousSide.stream(), Stream.of(emptiedId)).toList();
    }
    if (scheduler.drawChance(0.6)) {
      return nodeIds.subList(0, nodeIds.size() / 2);
    }
    Topology topology = cluster.findNewestTopology().orElseThrow();
    List<Integer> members = topology.getReplicaNodes(topology.getMetadataShard());
    return members.subList(0, members.size() / 2 + 1);
  }

  private void sendNextCommand() {
    if (isHealed) {
      return;
    }
    if (validTokens.size() > OPERATOR_COUNT) {
      pendingRevocationCount++;
      revokeToken(validTokens.remove());
      return;
    }
    String name = "service-" + ++nameCount;
    sendCommand(
        CreateCredentialRequest.newBuilder().setName(name).addRoles(AccessRole.ROLE_READ).build(),
        result -> {
          if (result instanceof CreateCredentialResponse response) {
            validTokens.add(new Token(name, response.getToken()));
          }
          sendNextCommand();
        });
  }

  /** Repeats the call until it succeeds. */
  private void revokeToken(Token token) {
    sendCommand(
        RevokeCredentialRequest.newBuilder().setName(token.name()).build(),
        result -> {
          if (result instanceof ErrorDetail) {
            revokeToken(token);
          } else {
            cluster.logEvent("revoked " + token.name());
            cluster.coverage.increment("credentials.revoked");
            revocations.add(new Revocation(token, scheduler.getNowNs()));
            pendingRevocationCount--;
            sendNextCommand();
          }
        });
  }

  private void sendCommand(Message request, Consumer<Message> onResult) {
    scheduler.scheduleRandomly(
        MEAN_THINK_TIME_NS, () -> ClientConnection.sendToRandomNode(cluster, request, onResult));
  }

  private void checkRevokedTokens() {
    for (SimulatedProcess process : cluster.getProcesses()) {
      // It answers nothing, and a pause for its CPU time sets its clock back.
      if (process.isPaused()) {
        continue;
      }
      if (!acceptsToken(process, ROOT_TOKEN)) {
        cluster.coverage.increment("credentials.unconfirmed_node");
      }
      for (Revocation revocation : revocations) {
        if (acceptsToken(process, revocation.token().secret())) {
          checkAcceptance(process, revocation);
        }
      }
    }
    scheduler.schedule(CHECK_INTERVAL_NS, this::checkRevokedTokens);
  }

  private void checkAcceptance(SimulatedProcess process, Revocation revocation) {
    long ageNs = scheduler.getNowNs() - revocation.acknowledgedNs();
    if (ageNs > CREDENTIAL_TIMEOUT.toNanos()) {
      throw new PromiseViolation(
          "revocation",
          process.machine,
          "accepts",
          revocation.token(),
          ageNs,
          "ns after its revocation");
    }
  }

  private Set<Integer> listNewestNodeIds() {
    return cluster.findNewestTopology().map(CredentialSimulation::listNodeIds).orElse(Set.of());
  }

  private static Set<Integer> listNodeIds(Topology topology) {
    return topology.getClusterMap().getNodesList().stream()
        .map(NodeInfo::getId)
        .collect(Collectors.toCollection(TreeSet::new));
  }

  private List<String> findUnmetConditions() {
    List<String> conditions = new ArrayList<>();
    if (pendingRevocationCount > 0) {
      conditions.add(pendingRevocationCount + " revocations are pending");
    }
    for (int nodeId : listNewestNodeIds()) {
      Machine machine = cluster.getMachine(nodeId);
      SimulatedProcess process = machine.process;
      // A late add-node can name a machine that the operator has already removed.
      if (!machine.isRemoved && (process == null || !acceptsValidTokens(process))) {
        conditions.add(machine + " refuses a valid token");
      }
    }
    return conditions;
  }

  private boolean acceptsValidTokens(SimulatedProcess process) {
    return acceptsToken(process, ROOT_TOKEN)
        && validTokens.stream().allMatch(token -> acceptsToken(process, token.secret()));
  }

  private boolean acceptsToken(SimulatedProcess process, String secret) {
    Authenticator authenticator =
        Objects.requireNonNull(authenticatorsByNode.get(process.machine.nodeId));
    try {
      return authenticator.authenticate("Bearer " + secret, false).findRefusal(AccessRole.ROLE_READ)
          == null;
    } catch (RaftGraphException _) {
      return false;
    }
  }
}
