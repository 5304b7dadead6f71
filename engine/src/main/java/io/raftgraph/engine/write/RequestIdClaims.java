package io.raftgraph.engine.write;

import io.micrometer.core.instrument.Counter;
import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.runtime.MessageType;
import io.raftgraph.engine.runtime.ShardCall;
import io.raftgraph.engine.runtime.Topology;
import io.raftgraph.graph.outcome.RequestIdentity;
import io.raftgraph.graph.outcome.RequestKey;
import io.raftgraph.protocol.Errors;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.ErrorDetail;
import io.raftgraph.protocol.wire.WireReader;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Detects a caller's {@code request_id} that is reused with mutations of other shards. Before the
 * write, the {@link ClaimHandler} of the id's home shard commits its body hash. A write waits for
 * that during a failover, and skips it only if the home shard has no working majority.
 */
final class RequestIdClaims {
  /** Empty request and reply. Shows whether a node of a home shard is reachable. */
  private static final MessageType PING = new MessageType(53);

  /** A write polls at least this often per timeout, so that it has time left after a skip. */
  private static final int MIN_POLL_COUNT = 8;

  private static final long PROBE_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(500);

  /** A leaderless home shard is skipped after this many probes, which outlast an election. */
  private static final int LEADERLESS_PROBE_COUNT = 4;

  /** A leader that commits nothing during this many probes lacks a majority of working disks. */
  private static final int STALLED_PROBE_COUNT = 20;

  private final EngineLoop loop;
  private final Counter uncheckedCounter;

  /** By home shard, from an unanswered claim until the next answer. */
  private final @Nullable Outage[] outages;

  RequestIdClaims(EngineLoop loop) {
    this.loop = loop;
    uncheckedCounter = loop.getMeterRegistry().counter("raftgraph.write.unchecked.request.ids");
    outages = new Outage[loop.getTopology().getShardCount()];
    loop.getCalls().register(PING, (caller, _) -> caller.reply());
  }

  /** Claims the id of {@code operation}, and then lets it call its deciding shards. */
  void claimRequestId(WriteOperation operation, RequestIdentity identity) {
    RequestKey key = identity.key();
    int homeShard = Math.floorMod(key.high() ^ key.low(), outages.length);
    if (operation.getParts().stream().allMatch(part -> part.getShard() == homeShard)) {
      operation.callHomeShard();
      return;
    }
    long timeoutNs = operation.getDeadlineNs() - loop.getNowNs();
    new Claim(
            operation, Math.min(PROBE_INTERVAL_NS, timeoutNs / MIN_POLL_COUNT), homeShard, identity)
        .pollHomeShard(operation);
  }

  private boolean isLeaderless(int shard) {
    return !hasConnectedMajority(shard) || loop.getTopology().getLeader(shard) == Topology.NO_NODE;
  }

  private boolean hasConnectedMajority(int shard) {
    return hasMajority(shard, loop.getTopology()::isConnected);
  }

  private boolean hasMajority(int shard, Predicate<Integer> isCounted) {
    List<Integer> nodes = loop.getTopology().getPlacement(shard).getNodesList();
    return nodes.stream().filter(isCounted).count() > nodes.size() / 2;
  }

  /** Counts the nodes of {@code shard} that have left no ping unanswered for {@code timeoutNs}. */
  private boolean hasResponsiveMajority(int shard, Outage outage, long timeoutNs) {
    long nowNs = loop.getNowNs();
    return hasMajority(
        shard, node -> nowNs - outage.unansweredSinceNs.getOrDefault(node, nowNs) < timeoutNs);
  }

  /** Counts probes and not time, so that a pause of this node does not look like an outage. */
  private static final class Outage {
    /** By node: when its oldest unanswered ping was sent. */
    final Map<Integer, Long> unansweredSinceNs = new HashMap<>();

    int probeCount;
    boolean hasOutlastedFailover;
    boolean isMajoritySilent;
    boolean hasEnded;
  }

  private void recordSilence(int homeShard, RequestIdentity identity) {
    if (outages[homeShard] == null) {
      Outage outage = new Outage();
      outages[homeShard] = outage;
      probeHomeShard(homeShard, identity, outage);
    }
  }

  /** Repeats the claim of {@code identity} until {@code outage} has ended. */
  private void probeHomeShard(int homeShard, RequestIdentity identity, Outage outage) {
    if (outage.hasEnded) {
      return;
    }
    outage.hasOutlastedFailover =
        outage.probeCount++
            >= (isLeaderless(homeShard) ? LEADERLESS_PROBE_COUNT : STALLED_PROBE_COUNT);
    new Claim(null, PROBE_INTERVAL_NS, homeShard, identity)
        .sendCall(loop.getNowNs() + STALLED_PROBE_COUNT * PROBE_INTERVAL_NS);
    for (int node : loop.getTopology().getPlacement(homeShard).getNodesList()) {
      pingNode(node, homeShard, outage);
    }
    loop.schedule(PROBE_INTERVAL_NS, () -> probeHomeShard(homeShard, identity, outage));
  }

