package io.raftgraph.graph.state;

import io.raftgraph.graph.log.ChangeView;
import io.raftgraph.graph.log.EntryWriter;
import io.raftgraph.graph.log.HiddenRecord;
import io.raftgraph.graph.state.MirrorLink.Position;
import io.raftgraph.graph.store.EdgeDirection;
import io.raftgraph.graph.store.GraphStore;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.protocol.wire.WireReader;

/** Turns the mirrors that other shards send into changes of in halves, each once and in order. */
final class MirrorEvaluator {
  private final Evaluator evaluator;
  private final EntryWriter entry;
  private final GraphStore applied;
  private final PendingGraph graph;
  private final Position[] positions;
  private final ChangeView mirror = new ChangeView();
  private final Slice encodedMirror = new Slice();

  MirrorEvaluator(ShardState state, Evaluator evaluator, EntryWriter entry, PendingGraph graph) {
    this.evaluator = evaluator;
    this.entry = entry;
    this.applied = state.getGraph();
    this.graph = graph;
    positions = new Position[state.getShardCount()];
    for (int shard = 0; shard < positions.length; shard++) {
      MirrorLink link = state.findLink(shard);
      positions[shard] = link == null ? new Position() : link.copyPosition();
    }
  }

  long getReceivedVersion(int sourceShard) {
    return positions[sourceShard].receivedVersion;
  }

  /** See {@link Evaluator#acceptMirrors}. */
  boolean acceptBatch(MirrorBatchHeader header, WireReader input) {
    Position position = positions[header.sourceShard()];
    if (header.sourceEpoch() < position.peerEpoch) {
      return false;
    }
    if (header.sourceEpoch() > position.peerEpoch
        || header.previousVersion() > position.receivedVersion) {
      if (!header.isPreviousAcknowledged()) {
        // The received version of an older epoch must not be reported as an acknowledgement.
        return header.sourceEpoch() == position.peerEpoch;
      }
      resetPosition(header, position);
    }
    boolean hasDelete = false;
    for (int prefetchedEnd = 0; input.hasRemaining(); ) {
      if (input.position() >= prefetchedEnd) {
        prefetchedEnd = LookupPrefetcher.prefetchMirrors(applied, input);
      }
      long version = input.readVarint();
      encodedMirror.readDelimited(input);
      if (version > position.receivedVersion) {
        position.receivedVersion = version;
        hasDelete |= !mirror.decode(encodedMirror).isPut();
        if (position.isDiverged) {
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
  private void resetPosition(MirrorBatchHeader header, Position position) {
    position.receivedVersion = header.previousVersion();
    position.peerEpoch = header.sourceEpoch();
    position.isDiverged = true;
    entry
        .beginRecord(HiddenRecord.MIRROR_RESET)
        .writeVarint(header.sourceShard())
        .writeVarint(header.sourceEpoch());
    entry.endRecord();
  }

  private void readLocalBeforeImage() {
    PendingGraph.setImages(
        mirror,
        graph.findEdge(mirror.target, EdgeDirection.IN, mirror.label, mirror.source, mirror.key),
        mirror.isPut() ? mirror.after : null,
        mirror.cause);
  }
}
