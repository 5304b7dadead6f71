package io.raftgraph.testing.simulation;

import static io.raftgraph.testing.simulation.Scheduler.SECOND_NS;
import static io.raftgraph.testing.simulation.ScriptedStreams.getKeys;
import static org.assertj.core.api.Assertions.assertThat;

import io.raftgraph.protocol.ResumeToken;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.MembershipChange;
import io.raftgraph.protocol.v1.StreamBatch;
import io.raftgraph.protocol.v1.SubscribeRequest;
import io.raftgraph.storage.SnapshotId;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** A stream's snapshot is a file, which outlasts checkpoints, restarts, repairs and moves. */
class SnapshotFileTest {
  private static final int CHANGE_COUNT = 40;

  @AutoClose
  private final ScriptedStreams streams =
      new ScriptedStreams(
          6,
          Map.of(
              "raft.tail.size", "1KiB",
              "raft.replay.entries", "4",
              "checkpoint.log.size", "8KiB",
              "stream.snapshot.lease", "10s"));

  @Test
  void allReplicasMoveWhileASnapshotIsRead() {
    List<Machine> holders = getMembers();
    String token = beginSupersededSnapshot();

    for (Machine holder : holders) {
      streams.requireSuccess(MembershipChange.newBuilder().setDrainNode(holder.nodeId).build());
      streams.runUntil(() -> holder.process.findReplica(0) == null);
      streams.scheduler.runFor(SECOND_NS);
    }

    assertThat(getMembers()).doesNotContainAnyElementsOf(holders);
    assertResumes(token);
  }

  @Test
  void supersededSnapshotSurvivesARestartOfAllReplicas() {
    String token = beginSupersededSnapshot();

    restartMachines(getMembers());

    assertResumes(token);
  }

  @Test
  void laterCheckpointDoesNotSkipAPinnedOneThatIsNotWrittenYet() {
    List<Machine> members = getMembers();
    members.forEach(machine -> machine.stallsBulkTasks = true);
    List<String> tokens = new ArrayList<>();
    for (int index = 0; index < 3; index++) {
      streams.putVertex("row" + index);
      tokens.add(beginSnapshot());
      streams.scheduler.runFor(SECOND_NS);
    }
    members.forEach(machine -> machine.stallsBulkTasks = false);
    streams.scheduler.runFor(5 * SECOND_NS);
    assertThat(members).allSatisfy(machine -> assertThat(listFiles(machine)).hasSize(3));

    restartMachines(members);

    for (int index = 0; index < tokens.size(); index++) {
      assertThat(resume(tokens.get(index)).batches)
          .flatExtracting(StreamBatch::getRowsList)
          .hasSize(index + 1);
    }
  }

  @Test
  void damagedFilesAreCopiedFromTheLastIntactOne() {
    String token = beginSupersededSnapshot();
    List<Machine> members = getMembers();
    List<Machine> damagedMachines = members.subList(0, 2);
    damagedMachines.forEach(machine -> machine.disk.flipBit(findPath(machine, token), 8));
    restartMachines(damagedMachines);

    streams.cluster.crashNode(members.getLast(), 600 * SECOND_NS);
    streams.scheduler.runFor(3 * SECOND_NS);

    assertResumes(token);
  }

  @Test
  void tokenExpiresOnceNoReplicaHasItsFile() {
    String token = beginSupersededSnapshot();
    List<Machine> members = getMembers();
    members.forEach(machine -> machine.disk.flipBit(findPath(machine, token), 8));

    restartMachines(members);

    assertThat(resume(token).error.getCode()).isEqualTo(ErrorCode.TOKEN_EXPIRED);
  }

  @Test
  void replacementOfTheLastHolderDoesNotWaitForItsFile() {
    String token = beginSupersededSnapshot();
    List<Machine> members = getMembers();
    Machine lastHolder = members.getLast();
    streams.cluster.crashNode(lastHolder, 600 * SECOND_NS);
    List<Machine> survivors = members.subList(0, 2);
    survivors.forEach(machine -> machine.disk.flipBit(findPath(machine, token), 8));
    restartMachines(survivors);
    assertThat(resume(token).error.getCode()).isEqualTo(ErrorCode.UNAVAILABLE);

    streams.requireSuccess(MembershipChange.newBuilder().setDrainNode(lastHolder.nodeId).build());
    streams.scheduler.runFor(20 * SECOND_NS);

    assertThat(getMembers()).doesNotContain(lastHolder);
    assertThat(resume(token).error.getCode()).isEqualTo(ErrorCode.TOKEN_EXPIRED);
  }

  @Test
  void releaseDeletesTheFileOnEveryReplica() {
    String token = beginSupersededSnapshot();

    assertResumes(token);
    streams.scheduler.runFor(14 * SECOND_NS);

    assertThat(getMembers()).allSatisfy(machine -> assertThat(listFiles(machine)).hasSize(1));
  }

  private void assertResumes(String token) {
    RecordingSubscriber resumed = resume(token);
    assertThat(getKeys(resumed)).hasSize(CHANGE_COUNT);
    assertThat(resumed.batches).flatExtracting(StreamBatch::getRowsList).hasSize(1);
  }

  private RecordingSubscriber resume(String token) {
    return streams.readToEnd(SubscribeRequest.newBuilder().setToken(token));
  }

  private void restartMachines(List<Machine> machines) {
    machines.forEach(machine -> streams.cluster.crashNode(machine, SECOND_NS / 10));
    streams.scheduler.runFor(6 * SECOND_NS);
  }

  /** Returns the first token of a snapshot of one row, after which later checkpoints follow. */
  private String beginSupersededSnapshot() {
    streams.putVertex("row");
    String token = beginSnapshot();
    for (int count = 0; count < CHANGE_COUNT; count++) {
      streams.putVertex("history", "x".repeat(1000 + count));
    }
    streams.scheduler.runFor(2 * SECOND_NS);
    assertThat(getMembers()).allSatisfy(machine -> assertThat(listFiles(machine)).hasSize(2));
    return token;
  }

  private String beginSnapshot() {
    RecordingSubscriber reader =
        new RecordingSubscriber(
            streams.findLeader(0),
            SubscribeRequest.newBuilder().setFrom(SubscribeRequest.From.SNAPSHOT).setFollow(false));
    reader.afterBatch = reader::disconnect;
    streams.runUntil(() -> !reader.batches.isEmpty());
    return reader.batches.getFirst().getToken();
  }

  private static List<SnapshotId> listFiles(Machine machine) {
    return machine.process.findReplica(0).getShardLog().getSnapshots().list();
  }

  private static String findPath(Machine machine, String token) {
    ResumeToken position = ResumeToken.decode(token);
    SnapshotId id = new SnapshotId(position.index(), position.term());
    return machine.process.findReplica(0).getShardLog().getSnapshots().getPath(id);
  }

  private List<Machine> getMembers() {
    return streams.findLeader(0).process.findReplica(0).getRaft().configuration().members().stream()
        .map(streams.cluster::getMachine)
        .toList();
  }
}
