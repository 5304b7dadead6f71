package io.raftgraph.engine.schema;

import io.raftgraph.engine.index.IndexStates;
import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.runtime.RequestContext;
import io.raftgraph.engine.shard.SystemValueCalls;
import io.raftgraph.engine.wire.SystemKeys;
import io.raftgraph.graph.mutation.FieldChecks;
import io.raftgraph.graph.schema.CompiledSchema;
import io.raftgraph.graph.schema.SchemaState;
import io.raftgraph.protocol.Errors;
import io.raftgraph.protocol.v1.ApplySchemaRequest;
import io.raftgraph.protocol.v1.ApplySchemaResponse;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.ErrorDetail;
import io.raftgraph.protocol.v1.SchemaViolation;
import io.raftgraph.protocol.v1.TraversalIndexStatus;
import io.raftgraph.protocol.wire.WireWriter;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One {@link ApplySchemaRequest} on the node that received it. It stores one revision and then only
 * waits: the {@link SchemaController} completes the change without it.
 */
final class ApplyOperation {
  private static final Logger LOG = LoggerFactory.getLogger(ApplyOperation.class);
  private static final long STORE_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(5);
  private static final long MIN_POLL_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(5);
  private static final long MAX_POLL_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(250);

  /** With its message, the error must fit in a gRPC trailer. */
  private static final int MAX_ERROR_BYTES = 3584;

  /** From feature level 2 on, marks a {@code pending_change} whose schema was accepted. */
  private static final long ACCEPTED_FLAG = 1L << 62;

  /** What this change had reached in {@link #revision}. */
  private enum Stage {
    PROPOSED,
    ACCEPTED,
    UNKNOWN
  }

  private final EngineLoop loop;
  private final ApplySchemaRequest request;
  private final RequestContext context;
  private final CompiledSchema schema;
  private final long startNs;

  /** The revision that proposed or accepted {@link #schema}. */
  private long revision;

  private Stage stage = Stage.UNKNOWN;
  private boolean mayContinue;
  private long pollIntervalNs = MIN_POLL_INTERVAL_NS;

  ApplyOperation(EngineLoop loop, ApplySchemaRequest request, RequestContext context) {
    if (!request.hasSchema()) {
      throw FieldChecks.createInvalidError("schema", "is required; an empty one removes all rules");
    }
    this.loop = loop;
    this.request = request;
    this.context = context;
    schema = new CompiledSchema(request.getSchema());
    startNs = loop.getNowNs();
  }

  void start() {
    if (request.hasPendingChange()) {
      revision = request.getPendingChange() & ~ACCEPTED_FLAG;
      if (revision != request.getPendingChange()) {
        stage = Stage.ACCEPTED;
      } else if (marksAcceptedChanges()) {
        stage = Stage.PROPOSED;
      }
      mayContinue = true;
      schedulePoll();
    } else {
      submitChange();
    }
  }

  private void submitChange() {
    SchemaProgress.read(loop, this::selectRevision, this::failRequest);
  }

  private void selectRevision(SchemaProgress progress) {
    SchemaState state = progress.state();
    boolean isAccepted = schema.equals(state.accepted());
    boolean isOutdated =
        request.hasExpectedVersion() && request.getExpectedVersion() != state.version();
    if (context.isCancelled()) {
      failRequest(Errors.createDetail(ErrorCode.UNAVAILABLE, "the request was cancelled"));
    } else if (isOutdated && !isAccepted) {
      context.fail(
          ErrorCode.CONDITION_FAILED,
          "expected_version is %s, but the schema has version %d; read it again"
              .formatted(Long.toUnsignedString(request.getExpectedVersion()), state.version()));
    } else if (schema.equals(state.candidate())) {
      revision = state.revision();
      mayContinue = true;
      onProgress(progress);
    } else if (isOutdated && state.candidate() != null) {
      // A repeat of the accepted change must not cancel the one that follows it.
      revision = state.version();
      onProgress(progress);
    } else if (request.getRescan() || !state.accepted().implies(schema)) {
      storeState(progress, state.proposeSchema(schema, progress.epoch()));
    } else if (isAccepted && state.candidate() == null && state.getEpoch() == progress.epoch()) {
      revision = state.version();
      onProgress(progress);
    } else {
      storeState(progress, state.acceptSchema(schema, progress.epoch()));
    }
  }

  /** The condition keeps a delayed message from replacing a later change. */
  private void storeState(SchemaProgress previous, SchemaState next) {
    mayContinue = true;
    revision = next.revision();
    stage = next.candidate() == null ? Stage.ACCEPTED : Stage.PROPOSED;
    SystemValueCalls.compareAndSet(
        loop,
        loop.getTopology().getMetadataShard(),
        SystemKeys.SCHEMA_STATE,
        previous.valueVersion(),
        next.encode(new WireWriter()).toByteArray(),
        loop.getNowNs() + STORE_TIMEOUT_NS,
        () -> {
          LOG.info(
              "Submitted a schema: revision={}, principal='{}'", revision, context.getPrincipal());
          schedulePoll();
        },
        error -> {
          if (error.getCode() == ErrorCode.CONDITION_FAILED) {
            stage = Stage.UNKNOWN;
            submitChange();
          } else {
            failRequest(error);
          }
        });
  }

