package io.raftgraph.graph.state;

import static java.util.Objects.requireNonNull;

import io.raftgraph.graph.log.ChangeView;
import io.raftgraph.graph.log.EntryWriter;
import io.raftgraph.graph.outcome.OutcomeTable;
import io.raftgraph.graph.store.EdgeDirection;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.protocol.v1.Change.Cause;
import io.raftgraph.protocol.v1.Change.Operation;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Logs the changes that make a shard agree with the other shards after it has lost saved writes.
 */
public final class RebuildEvaluator {
  private final ShardState state;
  private final Evaluator evaluator;
  private final EntryWriter entry;
  private final PendingGraph graph;
  private final MirrorEvaluator mirrors;
  private final ChangeView change = new ChangeView();

  RebuildEvaluator(
      ShardState state,
      Evaluator evaluator,
      EntryWriter entry,
      PendingGraph graph,
      MirrorEvaluator mirrors) {
    this.state = state;
    this.evaluator = evaluator;
    this.entry = entry;
    this.graph = graph;
    this.mirrors = mirrors;
  }

  /**
   * Makes {@link Evaluator#precedesRebuild} of later leaders true for all present outcomes, and
   * through {@code retryTimeMs}.
   */
  public void markEarlierRequests(long retryTimeMs) {
    long outcomeTimeMs = state.getOutcomes().getLatestTimeMs();
    evaluator.setSystemValue(
        RebuildTimes.KEY, new RebuildTimes(Math.max(1, retryTimeMs), outcomeTimeMs).encode());
    evaluator.advanceOutcomeTime(
        Math.max(outcomeTimeMs, entry.loggedTimeMs()) + OutcomeTable.GROUP_INTERVAL_MS, 0);
  }

  /** Logs the existing {@code vertex} again, which gives it a new version. */
  public void renewVertex(Slice vertex) {
    evaluator.openEntry();
    PendingGraph.Element stored = requireNonNull(graph.findVertex(vertex));
    graph.appendVertexChange(vertex, stored, stored.properties, Cause.WRITE);
  }

  /** Like {@link #renewVertex}, for an out half and, if it is in this shard, its in half. */
  public void renewEdge(EdgeImage outHalf) {
    evaluator.openEntry();
    appendHalf(outHalf, findHalf(outHalf), evaluator.getNextVersion(), Cause.WRITE);
    if (state.getShardOf(outHalf.identity().target()) == state.getShard()) {
      graph.appendMirror(change);
    }
  }

  /**
   * Makes the stored half equal to {@code half}, including its version, and returns whether it
   * differed. Adds no mirror, provided that the versions of an out half are trimmed from its link.
   */
  public boolean restoreHalf(EdgeImage half) {
    PendingGraph.Element stored = findHalf(half);
    boolean hasEqualProperties =
        Objects.equals(half.properties(), stored == null ? null : stored.properties);
    if (hasEqualProperties
        && (stored == null
            || (stored.version == half.version() && stored.timestampMs == half.timestampMs()))) {
      return false;
    }
    evaluator.openEntry();
    if (stored != null && !hasEqualProperties) {
      // A lost write may have erased these values, so no before-image repeats them.
      appendHalf(
          new EdgeImage(half.direction(), half.identity(), 0, stored.timestampMs, null),
          stored,
          stored.version,
          Cause.ERASURE);
      stored = null;
    }
    if (half.properties() != null) {
      graph.ensureVertex(half.identity().getOwner(half.direction()));
      appendHalf(half, stored, half.version(), Cause.WRITE);
    }
    return true;
  }

  /** Returns the version of the last change, or the offset of the epoch. */
  public long getLastVersion() {
    return evaluator.getNextVersion() - 1;
  }

  /** Returns the version of the last mirror from {@code sourceShard}, after all pending entries. */
  public long getReceivedVersion(int sourceShard) {
    return mirrors.getReceivedVersion(sourceShard);
  }

  /**
   * Sets the positions of the link to {@code peerShard}. No later change of the entry may use what
   * it sets.
   *
   * @param sentVersion unless 0, empties the outbox and counts all versions through it as trimmed
   * @param receivedVersion the version through which mirrors are skipped. Those of an earlier epoch
   *     are refused
   */
  public void setLinkPositions(int peerShard, long sentVersion, long receivedVersion) {
    evaluator.openEntry();
    mirrors.setLinkPositions(peerShard, sentVersion, receivedVersion);
  }

  private PendingGraph.@Nullable Element findHalf(EdgeImage half) {
    EdgeImage.Identity edge = half.identity();
    return graph.findEdge(
        edge.getOwner(half.direction()),
        half.direction(),
        edge.label(),
        edge.getNeighbor(half.direction()),
        edge.key());
  }

  private void appendHalf(
      EdgeImage half, PendingGraph.@Nullable Element before, long version, Cause cause) {
    change.operation =
        half.properties() == null ? Operation.DELETE_OUT_EDGE : Operation.PUT_OUT_EDGE;
    if (half.direction() == EdgeDirection.IN) {
      change.convertToMirror();
    }
    change.source.wrap(half.identity().source());
    change.label.wrap(half.identity().label());
    change.target.wrap(half.identity().target());
    change.key.wrap(half.identity().key());
    change.timestampMs = half.timestampMs();
    change.edgeVersion = version;
    PendingGraph.setImages(change, before, half.properties(), cause);
    graph.appendEdgeChange(change);
  }
}
