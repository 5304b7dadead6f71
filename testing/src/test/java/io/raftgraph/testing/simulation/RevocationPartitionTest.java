package io.raftgraph.testing.simulation;

import static io.raftgraph.testing.simulation.Scheduler.MILLISECOND_NS;
import static io.raftgraph.testing.simulation.Scheduler.SECOND_NS;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.Message;
import io.raftgraph.engine.runtime.Topology;
import io.raftgraph.protocol.RaftGraphException;
import io.raftgraph.protocol.v1.AccessRole;
import io.raftgraph.protocol.v1.CreateCredentialRequest;
import io.raftgraph.protocol.v1.CreateCredentialResponse;
import io.raftgraph.protocol.v1.ForceLeaderRequest;
import io.raftgraph.protocol.v1.ForceLeaderResponse;
import io.raftgraph.protocol.v1.MembershipChange;
import io.raftgraph.protocol.v1.RevokeCredentialRequest;
import io.raftgraph.server.security.AccessTokens;
import io.raftgraph.server.security.Authenticator;
import io.raftgraph.server.security.CredentialLease;
import io.raftgraph.server.security.CredentialStore;
import io.raftgraph.server.security.Principal;
import io.raftgraph.storage.simulation.SimulatedFileSystem;
import io.raftgraph.testing.ExpectedFailure;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Seven nodes, of which three are partitioned before a revocation. Its majority consists of the
 * metadata group and {@code fourthMachine}.
 */
class RevocationPartitionTest {
  private static final Duration CREDENTIAL_TIMEOUT = Duration.ofSeconds(2);
  private static final String NAME = "service";
  private static final String TOKEN = "secret";

  private final Scheduler scheduler = new Scheduler(new SplittableRandom(1));
  private final Map<Integer, Authenticator> authenticatorsByNode = new HashMap<>();
  private final List<Runnable> partitionUndos = new ArrayList<>();
  private final SimulatedCluster cluster =
      new SimulatedCluster(
          scheduler,
          new Profile(7, 1, 3, 0, 0, MILLISECOND_NS, MILLISECOND_NS, 0, List.of(), Map.of()),
          new Coverage(),
          (newCluster, nodes) -> {
            newCluster.engineListener = this::installCredentialStore;
            return newCluster.createDefaultMap(nodes);
          });
  private Machine metadataMachine;
  private Machine fourthMachine;

  /** The machines outside the metadata group, starting with {@code fourthMachine}. */
  private List<Machine> otherMachines;

  @BeforeEach
  void createTokenAndPartitionThreeNodes() {
    scheduler.runFor(3 * SECOND_NS);
    Topology topology = cluster.findNewestTopology().orElseThrow();
    List<Integer> members = topology.getReplicaNodes(topology.getMetadataShard());
    metadataMachine = cluster.getMachine(members.getFirst());
    otherMachines =
        cluster.getMachines().stream().filter(other -> !members.contains(other.nodeId)).toList();
    assertThat(otherMachines).hasSize(4);
    fourthMachine = otherMachines.getFirst();
    CompletableFuture<byte[]> response =
        sendRequest(
            CreateCredentialRequest.newBuilder()
                .setName(NAME)
                .addRoles(AccessRole.ROLE_READ)
                .build());
    assertThat(
            BlockingCluster.parseResponse(response, CreateCredentialResponse.parser()).getToken())
        .isEqualTo(TOKEN);
    assertThat(listAcceptingNodes()).hasSize(7);
    partitionMachines(otherMachines.subList(1, 4));
  }

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @Test
  void revocationIsNotAcknowledgedUntilAMajorityHasStoredIt() {
    fourthMachine.disk.setCapacityBytes(fourthMachine.disk.getUsedBytes());
    assertThat(revokeToken()).isCompletedExceptionally();

    fourthMachine.disk.setCapacityBytes(SimulatedFileSystem.DEFAULT_CAPACITY_BYTES);
    assertThat(revokeToken()).isCompleted();

    cluster.crashNode(fourthMachine, 0);
    assertFourOtherNodesRefuseToken();
  }

  @Test
  void nodeThatFailedToStoreARevocationStoresItWithoutAnotherChange() {
    fourthMachine.disk.setCapacityBytes(fourthMachine.disk.getUsedBytes());
    var _ = revokeToken();
    partitionUndos.add(cluster.network.isolateMachine(fourthMachine));
    fourthMachine.disk.setCapacityBytes(SimulatedFileSystem.DEFAULT_CAPACITY_BYTES);
    scheduler.runFor(2 * SECOND_NS);

    cluster.crashNode(fourthMachine, 0);
    assertFourOtherNodesRefuseToken();
  }

  @Test
  void restoredAndRebootedNodeDoesNotConfirmARevokedToken() {
    SimulatedFileSystem.Image backup = fourthMachine.disk.captureImage();
    revokeToken().join();

    cluster.cutPower(fourthMachine, 0);
    fourthMachine.disk.restoreImage(backup);
    assertFourOtherNodesRefuseToken();
  }

