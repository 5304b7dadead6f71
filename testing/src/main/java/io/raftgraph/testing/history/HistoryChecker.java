package io.raftgraph.testing.history;

import io.raftgraph.protocol.Errors;
import io.raftgraph.protocol.v1.Change;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.ErrorDetail;
import io.raftgraph.protocol.v1.ReplicaDigest;
import io.raftgraph.protocol.v1.VerifyEdgesResponse;
import io.raftgraph.protocol.v1.VerifyReplicasResponse;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** Checks the history of a {@link Workload} against all promises that clients can observe. */
public final class HistoryChecker {
  private record TimedCheck(long timeNs, Runnable check) {}

  private HistoryChecker() {}

  /**
   * Throws the first {@link PromiseViolation} that it finds.
   *
   * @param changesByShard each shard's changes from sequence 1 on, read after all writes and their
   *     mirrors have settled. They are checked too, not trusted
   */
  public static void checkHistory(History history, List<List<Change>> changesByShard) {
    List<Operation> operations = history.getOperations();
    operations.forEach(HistoryChecker::checkErrorCode);
    operations.forEach(HistoryChecker::checkVerification);
    CommittedLog log = new CommittedLog(changesByShard);
    WriteChecker writes = new WriteChecker(log, operations);
    writes.checkWrites();
    EdgeChecker edges = new EdgeChecker(log);
    edges.checkEdges();

    List<ShardTimeline> timelines =
        changesByShard.stream().map(changes -> new ShardTimeline(changes, writes, edges)).toList();
    LinearizabilityChecker order = new LinearizabilityChecker(log, timelines, writes, edges);
    List<TimedCheck> checks = new ArrayList<>();
    for (Operation operation : operations) {
      checks.add(new TimedCheck(operation.endNs(), () -> order.checkOperation(operation)));
    }
    for (StreamRecord stream : history.getStreams()) {
      StreamChecker checker =
          new StreamChecker(log, timelines.get(stream.getRequest().getShard()), stream);
      for (StreamRecord.Delivery delivery : stream.getDeliveries()) {
        checks.add(new TimedCheck(delivery.timeNs(), () -> checker.checkDelivery(delivery)));
      }
    }
    checks.sort(Comparator.comparingLong(TimedCheck::timeNs));
    checks.forEach(timedCheck -> timedCheck.check().run());
    operations.forEach(new ErasureChecker(log, timelines, writes)::checkOperation);
  }

  /**
   * Checks that each stream of {@code shard} delivered the changes of one history, across all its
   * resumes.
   *
   * @param changesByHistory the shard's changes from sequence 1 on, before and after each rebuild
   */
  public static void checkRebuiltStreams(
      History history, int shard, List<List<Change>> changesByHistory) {
    for (StreamRecord stream : history.getStreams()) {
      if (stream.getRequest().getShard() == shard
          && changesByHistory.stream()
              .noneMatch(changes -> StreamChecker.matchesLog(stream, changes))) {
        throw new PromiseViolation(
            "P4", "stream", stream.getRequest(), "matches no history:", stream.getDeliveries());
      }
    }
  }

  private static void checkVerification(Operation operation) {
    if (operation.result() instanceof VerifyEdgesResponse response
        && response.getMismatchesCount() > 0) {
      throw new PromiseViolation("P8", "the halves of edges differ:", operation);
    }
    if (operation.result() instanceof VerifyReplicasResponse response
        && response.getReplicasList().stream()
                .map(ReplicaDigest::getDigest)
                .filter(digest -> !digest.isEmpty())
                .distinct()
                .count()
            > 1) {
      throw new PromiseViolation("P7", "replicas differ:", operation);
    }
  }

  private static void checkErrorCode(Operation operation) {
    if (operation.result() instanceof ErrorDetail error
        && !Errors.isTransient(error.getCode())
        && !operation.isAmbiguous()
        && !error.equals(History.NO_RESPONSE)
        && error.getCode() != ErrorCode.CONDITION_FAILED) {
      throw new PromiseViolation("errors", "a valid request was refused as final:", operation);
    }
  }
}
