package io.raftgraph.server.cypher.store;

import com.google.protobuf.MessageLite;
import io.raftgraph.cypher.value.EdgeId;
import io.raftgraph.cypher.value.VertexId;
import io.raftgraph.engine.wire.proto.AwaitMirrorsRequest;
import io.raftgraph.engine.wire.proto.MirrorSelection;
import io.raftgraph.protocol.ShardRouting;
import io.raftgraph.protocol.v1.DeleteEdges;
import io.raftgraph.protocol.v1.Direction;
import io.raftgraph.protocol.v1.GetRequest;
import io.raftgraph.protocol.v1.ScanVerticesRequest;
import io.raftgraph.protocol.v1.TraverseRequest;
import java.util.BitSet;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Collects the in halves that one statement must wait for. A native write waits for them at its
 * shard's leader, even if it changes nothing. A statement decides by its reads, and then may send
 * no mutation for an edge.
 */
final class InHalfWaits {
  /** Bounds the size of a request, and the memory of {@link #deletingVertices}. */
  private static final int MAX_VERTEX_COUNT = 256;

  private final int shardCount;
  private final BitSet flushedShards = new BitSet();
  private final BitSet matchedVertexShards = new BitSet();

  /** The target shards of the edges that {@code MERGE} has found, by source shard. */
  private final Map<Integer, BitSet> matchedTargets = new TreeMap<>();

  /** The vertices at which a deleting statement may have missed edges that were just deleted. */
  private final Set<io.raftgraph.protocol.v1.VertexId> deletingVertices = new LinkedHashSet<>();

  private boolean isDeleting;

  InHalfWaits(int shardCount) {
    this.shardCount = shardCount;
  }

  void beginStatement(boolean isDeletingStatement) {
    isDeleting = isDeletingStatement && shardCount > 1;
    flushedShards.clear();
  }

  void recordMatch(VertexId id) {
    matchedVertexShards.set(getShard(Messages.toMessage(id)));
  }

  void recordMatch(EdgeId id) {
    matchedTargets
        .computeIfAbsent(getShard(Messages.toMessage(id.source())), _ -> new BitSet())
        .set(getShard(Messages.toMessage(id.target())));
  }

  /** Returns the wait for all in halves between the shards of {@code pairs}, if any differ. */
  @Nullable AwaitMirrorsRequest selectPairs(Collection<EdgeId> pairs) {
    Map<Integer, BitSet> targetsBySource = new TreeMap<>();
    for (EdgeId pair : pairs) {
      int source = getShard(Messages.toMessage(pair.source()));
      int target = getShard(Messages.toMessage(pair.target()));
      if (source != target) {
        targetsBySource.computeIfAbsent(source, _ -> new BitSet()).set(target);
      }
    }
    AwaitMirrorsRequest.Builder wait = AwaitMirrorsRequest.newBuilder();
    targetsBySource.forEach(
        (source, targets) ->
            wait.addSelections(
                createSelection(source).addAllTargetShards(targets.stream().boxed().toList())));
    return buildUnlessEmpty(wait);
  }

  /** Returns the wait that must precede {@code reads}, if any. */
  @Nullable AwaitMirrorsRequest prepareReads(List<? extends MessageLite> reads) {
    if (!isDeleting) {
      return null;
    }
    AwaitMirrorsRequest.Builder wait =
        deletingVertices.size() >= MAX_VERTEX_COUNT
            ? takeSelections()
            : AwaitMirrorsRequest.newBuilder();
    BitSet shards = new BitSet();
    for (MessageLite read : reads) {
      switch (read) {
        case GetRequest get when get.hasEdge() -> deletingVertices.add(get.getEdge().getSource());
        case GetRequest get -> {
          shards.set(getShard(get.getVertex()));
          deletingVertices.add(get.getVertex());
        }
        case TraverseRequest traversal -> {
          Direction direction = traversal.getSteps(0).getDirection();
          if (direction != Direction.OUT) {
            traversal.getStartList().forEach(vertex -> shards.set(getShard(vertex)));
          }
          if (direction != Direction.IN) {
            deletingVertices.addAll(traversal.getStartList());
          }
        }
        case ScanVerticesRequest _ -> shards.set(0, shardCount);
        default -> {}
      }
    }
    shards.andNot(flushedShards);
    flushedShards.or(shards);
    shards.stream().forEach(wait::addInboundShards);
    return buildUnlessEmpty(wait);
  }

  /** Returns the wait that must precede the statement's success, if any. */
  @Nullable AwaitMirrorsRequest finishStatement(boolean hasWrites) {
    isDeleting = false;
    if (!hasWrites) {
      // Only for the bookmark.
      matchedVertexShards.stream()
          .forEach(shard -> matchedTargets.putIfAbsent(shard, new BitSet()));
    }
    matchedVertexShards.clear();
    return matchedTargets.isEmpty() && deletingVertices.isEmpty() ? null : takeSelections().build();
  }

  private AwaitMirrorsRequest.Builder takeSelections() {
    Map<Integer, MirrorSelection.Builder> selections = new TreeMap<>();
    matchedTargets.forEach(
        (source, targets) -> {
          MirrorSelection.Builder selection = createSelection(source);
          targets.stream().filter(target -> target != source).forEach(selection::addTargetShards);
          selections.put(source, selection);
        });
    for (var vertex : deletingVertices) {
      selections
          .computeIfAbsent(getShard(vertex), InHalfWaits::createSelection)
          .addDeletes(DeleteEdges.newBuilder().setVertex(vertex));
    }
    matchedTargets.clear();
    deletingVertices.clear();
    AwaitMirrorsRequest.Builder request = AwaitMirrorsRequest.newBuilder();
    selections.values().forEach(request::addSelections);
    return request;
  }

  private static MirrorSelection.Builder createSelection(int sourceShard) {
    return MirrorSelection.newBuilder().setSourceShard(sourceShard);
  }

  private static @Nullable AwaitMirrorsRequest buildUnlessEmpty(AwaitMirrorsRequest.Builder wait) {
    return wait.getSelectionsCount() + wait.getInboundShardsCount() == 0 ? null : wait.build();
  }

  private int getShard(io.raftgraph.protocol.v1.VertexId vertex) {
    return ShardRouting.getShard(vertex, shardCount);
  }
}
