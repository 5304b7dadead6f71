package io.raftgraph.engine.shard;

import io.raftgraph.graph.state.SystemValue;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;
import io.raftgraph.raft.HistoryEpochs;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The system value that the first leader after an override of the metadata group stores, together
 * with its corrections of the other values.
 *
 * @param mergedRank identifies the newest values of earlier histories that this one includes
 * @param lastInheritedVersion the highest version of a value at the time of the override
 * @param mergedVersions the later versions that were copied from an earlier history
 */
public record OverrideRecord(
    int epoch, long mergedRank, long lastInheritedVersion, Set<Long> mergedVersions) {
  public static final String KEY = "override";

  /** Returns whether {@code replica} has yet to apply the corrections after an override. */
  static boolean isPending(Replica replica) {
    return replica.isMetadataGroup()
        && decode(replica.getState().getSystemValue(KEY)).epoch
            != HistoryEpochs.getEpoch(replica.getTerm());
  }

  public static OverrideRecord decode(@Nullable SystemValue value) {
    if (value == null) {
      return new OverrideRecord(0, 0, 0, Set.of());
    }
    WireReader input = new WireReader(value.bytes());
    OverrideRecord record =
        new OverrideRecord(
            input.readVarint32(), input.readLong(), input.readVarint(), new TreeSet<>());
    while (input.hasRemaining()) {
      record.mergedVersions.add(input.readVarint());
    }
    return record;
  }

  public byte[] encode() {
    WireWriter output =
        new WireWriter().writeVarint(epoch).writeLong(mergedRank).writeVarint(lastInheritedVersion);
    mergedVersions.forEach(output::writeVarint);
    return output.toByteArray();
  }

  /** Returns whether the value with {@code version} comes from before the override. */
  public boolean isInherited(long version) {
    return version <= lastInheritedVersion || mergedVersions.contains(version);
  }
}
