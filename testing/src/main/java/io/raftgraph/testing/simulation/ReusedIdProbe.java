package io.raftgraph.testing.simulation;

import com.google.protobuf.Message;
import io.raftgraph.client.Elements;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.ErrorDetail;
import io.raftgraph.protocol.v1.WriteRequest;
import io.raftgraph.testing.history.PromiseViolation;
import java.util.ArrayList;
import java.util.List;

/**
 * Sends pairs of different writes with one {@code request_id}, mostly at the same time, and fails
 * the run if shards evaluate both or refuse both. Their conditions never hold, so {@code
 * CONDITION_FAILED} proves an evaluation, and the graph stays as the other checkers expect it.
 */
final class ReusedIdProbe {
  private static final int MAX_PENDING_PAIR_COUNT = 32;
  private static final long INTERVAL_NS = 20 * Scheduler.MILLISECOND_NS;

  private static final long PAIR_TIMEOUT_NS = 4 * Scheduler.SECOND_NS;

  /** The longer one outlasts a failover, so that a claim meets the next leader. */
  private static final List<Integer> TIMEOUTS_MS = List.of(Clients.REQUEST_TIMEOUT_MS, 3000, 3000);

  private static final List<Long> MEAN_GAPS_NS =
      List.of(100 * Scheduler.MICROSECOND_NS, 5 * Scheduler.MILLISECOND_NS, 2 * INTERVAL_NS);

  private final SimulatedCluster cluster;
  private final Scheduler scheduler;
  private int pairCount;
  private int pendingPairCount;
  private boolean isStopped;

  ReusedIdProbe(SimulatedCluster cluster) {
    this.cluster = cluster;
    scheduler = cluster.scheduler;
  }

  void start() {
    if (!isStopped) {
      sendPair();
      scheduler.scheduleRandomly(INTERVAL_NS, this::start);
    }
  }

  void stop() {
    isStopped = true;
  }

  private void sendPair() {
    if (pendingPairCount < MAX_PENDING_PAIR_COUNT) {
      pendingPairCount++;
      Pair pair = new Pair();
      pair.sendAttempt(createRequest(pair.requestId, "first"));
      scheduler.scheduleRandomly(
          scheduler.drawElement(MEAN_GAPS_NS),
          () -> pair.sendAttempt(createRequest(pair.requestId, "second")));
    }
  }

  private WriteRequest createRequest(String requestId, String keyPrefix) {
    WriteRequest.Builder request =
        WriteRequest.newBuilder()
            .setRequestId(requestId)
            .setTimeoutMs(scheduler.drawElement(TIMEOUTS_MS));
    request
        .addMutationsBuilder()
        .getPutVertexBuilder()
        .setVertex(Elements.createVertexId("probe", keyPrefix + requestId))
        .setIfExists(true);
    return request.build();
  }

  /** Counts the events after which the documented check may miss a reuse. */
  private long countExcuses() {
    return cluster.countUncheckedRequestIds();
  }

  private final class Pair {
    private final String requestId = "reused-" + ++pairCount;
    private final long deadlineNs = scheduler.getNowNs() + PAIR_TIMEOUT_NS;
    private final long initialExcuseCount = countExcuses();
    private final List<ErrorCode> finalCodes = new ArrayList<>();

    void sendAttempt(WriteRequest request) {
      ClientConnection.sendToRandomNode(cluster, request, result -> onResult(request, result));
    }

    private void onResult(WriteRequest request, Message result) {
      if (!(result instanceof ErrorDetail error)) {
        throw new PromiseViolation("condition", request, "was applied");
      }
      if (isStopped || scheduler.getNowNs() > deadlineNs) {
        recordFinalCode(ErrorCode.OUTCOME_UNKNOWN);
      } else if (error.getCode() == ErrorCode.CONDITION_FAILED
          || error.getCode() == ErrorCode.REQUEST_ID_REUSED) {
        recordFinalCode(error.getCode());
      } else {
        scheduler.scheduleRandomly(INTERVAL_NS, () -> sendAttempt(request));
      }
    }

    private void recordFinalCode(ErrorCode code) {
      finalCodes.add(code);
      if (finalCodes.size() < 2) {
        return;
      }
      long evaluatedCount = finalCodes.stream().filter(ErrorCode.CONDITION_FAILED::equals).count();
      cluster.coverage.increment("reused_id.evaluated_requests." + evaluatedCount);
      if (evaluatedCount == 2 && countExcuses() == initialExcuseCount) {
        throw new PromiseViolation("reuse", "shards evaluated both requests with id", requestId);
      }
      if (finalCodes.stream().allMatch(ErrorCode.REQUEST_ID_REUSED::equals)) {
        throw new PromiseViolation("reuse", "shards refused both requests with id", requestId);
      }
      pendingPairCount--;
    }
  }
}
