package io.raftgraph.engine.write;

import io.micrometer.core.instrument.Counter;
import io.raftgraph.engine.activity.RecentLoad;
import io.raftgraph.engine.clock.ClusterClock;
import io.raftgraph.engine.query.request.FilterValidator;
import io.raftgraph.engine.retention.ClusterCapacity;
import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.runtime.RequestContext;
import io.raftgraph.engine.runtime.RequestStage;
import io.raftgraph.graph.log.Origins;
import io.raftgraph.graph.mutation.CypherConditions;
import io.raftgraph.graph.mutation.FieldChecks;
import io.raftgraph.graph.mutation.MutationValidator;
import io.raftgraph.graph.mutation.MutationView;
import io.raftgraph.graph.outcome.RequestIdentity;
import io.raftgraph.graph.outcome.RequestKey;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.protocol.RaftGraphException;
import io.raftgraph.protocol.ShardRouting;
import io.raftgraph.protocol.v1.Change;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.Filter;
import io.raftgraph.protocol.v1.WriteRequest;
import io.raftgraph.protocol.wire.WireWriter;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Admits the write requests of one loop, validates them, and splits them by deciding shard. */
final class WriteCoordinator {
  /** An estimate of the heap that an unanswered request occupies besides its mutations. */
  private static final int REQUEST_OVERHEAD_BYTES = 512;

  private static final long MAX_TIMEOUT_MS = TimeUnit.MINUTES.toMillis(10);

  private final EngineLoop loop;
  private final ClusterClock clock;
  private final DeduplicationWindow window;
  private final RequestIdClaims claims;
  private final PauseGuard pauseGuard;
  private final long defaultTimeoutMs;
  private final long maxInFlightBytes;
  private final Counter mutationCounter;
  private final MutationValidator validator = new MutationValidator();
  private final RequestEnvelope request = new RequestEnvelope();
  private final Slice encodedRequest = new Slice();
  private final Slice encodedMutation = new Slice();
  private final WireWriter responseBuffer = new WireWriter();

  /** The parts of the request that is being split. */
  private final @Nullable ShardPart[] partsByShard;

  private final ClusterCapacity capacity;
  private final RecentLoad load;

  private long inFlightBytes;

  WriteCoordinator(
      EngineLoop loop,
      ClusterClock clock,
      DeduplicationWindow window,
      ClusterCapacity capacity,
      RecentLoad load) {
    this.load = load;
    this.window = window;
    this.capacity = capacity;
    this.loop = loop;
    claims = new RequestIdClaims(loop);
    pauseGuard = new PauseGuard(loop, loop.getSettings().get(Writes.DEDUPLICATION_WINDOW));
    this.clock = clock;
    defaultTimeoutMs = loop.getSettings().get(Writes.DEFAULT_TIMEOUT).toMillis();
    maxInFlightBytes = loop.getSettings().get(Writes.IN_FLIGHT_SIZE);
    mutationCounter = loop.getMeterRegistry().counter("raftgraph.write.mutations");
    partsByShard = new ShardPart[loop.getTopology().getShardCount()];
  }

  void handleRequest(byte[] bytes, int offset, int length, RequestContext context) {
    request.decode(encodedRequest.wrap(bytes, offset, length));
    if (inFlightBytes >= maxInFlightBytes) {
      throw new RaftGraphException(
          ErrorCode.OVERLOADED, "unanswered writes exceed write.inflight.size; retry with backoff");
    }
    RequestKey key = createKey(context);
    Slice origin = Origins.encode(context.getPrincipal(), request.requestId);
    WriteOperation operation = new WriteOperation(this, context, origin, request.mutationCount);
    int bodyHash = splitMutations(operation);
    // Checked last, so that an oversized field is named.
    FieldChecks.checkSize("the request", operation.getByteCount(), context.getMaxWriteBytes());

    long timeoutMs =
        request.timeoutMs == 0 ? defaultTimeoutMs : Math.min(request.timeoutMs, MAX_TIMEOUT_MS);
    AttemptTime attemptTime = getAttemptTime();
    if (attemptTime.source() == AttemptTime.Source.LATEST_ARRIVAL) {
      pauseGuard.checkWriteOfUnknownAge();
    }

    inFlightBytes += operation.getByteCount() + REQUEST_OVERHEAD_BYTES;
    mutationCounter.increment(request.mutationCount);
    load.countWrite(context.getPrincipal(), request.mutationCount);
    RequestIdentity identity = new RequestIdentity(key, bodyHash, loop.getRandom().nextInt());
    long timeoutNs = TimeUnit.MILLISECONDS.toNanos(timeoutMs);
    operation.setWriter(request.writerId, request.writerEpoch);
    operation.setIdentity(identity, attemptTime, loop.getNowNs() + timeoutNs);
    if (request.isIdUnique || request.requestId.isEmpty()) {
      operation.callShards(false);
    } else {
      context.beginStage(RequestStage.CLAIM);
      claims.claimRequestId(operation, identity);
    }
  }

