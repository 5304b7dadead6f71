package io.raftgraph.graph.state;

import io.raftgraph.graph.log.ChangeView;
import io.raftgraph.graph.log.EntryCompression;
import io.raftgraph.graph.log.EntryDecoder;
import io.raftgraph.graph.memory.BlockPool;
import io.raftgraph.graph.store.MutationBatch;
import io.raftgraph.protocol.wire.WireWriter;

/**
 * Does the part of applying a run of entries that depends on no earlier entry. The owner of the
 * state creates it, and any one thread may then use it.
 */
public final class EntryPreparer {
  /** Followed by the peer shard and the edge's version. */
  static final int IN_HALF = 0;

  /** Followed by the same. Other tags are hidden records, with their body. */
  static final int OUT_HALF = 1;

  private final int shardCount;
  private final int shard;
  private final MutationBatch mutations;
  private final WireWriter effects = new WireWriter(0);
  private final EntryDecoder entry = new EntryDecoder();

  public EntryPreparer(ShardState state) {
    this.shardCount = state.getShardCount();
    this.shard = state.getShard();
    this.mutations = new MutationBatch(state.getGraph());
  }

  /**
   * Allocates memory for entries of {@code payloadBytes} in total, before the first is prepared.
   */
  public void reserveCapacity(int payloadBytes) {
    mutations.reserveCapacity(payloadBytes - payloadBytes / 8);
    effects.reserve(payloadBytes / 6);
    effects.clear();
    // Takes the backlog's page faults off the thread that owns the state.
    BlockPool.SHARED.extendReserve();
  }

  public PreparedEntry prepareEntry(byte[] payload) {
    int mutationsOffset = mutations.getSizeBytes();
    int effectsOffset = effects.size();
    entry.wrap(payload);
    while (entry.nextRecord()) {
      if (entry.isChange()) {
        prepareChange(entry.change());
      } else {
        entry.hiddenBody().writeDelimited(effects.writeByte(entry.hiddenKind().code));
      }
    }
    return new PreparedEntry(
        EntryCompression.getExpandedLength(payload),
        mutations,
        mutationsOffset,
        mutations.getSizeBytes(),
        effects,
        effectsOffset,
        effects.size());
  }

  private void prepareChange(ChangeView change) {
    entry.applyTo(mutations);
    int peerShard = MirrorLinks.getPeerShard(entry, shard, shardCount);
    if (peerShard != shard) {
      effects
          .writeByte(change.isInEdge() ? IN_HALF : OUT_HALF)
          .writeVarint(peerShard)
          .writeLong(change.edgeVersion);
    }
  }
}