  private void pingNode(int node, int homeShard, Outage outage) {
    outage.unansweredSinceNs.putIfAbsent(node, loop.getNowNs());
    Consumer<WireReader> onReply =
        _ -> {
          outage.unansweredSinceNs.remove(node);
          outage.isMajoritySilent &=
              !hasMajority(homeShard, other -> !outage.unansweredSinceNs.containsKey(other));
        };
    long deadlineNs = loop.getNowNs() + STALLED_PROBE_COUNT * PROBE_INTERVAL_NS;
    loop.getCalls().callAnyLoop(node, PING, deadlineNs, ShardCall.of(_ -> {}, onReply, _ -> {}));
  }

  private void endOutage(int homeShard) {
    Outage outage = outages[homeShard];
    if (outage != null) {
      outage.hasEnded = true;
      outages[homeShard] = null;
    }
  }

  /** A claim without an operation only detects the end of its home shard's outage. */
  private final class Claim {
    private final int homeShard;
    private final RequestIdentity identity;
    private @Nullable WriteOperation waitingOperation;
    private final long pollIntervalNs;
    private boolean isCallPending;
    private boolean wasMajoritySilent;

    Claim(
        @Nullable WriteOperation operation,
        long pollIntervalNs,
        int homeShard,
        RequestIdentity identity) {
      this.pollIntervalNs = pollIntervalNs;
      this.waitingOperation = operation;
      this.homeShard = homeShard;
      this.identity = identity;
    }

    /** Runs once per poll interval while the operation waits. */
    void pollHomeShard(WriteOperation operation) {
      long remainingNs = operation.getDeadlineNs() - loop.getNowNs();
      if (remainingNs <= 0) {
        refuseOperation(createTimeoutError(operation));
        return;
      }
      boolean isSkipped = detectLostMajority() && hasOtherReachableShard(operation);
      if (!isCallPending) {
        sendCall(isSkipped ? loop.getNowNs() + PROBE_INTERVAL_NS : operation.getDeadlineNs());
      }
      if (isSkipped) {
        uncheckedCounter.increment();
        resumeOperation(false);
      } else {
        loop.schedule(Math.min(pollIntervalNs, remainingNs), this::onTimer);
      }
    }

    private ErrorDetail createTimeoutError(WriteOperation operation) {
      String message =
          "shard " + homeShard + " did not record request_id within timeout_ms; retry later";
      ErrorDetail error =
          operation.explainFailure(homeShard, Errors.createDetail(ErrorCode.NO_QUORUM, message));
      return error.getCode() == ErrorCode.NO_QUORUM && !isLeaderless(homeShard)
          ? Errors.createDetail(ErrorCode.UNAVAILABLE, message)
          : error;
    }

    /** Needs two silent polls, because after a pause of this node one may precede the replies. */
    private boolean detectLostMajority() {
      Outage outage = outages[homeShard];
      if (outage == null) {
        return false;
      }
      boolean isMajoritySilent = !hasResponsiveMajority(homeShard, outage, pollIntervalNs);
      outage.isMajoritySilent |= isMajoritySilent && wasMajoritySilent;
      wasMajoritySilent = isMajoritySilent;
      return outage.isMajoritySilent || outage.hasOutlastedFailover;
    }

    void sendCall(long deadlineNs) {
      isCallPending = true;
      loop.getCalls()
          .callLeader(
              homeShard,
              ClaimHandler.CLAIM_ID,
              deadlineNs,
              ShardCall.of(identity::encode, this::onReply, this::onFailure));
    }

    private void onTimer() {
      WriteOperation operation = waitingOperation;
      if (operation != null) {
        recordSilence(homeShard, identity);
        pollHomeShard(operation);
      }
    }

    private void onReply(WireReader reply) {
      endOutage(homeShard);
      resumeOperation(reply.readBoolean());
    }

    private void onFailure(ErrorDetail error) {
      isCallPending = false;
      WriteOperation operation = waitingOperation;
      if (error.getCode() == ErrorCode.OVERLOADED
          || (operation != null && !hasOtherReachableShard(operation))) {
        refuseOperation(error);
      }
    }

    /** Without one, a skip gains nothing, and this node may be the one that is cut off. */
    private boolean hasOtherReachableShard(WriteOperation operation) {
      return operation.getParts().stream()
          .anyMatch(part -> part.getShard() != homeShard && hasConnectedMajority(part.getShard()));
    }

    private void resumeOperation(boolean isIdReused) {
      WriteOperation operation = waitingOperation;
      waitingOperation = null;
      if (operation != null) {
        operation.callShards(isIdReused);
      }
    }

    private void refuseOperation(ErrorDetail error) {
      WriteOperation operation = waitingOperation;
      waitingOperation = null;
      if (operation != null) {
        operation.refuseRequest(operation.explainFailure(homeShard, error));
      }
    }
  }
}
