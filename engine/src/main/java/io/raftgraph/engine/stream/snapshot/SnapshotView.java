package io.raftgraph.engine.stream.snapshot;

import io.raftgraph.engine.runtime.Platform;
import io.raftgraph.engine.shard.Checkpoint;
import io.raftgraph.engine.shard.Replica;
import io.raftgraph.graph.state.ShardState;
import io.raftgraph.graph.store.FrozenGraph;
import io.raftgraph.graph.store.GraphView;
import io.raftgraph.graph.store.Snapshot;
import io.raftgraph.protocol.ResumeToken;
import io.raftgraph.storage.SnapshotId;

/** A replica's immutable graph at the index of a pin. References are counted on the loop. */
public final class SnapshotView {
  private final Platform platform;
  private final GraphView graph;
  private final Runnable closeGraph;
  private final ResumeToken position;
  private int referenceCount = 1;

  private SnapshotView(
      Replica replica, GraphView graph, Runnable closeGraph, SnapshotId id, long nextSequence) {
    this.platform = replica.getLoop().getNode().getPlatform();
    this.graph = graph;
    this.closeGraph = closeGraph;
    this.position =
        new ResumeToken(
            replica.getHistoryId(), replica.getShard(), id.index(), id.term(), nextSequence - 1);
  }

  /** Returns the graph of a {@code checkpoint} of {@code replica} that is not yet written. */
  static SnapshotView retainCheckpoint(Replica replica, Checkpoint checkpoint) {
    FrozenGraph graph = checkpoint.frozenState().graph().createCopy();
    return new SnapshotView(
        replica, graph, graph::close, checkpoint.id(), checkpoint.nextSequence());
  }

  /** Returns the view of the mapped file {@code id}, and takes over one reference to it. */
  static SnapshotView wrapFile(Replica replica, SnapshotId id, Snapshot snapshot) {
    return new SnapshotView(
        replica, snapshot, snapshot::release, id, ShardState.readNextSequence(snapshot));
  }

  /** Returns false while the view holds the frozen graph, and so its deltas, in memory. */
  boolean isFile() {
    return graph instanceof Snapshot;
  }

  /** Returns the stream position that the view's rows add up to. */
  public ResumeToken getPosition() {
    return position;
  }

  /** Returns the graph, which any thread may read between {@link #retain} and {@link #release}. */
  public GraphView getGraph() {
    return graph;
  }

  public void retain() {
    referenceCount++;
  }

  public void release() {
    if (--referenceCount == 0) {
      platform.freeInBackground(closeGraph);
    }
  }
}