  private void schedulePoll() {
    loop.schedule(
        pollIntervalNs, () -> SchemaProgress.read(loop, this::onProgress, this::failRequest));
    pollIntervalNs = Math.min(2 * pollIntervalNs, MAX_POLL_INTERVAL_NS);
  }

  private void onProgress(SchemaProgress progress) {
    SchemaState state = progress.state();
    if (state.version() >= revision && schema.equals(state.accepted())) {
      stage = Stage.ACCEPTED;
      revision = state.version();
    }
    // A later change may have built on this one, so an accepted change never fails as not applied.
    boolean isAccepted = stage == Stage.ACCEPTED && state.version() >= revision;
    if (state.refusedRevision() == revision && revision != 0) {
      context.fail(createRefusal(progress.violations()));
    } else if (isAccepted && !state.accepted().implies(schema)) {
      context.fail(
          ErrorCode.PARTIALLY_APPLIED,
          "this schema was accepted, but a concurrent apply has since replaced it; read the schema");
    } else if (isAccepted && progress.isEnforced()) {
      IndexStates.query(loop, state.accepted().getIndexLayout(), this::onIndexStates);
    } else if (!isAccepted && !schema.equals(state.candidate())) {
      failAsReplaced(state);
    } else if (context.isCancelled()) {
      context.fail(ErrorCode.OUTCOME_UNKNOWN, "the request was cancelled");
    } else if (!progress.stalledShards().isEmpty()) {
      context.fail(
          ErrorCode.OUTCOME_UNKNOWN,
          "the change waits for the shards %s and continues when they are available; repeat the call to wait for it, or apply the former schema to cancel it"
              .formatted(progress.stalledShards().stream().boxed().toList()));
    } else {
      revision = isAccepted ? revision : state.revision();
      stage = isAccepted ? Stage.ACCEPTED : Stage.PROPOSED;
      continueWaiting();
    }
  }

  /** A candidate is accepted in a later revision than its own. */
  private void failAsReplaced(SchemaState state) {
    if (state.version() < revision
        || (stage == Stage.PROPOSED && state.version() == revision + 1)) {
      context.fail(ErrorCode.CONDITION_FAILED, "a concurrent apply has replaced this schema");
    } else {
      context.fail(
          ErrorCode.OUTCOME_UNKNOWN,
          "a concurrent apply has replaced this schema, possibly after it was accepted; read the schema");
    }
  }

  /** {@code states} are those of the index nodes, by node id. */
  private void onIndexStates(Map<Integer, TraversalIndexStatus.State> states) {
    if (states.containsValue(TraversalIndexStatus.State.MEMORY_LIMIT)) {
      states.values().retainAll(Set.of(TraversalIndexStatus.State.MEMORY_LIMIT));
      context.fail(
          ErrorCode.PARTIALLY_APPLIED,
          "the schema is in force, but its traversal_index needs more than index.memory.size on the nodes %s, which read the shards instead, while other index nodes keep their earlier index; raise that setting, or declare less"
              .formatted(states.keySet()));
    } else if (!states.containsValue(TraversalIndexStatus.State.BUILDING)) {
      // A later version would let the client's next expected_version discard that change.
      context.respond(ApplySchemaResponse.newBuilder().setVersion(revision).build());
    } else if (context.isCancelled()) {
      context.fail(ErrorCode.OUTCOME_UNKNOWN, "the request was cancelled");
    } else {
      continueWaiting();
    }
  }

  private void continueWaiting() {
    long waitNs = TimeUnit.MILLISECONDS.toNanos(Integer.toUnsignedLong(request.getWaitMs()));
    if (request.hasWaitMs() && loop.getNowNs() - startNs >= waitNs) {
      long flag = stage == Stage.ACCEPTED && marksAcceptedChanges() ? ACCEPTED_FLAG : 0;
      context.respond(ApplySchemaResponse.newBuilder().setPendingChange(revision | flag).build());
    } else {
      schedulePoll();
    }
  }

  private boolean marksAcceptedChanges() {
    return loop.getTopology().getFeatureLevel() >= 2;
  }

  private void failRequest(ErrorDetail cause) {
    if (mayContinue) {
      context.fail(
          ErrorCode.OUTCOME_UNKNOWN,
          "the change may continue; repeat the call to wait for it. %s: %s"
              .formatted(cause.getCode(), cause.getMessage()));
    } else {
      context.fail(cause);
    }
  }

  private static ErrorDetail createRefusal(List<SchemaViolation> violations) {
    ErrorDetail.Builder error =
        ErrorDetail.newBuilder()
            .setCode(ErrorCode.CONDITION_FAILED)
            .setMessage(
                "the data violates the schema, so the former one stays in force: "
                    + (violations.isEmpty()
                        ? "repeat the call for examples"
                        : violations.getFirst().getDescription()));
    for (SchemaViolation violation : violations) {
      if (error.addSchemaViolations(violation).build().getSerializedSize() > MAX_ERROR_BYTES) {
        error.removeSchemaViolations(error.getSchemaViolationsCount() - 1);
      }
    }
    return error.build();
  }
}
