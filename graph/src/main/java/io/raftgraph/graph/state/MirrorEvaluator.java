package io.raftgraph.graph.state;

import io.raftgraph.graph.log.ChangeView;
import io.raftgraph.graph.log.EntryWriter;
import io.raftgraph.graph.log.HiddenRecord;
import io.raftgraph.graph.store.EdgeDirection;
import io.raftgraph.graph.store.GraphStore;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.protocol.RaftGraphException;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.wire.WireReader;
import java.util.BitSet;

/** Turns the mirrors that other shards send into changes of in halves, each once and in order. */
final class MirrorEvaluator {
  private final Evaluator evaluator;
  private final EntryWriter entry;
  private final GraphStore applied;
  private final PendingGraph graph;
  private final RunningDeletions deletions;

  /** By source shard: the version of the last mirror, including those of pending entries. */
  private final long[] receivedVersions;

  /** The source shards whose halves may disagree with those of this shard. */
  private final BitSet divergedSources = new BitSet();

  private final Slice encodedMirror = new Slice();
  private ChangeView mirror = new ChangeView();

  MirrorEvaluator(
      ShardState state,
      Evaluator evaluator,
      EntryWriter entry,
      PendingGraph graph,
      RunningDeletions deletions) {
    this.deletions = deletions;
    this.evaluator = evaluator;
    this.entry = entry;
    this.applied = state.getGraph();
    this.graph = graph;
    receivedVersions = new long[state.getShardCount()];
    for (int shard = 0; shard < receivedVersions.length; shard++) {
      MirrorLink link = state.findLink(shard);
      if (link != null) {
        receivedVersions[shard] = link.getReceivedVersion();
        divergedSources.set(shard, link.isDiverged());
      }
    }
  }

  /** Drops all references to earlier batches. */
  void releaseBuffers() {
    encodedMirror.release();
    mirror = new ChangeView();
  }

  long getReceivedVersion(int sourceShard) {
    return receivedVersions[sourceShard];
  }

  /** See {@link RebuildEvaluator#setLinkPositions}. */
  void setLinkPositions(int peerShard, long sentVersion, long receivedVersion) {
    receivedVersions[peerShard] = receivedVersion;
    entry
        .beginRecord(HiddenRecord.LINK_POSITIONS)
        .writeVarint(peerShard)
        .writeVarint(sentVersion)
        .writeVarint(receivedVersion);
    entry.endRecord();
  }

  /** See {@link Evaluator#acceptMirrors}. */
  boolean acceptBatch(MirrorBatchHeader header, WireReader input) {
    int source = header.sourceShard();
    if (header.foreignVersion() != 0 && header.foreignVersion() == receivedVersions[source]) {
      receivedVersions[source] = header.previousVersion();
      logDivergence(source);
    }
    if (header.sourceEpoch() < Versions.getEpoch(receivedVersions[source])) {
      throw new RaftGraphException(
          ErrorCode.FENCED, "the mirrors are from before the rebuild of shard " + source);
    }
    if (header.previousVersion() > receivedVersions[source]) {
      if (!header.isPreviousAcknowledged()) {
        return false;
      }
      logDivergence(source);
    }
    boolean isDiverged = divergedSources.get(source);
    boolean hasDelete = false;
    for (int prefetchedEnd = 0; input.hasRemaining(); ) {
      if (input.position() >= prefetchedEnd) {
        prefetchedEnd = LookupPrefetcher.prefetchMirrors(applied, input);
      }
      long version = input.readVarint();
      encodedMirror.readDelimited(input);
      if (version > receivedVersions[source]) {
        receivedVersions[source] = version;
        hasDelete |= !mirror.decode(encodedMirror).isPut();
        if (isDiverged) {
          readLocalBeforeImage();
        }
        deletions.onMirrorReceived(mirror);
        graph.origin.wrap(mirror.origin);
        graph.appendMirror(mirror);
      }
    }
    // The bookmark of a deletion in this shard must cover the out halves, also after a failover.
    if (hasDelete) {
      evaluator.recordMirrorProgress(source, 0, header.sourceIndex());
    }
    return true;
  }

  /**
   * Continues after either shard has lost acknowledged mirrors, as a lone replica on a restored
   * disk does. A deposed leader also lacks them and gets here, but it cannot commit the entry.
   */
  private void logDivergence(int source) {
    if (!divergedSources.get(source)) {
      divergedSources.set(source);
      entry.beginRecord(HiddenRecord.MIRROR_RESET).writeVarint(source);
      entry.endRecord();
    }
  }

  private void readLocalBeforeImage() {
    PendingGraph.Element inHalf =
        graph.findEdge(mirror.target, EdgeDirection.IN, mirror.label, mirror.source, mirror.key);
    PendingGraph.setImages(mirror, inHalf, mirror.isPut() ? mirror.after : null, mirror.cause);
  }
}
