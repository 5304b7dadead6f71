package io.raftgraph.graph.state;

import io.raftgraph.graph.log.ChangeView;
import io.raftgraph.graph.log.EntryCompression;
import io.raftgraph.graph.log.EntryDecoder;
import io.raftgraph.graph.log.EntryReader;
import io.raftgraph.graph.log.HiddenRecord;
import io.raftgraph.graph.memory.BlockPool;
import io.raftgraph.graph.outcome.OutcomeTable;
import io.raftgraph.graph.store.MutationBatch;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Does the part of applying entries that depends on no earlier entry. The owner of the state
 * creates it, and any one thread may then use it.
 */
public final class EntryPreparer {
  /** The memory of one preparer's results. It may be reused once they are applied. */
  public static final class Output {
    private final WireWriter mutations = new WireWriter();
    private final WireWriter outcomes = new WireWriter();
  }

  private final int shard;
  private final WireWriter outcomes;
  private final MutationBatch mutations;
  private final EntryDecoder entry = new EntryDecoder();
  private final EntryReader header = new EntryReader();
  private final WireReader body = new WireReader();
  private final @Nullable LinkSummary[] linksByShard;

  // The entries that were added since the last takeEntries.
  private List<Slice> payloads = new ArrayList<>();
  private List<LinkSummary> links = new ArrayList<>();
  private List<PreparedEntries.Effect> effects = new ArrayList<>();
  private long savingBytes;
  private long bulkBytes;

  /** The start of the latest outcomes, which are of one group and become one effect. */
  private int outcomesOffset;

  private long lastOutcomeTimeMs;

  public EntryPreparer(ShardState state, Output output) {
    shard = state.getShard();
    linksByShard = new LinkSummary[state.getShardCount()];
    mutations = new MutationBatch(state.getGraph(), output.mutations);
    outcomes = output.outcomes.clear();
  }

  /**
   * Adds the next entry. Returns false if it changes a system value or sets link positions, so that
   * {@link #takeEntries} must follow.
   */
  public boolean addEntry(Slice payload) {
    long expectedSequence = header.nextSequence();
    header.wrap(payload.array(), payload.offset(), payload.length());
    if (!payloads.isEmpty()) {
      ShardState.checkSequence(shard, header, expectedSequence);
    }
    payloads.add(payload);
    savingBytes += EntryCompression.getExpandedLength(payload) - payload.length();
    bulkBytes += EntryCompression.getBulkLength(payload);
    if (OutcomeTable.getGroupNumber(header.loggedTimeMs())
        != OutcomeTable.getGroupNumber(lastOutcomeTimeMs)) {
      flushOutcomes();
    }
    entry.wrap(payload.array(), payload.offset(), payload.length());
    boolean endsRun = false;
    while (entry.nextRecord()) {
      if (entry.isChange()) {
        addChange(entry.change());
      } else {
        HiddenRecord kind = entry.hiddenKind();
        endsRun |= kind == HiddenRecord.SYSTEM_VALUE || kind == HiddenRecord.LINK_POSITIONS;
        addHiddenRecord(kind, entry.hiddenBody());
      }
    }
    return !endsRun;
  }

  /** Returns the entries that were added since the last call, of which there is at least one. */
  public PreparedEntries takeEntries() {
    flushOutcomes();
    PreparedEntries entries =
        new PreparedEntries(
            payloads, savingBytes, bulkBytes, mutations.takeMutations(), links, effects);
    payloads = new ArrayList<>();
    links = new ArrayList<>();
    effects = new ArrayList<>();
    Arrays.fill(linksByShard, null);
    savingBytes = 0;
    bulkBytes = 0;
    // Takes the delta's page faults off the thread that owns the state.
    BlockPool.SHARED.extendReserve();
    return entries;
  }

  private void addChange(ChangeView change) {
    entry.applyTo(mutations);
    int peerShard = MirrorLinks.getPeerShard(entry, shard, linksByShard.length);
    if (peerShard != shard) {
      getLink(peerShard).addHalf(change.isInEdge(), change.edgeVersion);
    }
  }

  private void addHiddenRecord(HiddenRecord kind, Slice encoded) {
    switch (kind) {
      case OUTCOME -> {
        encoded.writeTo(outcomes.writeInt(encoded.length()));
        lastOutcomeTimeMs = header.loggedTimeMs();
      }
      case MIRROR_PROGRESS -> {
        body.wrap(encoded.array(), encoded.offset(), encoded.length());
        getLink(body.readVarint32()).addProgress(body.readVarint(), body.readVarint());
      }
      default -> {
        flushOutcomes();
        effects.add(
            new PreparedEntries.Effect(
                kind, Slice.of(encoded.toByteArray()), header.loggedTimeMs()));
      }
    }
  }

  private void flushOutcomes() {
    if (outcomes.size() > outcomesOffset) {
      Slice group =
          new Slice().wrap(outcomes.array(), outcomesOffset, outcomes.size() - outcomesOffset);
      effects.add(new PreparedEntries.Effect(HiddenRecord.OUTCOME, group, lastOutcomeTimeMs));
      outcomesOffset = outcomes.size();
    }
  }

  private LinkSummary getLink(int peerShard) {
    LinkSummary link = linksByShard[peerShard];
    if (link == null) {
      link = new LinkSummary(peerShard);
      linksByShard[peerShard] = link;
      links.add(link);
    }
    return link;
  }
}