  @Test
  void nodeWhoseDiskIsRestoredWithoutAWalWriteDoesNotConfirmARevokedToken() {
    SimulatedFileSystem.Image current = fourthMachine.disk.captureImage();
    revokeToken().join();
    cluster.crashNode(fourthMachine, 0);
    Map<String, byte[]> files = new HashMap<>(fourthMachine.disk.captureImage().files());
    files.replaceAll(
        (path, bytes) -> path.startsWith("metadata") ? current.files().get(path) : bytes);
    fourthMachine.disk.restoreImage(new SimulatedFileSystem.Image(files, current.directories()));

    assertFourOtherNodesRefuseToken();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void forceLeaderCountsNoEmptiedNodeWithoutReplicasAsAWitness(boolean isEmptied) {
    partitionMachines(List.of());
    List<Integer> shardNodes = cluster.findNewestTopology().orElseThrow().getReplicaNodes(0);
    List<Machine> spareMachines =
        otherMachines.stream().filter(machine -> !shardNodes.contains(machine.nodeId)).toList();
    Machine spareMachine = spareMachines.getLast();
    cluster.getMachines().stream()
        .filter(machine -> !otherMachines.contains(machine))
        .forEach(machine -> cluster.crashNode(machine, 1000 * SECOND_NS));
    cluster.crashNode(spareMachine, 0);
    if (isEmptied) {
      spareMachine.disk.wipe();
    }
    scheduler.runFor(10 * SECOND_NS);
    metadataMachine = fourthMachine;

    var response = sendRequest(ForceLeaderRequest.newBuilder().setAcceptDataLoss(true).build());

    assertThat(
            BlockingCluster.parseResponse(response, ForceLeaderResponse.parser())
                .getPlan()
                .getRevokesTokens())
        .isEqualTo(isEmptied);
  }

  @Test
  void restartedNodeWithItsDiskStillCompletesAMajority() {
    partitionMachines(otherMachines);
    cluster.crashNode(fourthMachine, 0);
    scheduler.runFor(3 * CREDENTIAL_TIMEOUT.toNanos());

    assertThat(listAcceptingNodes()).contains(fourthMachine.nodeId);
  }

  @Test
  void nodeThatMayHaveMissedACreationDoesNotCallTheTokenInvalid() {
    var request =
        CreateCredentialRequest.newBuilder().setName("new").addRoles(AccessRole.ROLE_READ);
    sendRequest(request.build()).join();

    assertThatThrownBy(() -> authenticate(otherMachines.getLast().nodeId, "unknown"))
        .hasMessageStartingWith("UNAVAILABLE");
    assertThatThrownBy(() -> authenticate(metadataMachine.nodeId, "unknown"))
        .hasMessageStartingWith("UNAUTHENTICATED");
  }

  @Test
  @ExpectedFailure("a majority without the metadata group confirms its outdated cache")
  void majorityThatMissedACreationDoesNotCallTheTokenInvalid() {
    partitionMachines(otherMachines);
    var request =
        CreateCredentialRequest.newBuilder().setName("new").addRoles(AccessRole.ROLE_READ);
    sendRequest(request.build()).join();

    assertThatThrownBy(() -> authenticate(fourthMachine.nodeId, "unknown"))
        .hasMessageStartingWith("UNAVAILABLE");
  }

  @Test
  void majorityOfAnOutdatedMapDoesNotConfirmARevokedToken() {
    partitionMachines(otherMachines);
    assertThat(addNode(otherMachines)).isCompleted();
    assertThat(addNode(otherMachines).exceptionNow())
        .hasMessageStartingWith("UNAVAILABLE: a majority of the nodes has not confirmed");

    assertThat(revokeToken()).isCompletedExceptionally();
    partitionMachines(otherMachines.subList(1, 4));
    assertThat(revokeToken()).isCompleted();

    assertFourOtherNodesRefuseToken();
  }

  @Test
  void nodeThatFailedToStoreAMembershipChangeDoesNotConfirmIt() {
    List<Machine> cutOffMachines = otherMachines.subList(1, 4);
    fourthMachine.disk.setCapacityBytes(fourthMachine.disk.getUsedBytes());
    assertThat(addNode(cutOffMachines)).isCompleted();
    MembershipChange secondChange =
        MembershipChange.newBuilder().setAddNode(cluster.addMachine()).build();
    partitionMachines(cutOffMachines);
    assertThat(sendRequest(secondChange)).isCompletedExceptionally();

    fourthMachine.disk.setCapacityBytes(SimulatedFileSystem.DEFAULT_CAPACITY_BYTES);
    assertThat(sendRequest(secondChange)).isCompleted();
  }

  @Test
  void survivorsOfForceLeaderAddNodesWithoutTheLostMajority() {
    forceLeaderOnThreeNodes(1000 * SECOND_NS);

    assertThat(addNode(List.of())).isCompleted();
    assertThat(addNode(List.of())).isCompleted();
  }

  @Test
  void outdatedMapAfterForceLeaderDoesNotConfirmARevokedToken() {
    forceLeaderOnThreeNodes(40 * SECOND_NS);
    scheduler.runFor(40 * SECOND_NS);
    Topology topology = cluster.findNewestTopology().orElseThrow();
    List<Integer> members = topology.getReplicaNodes(topology.getMetadataShard());
    metadataMachine = cluster.getMachine(members.getFirst());
    otherMachines =
        cluster.getMachines().stream().filter(other -> !members.contains(other.nodeId)).toList();
    var request = CreateCredentialRequest.newBuilder().setName(NAME).addRoles(AccessRole.ROLE_READ);
    sendRequest(request.build()).join();
    assertThat(addNode(otherMachines)).isCompleted();
    assertThat(addNode(otherMachines).exceptionNow())
        .hasMessageStartingWith("UNAVAILABLE: a majority of the nodes has not confirmed");

    assertThat(revokeToken()).isCompletedExceptionally();
    partitionMachines(otherMachines.subList(1, 4));
    assertThat(revokeToken()).isCompleted();

    assertFourOtherNodesRefuseToken();
  }

  @Test
  void deadNodeIsRemovedWhileMostNodesAreDown() {
    partitionMachines(List.of());
    otherMachines.forEach(machine -> cluster.crashNode(machine, 1000 * SECOND_NS));
    cluster.crashNode(metadataMachine, 0);
    scheduler.runFor(10 * SECOND_NS);
    List<Integer> replicaNodes = cluster.findNewestTopology().orElseThrow().getReplicaNodes(0);
    int nodeId =
        otherMachines.stream()
            .map(machine -> machine.nodeId)
            .filter(id -> !replicaNodes.contains(id))
            .findFirst()
            .orElseThrow();

    assertThat(sendRequest(MembershipChange.newBuilder().setDrainNode(nodeId).build()))
        .isCompleted();
    assertThat(sendRequest(MembershipChange.newBuilder().setRemoveNode(nodeId).build()))
        .isCompleted();
  }

  /** The other four nodes return with empty disks after {@code downtimeNs}. */
  private void forceLeaderOnThreeNodes(long downtimeNs) {
    partitionMachines(List.of());
    for (Machine machine : cluster.getMachines()) {
      if (!otherMachines.subList(0, 3).contains(machine)) {
        cluster.crashNode(machine, downtimeNs);
        machine.disk.wipe();
      }
    }
    scheduler.runFor(10 * SECOND_NS);
    metadataMachine = fourthMachine;
    sendRequest(ForceLeaderRequest.newBuilder().setAcceptDataLoss(true).build()).join();
    scheduler.runFor(10 * SECOND_NS);
  }

  /** Adds a node that does not reach {@code cutOffMachines}. Returns a completed future. */
  private CompletableFuture<byte[]> addNode(List<Machine> cutOffMachines) {
    MembershipChange change =
        MembershipChange.newBuilder().setAddNode(cluster.addMachine()).build();
    partitionMachines(cutOffMachines);
    CompletableFuture<byte[]> response = sendRequest(change);
    scheduler.runFor(3 * SECOND_NS);
    return response;
  }

  private void assertFourOtherNodesRefuseToken() {
    partitionMachines(otherMachines);
    scheduler.runFor(3 * CREDENTIAL_TIMEOUT.toNanos());
    assertThat(listAcceptingNodes()).isEmpty();
  }

  private void installCredentialStore(SimulatedProcess process) {
    Authenticator authenticator =
        new Authenticator(
            Optional.of(AccessTokens.hashToken("root-token")),
            new CredentialLease(CREDENTIAL_TIMEOUT, process::getMonotonicTimeNs),
            false);
    authenticatorsByNode.put(process.machine.nodeId, authenticator);
    CredentialStore.install(
        process.getEngine(), authenticator, scheduler.getNowNs() == 0, () -> TOKEN);
  }

  /** Replaces the current partition. */
  private void partitionMachines(List<Machine> side) {
    partitionUndos.forEach(Runnable::run);
    partitionUndos.clear();
    for (Machine machine : side) {
      for (Machine other : cluster.getMachines()) {
        if (!side.contains(other)) {
          partitionUndos.add(cluster.network.cutLink(machine.nodeId, other.nodeId));
          partitionUndos.add(cluster.network.cutLink(other.nodeId, machine.nodeId));
        }
      }
    }
  }

  private CompletableFuture<byte[]> revokeToken() {
    return sendRequest(RevokeCredentialRequest.newBuilder().setName(NAME).build());
  }

  /** Returns a completed future. */
  private CompletableFuture<byte[]> sendRequest(Message request) {
    CompletableFuture<byte[]> response = BlockingCluster.send(metadataMachine, request, false);
    if (!scheduler.runUntil(response::isDone, 60 * SECOND_NS)) {
      throw new IllegalStateException("no response to " + request);
    }
    return response;
  }

  private List<Integer> listAcceptingNodes() {
    return authenticatorsByNode.keySet().stream().filter(this::acceptsToken).toList();
  }

  private Principal authenticate(int nodeId, String token) {
    return requireNonNull(authenticatorsByNode.get(nodeId)).authenticate("Bearer " + token, false);
  }

  private boolean acceptsToken(int nodeId) {
    try {
      return authenticate(nodeId, TOKEN).findRefusal(AccessRole.ROLE_READ) == null;
    } catch (RaftGraphException _) {
      return false;
    }
  }
}
