package io.raftgraph.engine.lifecycle;

import io.raftgraph.graph.mutation.MutationView;
import io.raftgraph.graph.store.EdgeCursor;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.protocol.v1.Change.Cause;
import io.raftgraph.protocol.v1.Mutation;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;

/** Deletes for one source shard, each of which applies only to the version that was scanned. */
final class EdgeDeleteBatch {
  /** Bounds one step, counting the before-images that it puts into the log. */
  static final int MAX_STEP_BYTES = 256 << 10;

  private final WireWriter output = new WireWriter();
  private final MutationView delete = new MutationView().reset(Mutation.KindCase.DELETE_EDGE);

  EdgeDeleteBatch(Cause cause) {
    delete.cause = cause;
    delete.hasExpectedVersion = true;
  }

  /** Sets the cause of the edges that are added next. */
  EdgeDeleteBatch setCause(Cause cause) {
    delete.cause = cause;
    return this;
  }

  /**
   * Sets whether the source holds back the puts of the edges that are added next, if they have
   * another version. It does so for an erasure in any case.
   */
  EdgeDeleteBatch setLocksOnMismatch(boolean locksOnMismatch) {
    delete.mustExist = locksOnMismatch;
    return this;
  }

  /** Adds the edge at {@code edge}, and returns the approximate length of its change. */
  int addEdge(Slice source, Slice label, Slice target, EdgeCursor edge) {
    return addEdge(source, label, target, edge.key(), edge.version()) + edge.properties().length();
  }

  /** Returns the approximate length of the change, without a before-image. */
  int addEdge(Slice source, Slice label, Slice target, Slice key, long version) {
    int start = output.size();
    delete.vertex.wrap(source);
    delete.label.wrap(label);
    delete.target.wrap(target);
    delete.key.wrap(key);
    delete.expectedVersion = version;
    delete.encode(output);
    return output.size() - start;
  }

  void writeTo(WireWriter request) {
    request.writeRaw(output.array(), 0, output.size());
  }

  WireReader createReader() {
    return new WireReader(output.array(), 0, output.size());
  }
}
