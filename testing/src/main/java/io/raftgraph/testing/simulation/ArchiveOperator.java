package io.raftgraph.testing.simulation;

import com.google.protobuf.Message;
import io.grpc.MethodDescriptor;
import io.raftgraph.bulk.archive.NodeCaller;
import io.raftgraph.bulk.archive.TaskRunner;
import io.raftgraph.bulk.archive.backup.Archiver;
import io.raftgraph.bulk.archive.store.DirectoryStore;
import io.raftgraph.bulk.archive.store.ObjectStore;
import io.raftgraph.protocol.RaftGraphException;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.ErrorDetail;
import io.raftgraph.protocol.v1.ReadArchiveLogRequest;
import io.raftgraph.protocol.v1.RoutingRequest;
import io.raftgraph.storage.simulation.SimulatedCrashError;
import io.raftgraph.storage.simulation.SimulatedFileSystem;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Runs a continuous backup of a simulated cluster, on a disk of its own. Its calls advance the
 * simulated time, so its methods must run outside the scheduler's events.
 */
final class ArchiveOperator implements NodeCaller {
  static final TaskRunner TASKS = new TaskRunner(Runnable::run);

  private static final long STEP_NS = 500 * Scheduler.MICROSECOND_NS;
  private static final long CALL_TIMEOUT_NS = 10 * Scheduler.SECOND_NS;

  final SimulatedFileSystem disk = new SimulatedFileSystem();
  final ObjectStore store = new DirectoryStore(disk, "archive");
  final List<String> gapCauses = new ArrayList<>();

  /** The group whose log reads fail, or -1. */
  int unreachableShard = -1;

  /** The addresses at which a call fails only after a timeout. */
  final Set<String> silentAddresses = new HashSet<>();

  /** By how much the archiver's wall clock is ahead. */
  long clockErrorMs;

  private final SimulatedCluster cluster;
  private final Archiver.Options options;
  private @Nullable Archiver archiver;

  ArchiveOperator(SimulatedCluster cluster, Archiver.Options options) {
    this.cluster = cluster;
    this.options = options;
  }

  /** Runs each step of the archiver once, and first starts it if it is down. */
  void runSteps() {
    runStep(Archiver::refreshMap);
    runStep(Archiver::copyLogs);
    runStep(Archiver::copySnapshots);
  }

  void pruneArchive() {
    runStep(running -> running.pruneArchive(cluster.scheduler.getTrueTimeMs()));
  }

  /** Returns whether the archive can restore {@code timeMs} or a later time. */
  boolean hasReached(long timeMs) {
    return archiver != null && archiver.isRestorable() && archiver.getCompleteTimeMs() >= timeMs;
  }

  void stopArchiver(boolean losesPower) {
    archiver = null;
    if (losesPower) {
      disk.losePower(cluster.scheduler.getRandom());
    }
    disk.crashProcess();
  }

  Archiver createArchiver(ObjectStore target, RandomGenerator random) {
    return new Archiver(
        this,
        cluster.getMachines().stream()
            .map(machine -> cluster.describeNode(machine.nodeId).getGrpcAddress())
            .toList(),
        target,
        TASKS,
        random,
        () -> cluster.scheduler.getTrueTimeMs() + clockErrorMs,
        options,
        gapCauses::add);
  }

  private void runStep(Consumer<Archiver> step) {
    try {
      if (archiver == null) {
        disk.crashProcess();
        archiver =
            createArchiver(
                new DirectoryStore(disk, "archive"), cluster.scheduler.getRandom().split());
      }
      step.accept(archiver);
    } catch (RaftGraphException e) {
      cluster.logEvent("the archiver failed: " + e.getMessage());
    } catch (SimulatedCrashError e) {
      cluster.coverage.increment("archive.archiver_crashes");
      stopArchiver(cluster.scheduler.drawChance(0.5));
    }
  }

  @Override
  @SuppressWarnings("unchecked") // ClientConnection parses the response type of the request.
  public <Q, R> R callNode(String address, MethodDescriptor<Q, R> method, Q request) {
    if (request instanceof ReadArchiveLogRequest read
        && read.getSource().getShard() == unreachableShard) {
      throw new RaftGraphException(ErrorCode.UNAVAILABLE, "the shard is unreachable");
    }
    if (silentAddresses.contains(address)) {
      // Only the map is fetched on a thread of its own.
      cluster.scheduler.runFor(request instanceof RoutingRequest ? 0 : CALL_TIMEOUT_NS);
      throw new RaftGraphException(ErrorCode.UNAVAILABLE, address + " does not answer");
    }
    SimulatedProcess process =
        cluster.getMachines().stream()
            .filter(
                machine -> cluster.describeNode(machine.nodeId).getGrpcAddress().equals(address))
            .findAny()
            .map(machine -> machine.process)
            .orElseThrow(() -> new RaftGraphException(ErrorCode.UNAVAILABLE, address + " is down"));
    List<Message> results = new ArrayList<>();
    ClientConnection.sendRequest(cluster, process, (Message) request, results::add);
    while (results.isEmpty()) {
      cluster.scheduler.runFor(STEP_NS);
    }
    if (results.getFirst() instanceof ErrorDetail error) {
      throw new RaftGraphException(error);
    }
    return (R) results.getFirst();
  }
}
