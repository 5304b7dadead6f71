package io.raftgraph.engine.schema;

import com.google.protobuf.ByteString;
import io.raftgraph.engine.background.BackgroundQueue;
import io.raftgraph.engine.runtime.Caller;
import io.raftgraph.engine.shard.Replica;
import io.raftgraph.engine.shard.Replicas;
import io.raftgraph.engine.shard.TaskGuard;
import io.raftgraph.engine.wire.MessageType;
import io.raftgraph.engine.wire.proto.RolloutStep;
import io.raftgraph.engine.wire.proto.RolloutStepReply;
import io.raftgraph.graph.schema.SchemaState;
import io.raftgraph.graph.schema.ShardSchema;
import io.raftgraph.graph.state.SystemValue;
import io.raftgraph.graph.store.EdgeList;
import io.raftgraph.graph.store.GraphStore;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.graph.store.VertexCursor;
import io.raftgraph.graph.store.WindowSummaries;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Builds the window summaries of a part of one replica's vertices, in slices that a background
 * queue paces. Writes go on between the slices. The last pages only wait for {@link
 * PropertyIndexBuilder}.
 */
final class SummaryPage {
  /** Well below the timeout of the call. */
  private static final long PAGE_DURATION_NS = TimeUnit.MILLISECONDS.toNanos(200);

  private static final long INDEX_POLL_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(50);

  /** The position after the last vertex. */
  private static final ByteString END_POSITION = ByteString.copyFrom(new byte[] {1});

  private static final int SLICE_BYTES = 16 << 10;
  private static final int VERTEX_BYTES = 64;
  private static final int BUILD_STEP_BYTES = 8 * WindowSummaries.BUILD_STEP_COST;

  private final Replica replica;
  private final Caller caller;
  private final BackgroundQueue queue;
  private final long endNs;

  /** The last vertex whose lists are complete; null before the first. */
  private @Nullable Slice position;

  private SummaryPage(Replica replica, Caller caller, ByteString position, BackgroundQueue queue) {
    this.replica = replica;
    this.caller = caller;
    this.queue = queue;
    this.position = position.size() <= 1 ? null : Slice.of(position.substring(1).toByteArray());
    this.endNs = replica.getLoop().getNowNs() + PAGE_DURATION_NS;
  }

  static void install(Replicas replicas, BackgroundQueue queue) {
    replicas.registerCallHandler(
        MessageType.BUILD_SUMMARIES_PAGE,
        (replica, caller, body) -> {
          RolloutStep request = body.readMessage(RolloutStep.parser());
          SchemaState applied = replica.isCurrent() ? getAppliedSchema(replica) : null;
          if (applied == null || applied.revision() < request.getRevision()) {
            caller.redirect();
            return;
          }
          SummaryPage page = new SummaryPage(replica, caller, request.getPosition(), queue);
          if (request.getPosition().equals(END_POSITION)
              || applied.accepted().getWindowAggregates().isEmpty()) {
            page.replyAtEnd();
          } else {
            page.submitSlice();
          }
        });
  }

  private static SchemaState getAppliedSchema(Replica replica) {
    SystemValue value = replica.getState().getSystemValue(ShardSchema.KEY);
    return value == null ? SchemaState.INITIAL : ShardSchema.decode(value.bytes()).state();
  }

  private void submitSlice() {
    queue.submitCall(replica.getLoop(), 0, caller, this::runSlice);
  }

  private void runSlice() {
    if (replica.isCurrent()) {
      new TaskGuard(replica, "the window summaries").runStep(this::buildSlice, caller);
    } else {
      caller.redirect();
    }
  }

  private void buildSlice() {
    GraphStore store = replica.getState().getGraph();
    VertexCursor vertex = new VertexCursor().openScan(store, position);
    int byteCount = 0;
    boolean hasVertex = true;
    while (byteCount < SLICE_BYTES && hasVertex) {
      hasVertex = vertex.next();
      if (hasVertex && extendSummaries(store, vertex)) {
        byteCount += BUILD_STEP_BYTES;
        break;
      }
      position = hasVertex ? vertex.id().copy() : null;
      byteCount += VERTEX_BYTES;
    }
    queue.chargeBytes(byteCount);
    if (!hasVertex) {
      replyAtEnd();
    } else if (replica.getLoop().getNowNs() < endNs) {
      submitSlice();
    } else {
      sendReply(encodePosition());
    }
  }

  private void replyAtEnd() {
    if (replica.getState().getGraph().getPropertyIndexes().isComplete()) {
      sendReply(ByteString.EMPTY);
    } else {
      replica.getLoop().schedule(INDEX_POLL_INTERVAL_NS, () -> sendReply(END_POSITION));
    }
  }

  private void sendReply(ByteString nextPosition) {
    caller
        .reply()
        .writeMessage(RolloutStepReply.newBuilder().setNextPosition(nextPosition).build());
  }

  /** Returns false if the lists of {@code vertex} are complete. */
  private static boolean extendSummaries(GraphStore store, VertexCursor vertex) {
    for (EdgeList list : vertex.edgeLists()) {
      if (list.degree() > WindowSummaries.MAX_SCANNED_EDGE_COUNT
          && store
              .getWindowSummaries()
              .extendSummaries(vertex.id(), list.direction(), list.label())) {
        return true;
      }
    }
    return false;
  }

  /** A zero byte comes first, because an empty position ends the replica. */
  private ByteString encodePosition() {
    ByteString marker = ByteString.copyFrom(new byte[1]);
    return position == null ? marker : marker.concat(ByteString.copyFrom(position.toByteArray()));
  }
}
