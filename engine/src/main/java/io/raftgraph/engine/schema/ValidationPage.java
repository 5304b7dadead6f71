package io.raftgraph.engine.schema;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.raftgraph.engine.background.BackgroundQueue;
import io.raftgraph.engine.runtime.Caller;
import io.raftgraph.engine.shard.LeaderCalls;
import io.raftgraph.engine.shard.Replica;
import io.raftgraph.engine.shard.Replicas;
import io.raftgraph.engine.shard.TaskGuard;
import io.raftgraph.engine.shard.Waiter;
import io.raftgraph.engine.wire.MessageType;
import io.raftgraph.engine.wire.proto.RolloutStep;
import io.raftgraph.engine.wire.proto.RolloutStepReply;
import io.raftgraph.graph.schema.ElementChecker;
import io.raftgraph.graph.store.RowCursor;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.protocol.v1.Edge;
import io.raftgraph.protocol.v1.SchemaViolation;
import io.raftgraph.protocol.v1.VertexId;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Checks a part of a shard's vertices and edge halves against the candidate schema, in slices that
 * a background queue paces. Writes go on between the slices.
 */
final class ValidationPage {
  static final int MAX_VIOLATION_COUNT = 10;

  /** Well below the time after which a call is sent again. */
  private static final long PAGE_DURATION_NS = TimeUnit.MILLISECONDS.toNanos(200);

  private static final int ROW_OVERHEAD_BYTES = 64;
  private static final int MAX_SLICE_BYTES = 16 << 10;

  /** With a low rate, slices shrink, so that the pages of all shards still end in time. */
  private static final int MIN_SLICES_PER_SECOND = 1000;

  private final Replica leader;
  private final long term;
  private final Caller caller;
  private final BackgroundQueue queue;
  private final ElementChecker checker;
  private final long endNs;
  private final List<SchemaViolation> violations = new ArrayList<>();
  private byte[] position;

  private ValidationPage(
      Replica leader, Caller caller, RolloutStep request, BackgroundQueue queue) {
    this.leader = leader;
    this.caller = caller;
    this.queue = queue;
    term = leader.getTerm();
    checker =
        new ElementChecker(
            requireNonNull(ShardSchemaHandler.readRules(leader, request).state().candidate()));
    position = request.getPosition().toByteArray();
    endNs = leader.getLoop().getNowNs() + PAGE_DURATION_NS;
  }

  static void install(Replicas replicas, BackgroundQueue queue) {
    LeaderCalls.register(
        replicas,
        MessageType.VALIDATE_SCHEMA_PAGE,
        (leader, caller, request) -> {
          ValidationPage page =
              new ValidationPage(leader, caller, request.readMessage(RolloutStep.parser()), queue);
          // A deposed leader may lack the last mirrors of unchecked writes.
          leader.awaitLeaderRead(Waiter.of(page::submitSlice, caller::redirect));
        });
  }

  private void submitSlice() {
    queue.submitCall(leader.getLoop(), 0, caller, this::runSlice);
  }

  private void runSlice() {
    if (leader.isLeader() && leader.getTerm() == term) {
      new TaskGuard(leader, "the schema validation").runStep(this::scanSlice, caller);
    } else {
      caller.redirect();
    }
  }

  private void scanSlice() {
    RowCursor row = new RowCursor(leader.getState().getGraph(), position);
    long maxBytes = Math.clamp(queue.getRate() / MIN_SLICES_PER_SECOND, 1, MAX_SLICE_BYTES);
    long byteCount = 0;
    boolean hasRow = true;
    while (byteCount < maxBytes && violations.size() < MAX_VIOLATION_COUNT && hasRow) {
      hasRow = row.next();
      byteCount += hasRow ? ROW_OVERHEAD_BYTES + checkRow(row) : 0;
    }
    queue.chargeBytes(byteCount);
    position = hasRow ? row.getPosition() : new byte[0];
    if (hasRow && violations.size() < MAX_VIOLATION_COUNT && leader.getLoop().getNowNs() < endNs) {
      submitSlice();
    } else {
      caller
          .reply()
          .writeMessage(
              RolloutStepReply.newBuilder()
                  .addAllViolations(violations)
                  .setNextPosition(ByteString.copyFrom(position))
                  .build());
    }
  }

  /** Returns the length of the row's properties. */
  private int checkRow(RowCursor row) {
    Slice properties = row.properties();
    String description =
        row.isVertex()
            ? checker.checkVertex(row.vertex(), properties)
            : checker.checkEdge(row.source(), row.label(), row.target(), properties);
    if (description != null) {
      violations.add(createViolation(row, description));
    }
    return properties.length();
  }

  private static SchemaViolation createViolation(RowCursor row, String description) {
    SchemaViolation.Builder violation = SchemaViolation.newBuilder().setDescription(description);
    if (row.isVertex()) {
      return violation.setVertex(row.vertex().parseMessage(VertexId.parser())).build();
    }
    return violation
        .setEdge(
            Edge.newBuilder()
                .setSource(row.source().parseMessage(VertexId.parser()))
                .setLabel(row.label().toUtf8String())
                .setTarget(row.target().parseMessage(VertexId.parser()))
                .setKey(row.key().toUtf8String()))
        .build();
  }
}