  ClusterCapacity getCapacity() {
    return capacity;
  }

  EngineLoop getLoop() {
    return loop;
  }

  WireWriter getResponseBuffer() {
    return responseBuffer;
  }

  long getClusterTimeMs() {
    return clock.getSynchronizedTimeMs();
  }

  void onCompleted(WriteOperation operation) {
    inFlightBytes -= operation.getByteCount() + REQUEST_OVERHEAD_BYTES;
  }

  private AttemptTime getAttemptTime() {
    if (request.firstAttemptTimeMs == 0) {
      return new AttemptTime(
          clock.getSynchronizedTimeMs(),
          request.requestId.isEmpty()
              ? AttemptTime.Source.ONLY_ARRIVAL
              : AttemptTime.Source.LATEST_ARRIVAL);
    }
    return window.hasExpired(request.firstAttemptTimeMs)
        ? AttemptTime.EXPIRED
        : new AttemptTime(request.firstAttemptTimeMs, AttemptTime.Source.CLIENT);
  }

  private RequestKey createKey(RequestContext context) {
    if (request.requestId.isEmpty()) {
      return new RequestKey(loop.getRandom().nextLong(), loop.getRandom().nextLong());
    }
    return RequestKey.of(context.getPrincipal(), request.requestId.toByteArray());
  }

  /** Adds the mutations to the parts of {@code operation}, and returns the hash of all of them. */
  private int splitMutations(WriteOperation operation) {
    RequestRules rules = request.mutationCount > 1 ? new RequestRules(request.allowsPartial) : null;
    int bodyHash = 0;
    boolean awaitsInHalves = request.waitForNumber != WriteRequest.WaitFor.SOURCE_VALUE;
    validator.setAllowsLargeTimestamps(request.allowsLargeTimestamps);
    validator.setAllowsSmallTimestamps(request.allowsSmallTimestamps);
    try {
      for (int index = 0; index < request.mutationCount; index++) {
        MutationView mutation = validator.validate(request.readMutation(), index);

        if (!mutation.filter.isEmpty()) {
          FilterValidator.validate(
              mutation.filter.parseMessage(Filter.parser()), "mutations[" + index + "]: if_match");
        }
        if (!mutation.cypherCondition.isEmpty()
            && loop.getTopology().getFeatureLevel() < CypherConditions.FEATURE_LEVEL) {
          throw FieldChecks.createInvalidError(
              "mutations[" + index + "]:",
              "lock and if_edges_unchanged need the upgrade to be finalized; run admin finalize");
        }
        if (rules != null) {
          rules.checkMutation(mutation, index);
        }
        int shard = ShardRouting.getShard(mutation.vertex.hash64(), partsByShard.length);
        ShardPart part = partsByShard[shard];
        if (part == null) {
          // Most requests have one part, and its encoding is shorter than theirs.
          part = operation.addPart(shard, index == 0 ? encodedRequest.length() : 0);
          partsByShard[shard] = part;
        }
        // An erasure's acknowledgement promises that no query returns the data.
        awaitsInHalves |=
            !mutation.isPut() && (!mutation.isEdge() || mutation.cause == Change.Cause.ERASURE);
        load.sampleMutation(mutation);
        operation.assignMutation(index, part);
        part.addMutation(mutation, encodedMutation);
        bodyHash = 31 * bodyHash + encodedMutation.hashCode();
      }
    } finally {
      for (ShardPart part : operation.getParts()) {
        partsByShard[part.getShard()] = null;
      }
    }
    operation.setAwaitsInHalves(awaitsInHalves);
    return bodyHash;
  }
}
