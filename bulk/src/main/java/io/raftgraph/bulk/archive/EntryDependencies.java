package io.raftgraph.bulk.archive;

import io.raftgraph.engine.archive.LogPoints;
import io.raftgraph.engine.shard.BookmarkPositions;
import io.raftgraph.graph.log.ChangeView;
import io.raftgraph.graph.log.EntryDecoder;
import io.raftgraph.graph.log.HiddenRecord;
import io.raftgraph.graph.schema.SchemaState;
import io.raftgraph.graph.state.SystemValueUpdate;
import io.raftgraph.graph.state.Versions;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.protocol.ShardRouting;
import io.raftgraph.protocol.v1.LogPoint;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.raft.HistoryEpochs;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * What the other groups must have committed before an entry: the out half of each of its in halves,
 * the in half of each mirror that it trims from an outbox, the decision of a schema revision that
 * it copies, and each shard's preparation of a schema that it accepts.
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
  private final List<Predicate<IntFunction<LogPoint>>> schemaRequirements = new ArrayList<>();

  /**
   * Reads the records of {@code entry}, which belongs to {@code shard}, and sets the schema fields
   * of its {@code end}.
   */
  EntryDependencies(EntryDecoder entry, int shard, int shardCount, LogPoint.Builder end) {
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
      } else if (!entry.isChange() && entry.hiddenKind() == HiddenRecord.SYSTEM_VALUE) {
        SystemValueUpdate update =
            SystemValueUpdate.decode(new WireReader(entry.hiddenBody().toByteArray()));
        LogPoints.applySystemValue(end, update.key(), update.value())
            .ifPresent(schema -> addSchemaRequirement(schema, shard, shardCount));
      }
    }
    requirementsByShard.remove(shard);
  }

  private void addRequirement(int shard, long version, long position) {
    requirementsByShard.merge(shard, new Requirement(version, position), Requirement::combineWith);
  }

  /** A group of a later epoch may have lost the required entry, so the cut does not wait for it. */
  private void addSchemaRequirement(SchemaState schema, int shard, int shardCount) {
    if (shard != shardCount) {
      schemaRequirements.add(getCut -> hasDecided(getCut.apply(shardCount), schema));
    } else if (schema.validationEpoch() != SchemaState.NOT_VALIDATED) {
      schemaRequirements.add(
          getCut ->
              IntStream.range(0, shardCount)
                  .mapToObj(getCut)
                  .allMatch(cut -> hasPrepared(cut, schema)));
    }
  }

  private static boolean hasDecided(LogPoint metadata, SchemaState schema) {
    return metadata.getSchemaRevision() >= schema.revision()
        || HistoryEpochs.getEpoch(metadata.getTerm()) > schema.getEpoch();
  }

  private static boolean hasPrepared(LogPoint shard, SchemaState accepted) {
    return shard.getSchemaRevision() + (shard.getIsSchemaPrepared() ? 1 : 0) >= accepted.revision()
        || HistoryEpochs.getEpoch(shard.getTerm()) > accepted.validationEpoch();
  }

  /** {@code getCut} must not move back between calls. */
  boolean areMetBy(IntFunction<LogPoint> getCut) {
    requirementsByShard
        .entrySet()
        .removeIf(entry -> entry.getValue().isMetBy(getCut.apply(entry.getKey())));
    schemaRequirements.removeIf(requirement -> requirement.test(getCut));
    return requirementsByShard.isEmpty() && schemaRequirements.isEmpty();
  }
}
