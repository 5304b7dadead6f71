package io.raftgraph.engine.rebuild;

import io.raftgraph.engine.wire.SystemKeys;
import io.raftgraph.graph.state.Evaluator;
import io.raftgraph.graph.state.ShardState;
import io.raftgraph.graph.state.SystemValue;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The system value of a shard's last rebuild. It stays afterwards, for the lost shards that finish
 * later.
 *
 * @param firstUnconfirmedVersion the versions from this one on may also name lost writes
 * @param links by peer shard: the positions before the rebuild changed them
 */
record RebuildRecord(
    int epoch, Stage stage, long firstUnconfirmedVersion, List<LinkVersions> links) {
  /** The ordinal is stored. */
  enum Stage {
    /** The unconfirmed changes are getting new versions. */
    RENEWING,
    /** The outboxes are empty, and the halves that other lost shards copy no longer change. */
    COPYING,
    FINISHED
  }

  /** The versions of the last mirror for a peer shard, and of the last one from it. */
  record LinkVersions(long sent, long received) {
    static LinkVersions decode(WireReader input) {
      return new LinkVersions(input.readVarint(), input.readVarint());
    }

    void encode(WireWriter output) {
      output.writeVarint(sent).writeVarint(received);
    }
  }

  /** Returns the first record of {@code epoch}. It keeps what an abandoned rebuild has recorded. */
  static RebuildRecord create(ShardState state, int epoch, long firstUnconfirmedVersion) {
    RebuildRecord last = read(state);
    if (last != null && last.stage != Stage.FINISHED) {
      return new RebuildRecord(
          epoch,
          Stage.RENEWING,
          Math.min(firstUnconfirmedVersion, last.firstUnconfirmedVersion),
          last.links);
    }
    return new RebuildRecord(
        epoch,
        Stage.RENEWING,
        firstUnconfirmedVersion,
        IntStream.range(0, state.getShardCount())
            .mapToObj(state::getLink)
            .map(link -> new LinkVersions(link.getTailVersion(), link.getReceivedVersion()))
            .toList());
  }

  static @Nullable RebuildRecord read(ShardState state) {
    SystemValue value = state.getSystemValue(SystemKeys.REBUILD_RECORD);
    if (value == null) {
      return null;
    }
    WireReader input = new WireReader(value.bytes());
    RebuildRecord record =
        new RebuildRecord(
            input.readVarint32(),
            Stage.values()[input.readByte()],
            input.readVarint(),
            new ArrayList<>());
    while (input.hasRemaining()) {
      record.links.add(LinkVersions.decode(input));
    }
    return record;
  }

  /** Logs this record with {@code newStage}. */
  void logStage(Evaluator evaluator, Stage newStage) {
    evaluator.setSystemValue(SystemKeys.REBUILD_RECORD, encode(newStage));
  }

  byte[] encode(Stage newStage) {
    WireWriter output =
        new WireWriter()
            .writeVarint(epoch)
            .writeByte(newStage.ordinal())
            .writeVarint(firstUnconfirmedVersion);
    links.forEach(link -> link.encode(output));
    return output.toByteArray();
  }
}
