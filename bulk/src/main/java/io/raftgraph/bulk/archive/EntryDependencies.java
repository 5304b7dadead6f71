package io.raftgraph.bulk.archive;

import io.raftgraph.engine.shard.BookmarkPositions;
import io.raftgraph.graph.log.ChangeView;
import io.raftgraph.graph.log.EntryDecoder;
import io.raftgraph.graph.log.HiddenRecord;
import io.raftgraph.graph.state.Versions;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.protocol.ShardRouting;
import io.raftgraph.protocol.v1.LogPoint;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.raft.HistoryEpochs;
import java.util.HashMap;
import java.util.Map;
import java.util.function.IntFunction;

/**
 * What the other shards must have committed before an entry: the out half of each of its in halves,
 * and the in half of each mirror that it trims from an outbox.
 */
final class EntryDependencies {
  /**
   * {@code version} is that of a change, and {@code position} is as in {@link BookmarkPositions}.
   */
  private record Requirement(long version, long position) {
    Requirement combineWith(Requirement other) {
      return new Requirement(Math.max(version, other.version), Math.max(position, other.position));
    }

    boolean isMetBy(LogPoint point) {
      int epoch = HistoryEpochs.getEpoch(point.getTerm());
      int requiredEpoch = BookmarkPositions.getEpoch(position);
      return version < Versions.getOffset(epoch) + point.getNextSequence()
          && (requiredEpoch < epoch
              || (requiredEpoch == epoch
                  && BookmarkPositions.getIndex(position) <= point.getIndex()));
    }
  }

  private final Map<Integer, Requirement> requirementsByShard = new HashMap<>();

  /** Reads the records of {@code entry}, which belongs to {@code shard}. */
  EntryDependencies(EntryDecoder entry, int shard, int shardCount) {
    ChangeView change = entry.change();
    while (entry.nextRecord()) {
      if (entry.isChange() && change.isInEdge()) {
        Slice source = entry.neighbor();
        long hash = ShardRouting.hashVertex(source.array(), source.offset(), source.length());
        addRequirement(ShardRouting.getShard(hash, shardCount), change.edgeVersion, 0);
      } else if (!entry.isChange() && entry.hiddenKind() == HiddenRecord.MIRROR_PROGRESS) {
        Slice body = entry.hiddenBody();
        WireReader input = new WireReader(body.array(), body.offset(), body.length());
        int peerShard = input.readVarint32();
        var _ = input.readVarint();
        addRequirement(peerShard, 0, input.readVarint());
      }
    }
    requirementsByShard.remove(shard);
  }

  private void addRequirement(int shard, long version, long position) {
    requirementsByShard.merge(shard, new Requirement(version, position), Requirement::combineWith);
  }

  /** {@code getCut} must not move back between calls. */
  boolean areMetBy(IntFunction<LogPoint> getCut) {
    requirementsByShard
        .entrySet()
        .removeIf(entry -> entry.getValue().isMetBy(getCut.apply(entry.getKey())));
    return requirementsByShard.isEmpty();
  }
}
