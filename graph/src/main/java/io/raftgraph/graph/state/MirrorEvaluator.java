package io.raftgraph.graph.state;

import io.raftgraph.graph.log.ChangeView;
import io.raftgraph.graph.log.EntryWriter;
import io.raftgraph.graph.log.HiddenRecord;
import io.raftgraph.graph.store.EdgeDirection;
import io.raftgraph.graph.store.GraphStore;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.protocol.RaftGraphException;
import io.raftgraph.protocol.v1.Change.Cause;
import io.raftgraph.protocol.v1.Change.Operation;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.wire.WireReader;
import java.util.Arrays;
import java.util.List;

/** Turns the mirrors that other shards send into changes of in halves, each once and in order. */
final class MirrorEvaluator {
  private final Evaluator evaluator;
  private final EntryWriter entry;
  private final GraphStore applied;
  private final PendingGraph graph;
  private final ReceivedMirrors[] receivedBySource;
  private final ChangeView mirror = new ChangeView();
  private final Slice encodedMirror = new Slice();

  MirrorEvaluator(ShardState state, Evaluator evaluator, EntryWriter entry, PendingGraph graph) {
    this.evaluator = evaluator;
    this.entry = entry;
    this.applied = state.getGraph();
    this.graph = graph;
    receivedBySource = new ReceivedMirrors[state.getShardCount()];
    Arrays.setAll(receivedBySource, shard -> new ReceivedMirrors(state, evaluator, shard));
  }

  long getReceivedVersion(int sourceShard) {
    return receivedBySource[sourceShard].getLastVersion();
  }

  List<Long> listConcurrentVersions(int sourceShard) {
    return receivedBySource[sourceShard].listConcurrentVersions();
  }

  long getSenderEpoch(int sourceShard) {
    return receivedBySource[sourceShard].peerEpoch;
  }

  void switchSender(MirrorBatchHeader header) {
    logDivergence(header, receivedBySource[header.sourceShard()]);
  }

  /** See {@link Evaluator#acceptMirrors}. */
  boolean acceptBatch(MirrorBatchHeader header, WireReader input) {
    ReceivedMirrors received = receivedBySource[header.sourceShard()];
    if (header.sourceEpoch() < received.peerEpoch) {
      throw new RaftGraphException(
          ErrorCode.FENCED, "the mirrors belong to a replaced history epoch");
    }
    long receivedVersion = received.findReceivedVersion(header);
    if (!header.isPreviousAcknowledged() && header.previousVersion() > receivedVersion) {
      return false;
    }
    if (header.sourceEpoch() > received.peerEpoch
        || (header.previousVersion() > received.getLastVersion() && !received.isDiverged)) {
      logDivergence(header, received);
    }
    boolean hasDelete = false;
    for (int prefetchedEnd = 0; input.hasRemaining(); ) {
      if (input.position() >= prefetchedEnd) {
        prefetchedEnd = LookupPrefetcher.prefetchMirrors(applied, input);
      }
      long version = input.readVarint();
      encodedMirror.readDelimited(input);
      if (version > receivedVersion) {
        received.addMirror(header, version);
        hasDelete |= !mirror.decode(encodedMirror).isPut();
        if (received.isDiverged) {
          readLocalBeforeImage();
        }
        graph.appendMirror(mirror);
      }
    }
    // The bookmark of a deletion in this shard must cover the out halves, also after a failover.
    if (hasDelete) {
      evaluator.recordMirrorProgress(header.sourceShard(), 0, header.sourceIndex());
    }
    return true;
  }

  /**
   * Continues after either shard lost saved writes. A deposed leader also lacks acknowledged
   * mirrors and gets here, but it cannot commit the entry.
   */
  private void logDivergence(MirrorBatchHeader header, ReceivedMirrors received) {
    received.peerEpoch = header.sourceEpoch();
    received.isDiverged = true;
    entry
        .beginRecord(HiddenRecord.MIRROR_RESET)
        .writeVarint(header.sourceShard())
        .writeVarint(header.sourceEpoch());
    entry.endRecord();
  }

  private void readLocalBeforeImage() {
    PendingGraph.Element inHalf =
        graph.findEdge(mirror.target, EdgeDirection.IN, mirror.label, mirror.source, mirror.key);
    if (inHalf == null || !mayBeErased(inHalf)) {
      PendingGraph.setImages(mirror, inHalf, mirror.isPut() ? mirror.after : null, mirror.cause);
    } else if (mirror.isPut()) {
      appendErasure(inHalf);
      PendingGraph.setImages(mirror, null, mirror.after, mirror.cause);
    } else {
      PendingGraph.setImages(mirror, null, null, Cause.ERASURE);
    }
  }

  /**
   * Returns whether the source may have erased the values of {@code inHalf} before {@link #mirror}.
   * If the source had the edge, only a shard that has lost mirrors can have missed an erasure.
   */
  private boolean mayBeErased(PendingGraph.Element inHalf) {
    return !inHalf.properties.isEmpty()
        && (!mirror.hasBefore
            || (evaluator.getOverrideState().getEpoch() > 0
                && !mirror.before.equals(inHalf.properties)));
  }

  /** Appends a delete of {@code inHalf} whose version is just below that of {@link #mirror}. */
  private void appendErasure(PendingGraph.Element inHalf) {
    ChangeView erasure = new ChangeView().decode(encodedMirror);
    erasure.operation = Operation.DELETE_IN_EDGE;
    erasure.timestampMs = inHalf.timestampMs;
    erasure.edgeVersion--;
    PendingGraph.setImages(erasure, null, null, Cause.ERASURE);
    graph.appendEdgeChange(erasure);
  }
}
