package io.raftgraph.graph.state;

import io.raftgraph.graph.log.ChangeView;
import io.raftgraph.graph.log.EntryDecoder;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.protocol.wire.WireWriter;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The {@link MirrorLink}s of one replica.
 *
 * <p>Only a leader and a checkpoint read outboxes, and nearly every mirror is trimmed within a
 * second. So a follower defers copying its mirrors: it retains their entries, and drops those once
 * they are trimmed.
 */
final class MirrorLinks {
  /** Beyond this, as when a target shard is unavailable, the oldest entries are copied. */
  static final int MAX_DEFERRED_BYTES = 2 << 20;

  /** Bounds the number of deferred entries, and so the time that {@link #fillOutboxes} takes. */
  private static final int ENTRY_OVERHEAD_BYTES = 256;

  /** A restart or a repair retains whole ranges of the log. */
  private static final int MAX_DEFERRED_RANGE_BYTES = 8 << 20;

  /** The first mirror of an outbox. */
  record OutboxHead(int peerShard, long version, long sequence) {}

  private record DeferredEntry(List<Slice> payloads, long lastVersion, int sizeBytes) {}

  private final int shard;
  private final @Nullable MirrorLink[] links;
  private final ArrayDeque<DeferredEntry> deferredEntries = new ArrayDeque<>();
  private long deferredBytes;
  private long outboxBytes;

  /** The version of the last deferred mirror of the entry that is being applied, or 0. */
  private long lastDeferredVersion;

  private boolean hasEntryTrimmed;

  MirrorLinks(int shard, int shardCount) {
    this.shard = shard;
    this.links = new MirrorLink[shardCount];
  }

  /**
   * Returns the shard that holds the other half of the current change; {@code shard} for a vertex.
   */
  static int getPeerShard(EntryDecoder entry, int shard, int shardCount) {
    return entry.change().isVertex() ? shard : ShardState.getShardOf(entry.neighbor(), shardCount);
  }

  @Nullable MirrorLink findLink(int peerShard) {
    return links[peerShard];
  }

  MirrorLink getLink(int peerShard) {
    MirrorLink link = links[peerShard];
    if (link == null) {
      link = new MirrorLink(byteCount -> outboxBytes += byteCount);
      links[peerShard] = link;
    }
    return link;
  }

  @SuppressWarnings("ReferenceEquality")
  boolean retainsArray(byte[] array) {
    for (DeferredEntry entry : deferredEntries) {
      if (entry.payloads.getFirst().array() == array) {
        return true;
      }
    }
    return false;
  }

  long getOutboxBytes() {
    return outboxBytes;
  }

  long getDeferredBytes() {
    return deferredBytes;
  }

  /** Notes a mirror of the entry that is being applied. {@link #finishEntry} must follow. */
  void deferMirror(int peerShard, long version) {
    MirrorLink link = getLink(peerShard);
    if (link.needsMirror(version)) {
      link.advanceTail(version);
      lastDeferredVersion = Math.max(lastDeferredVersion, version);
    }
  }

  void recordProgress(int peerShard, long savedVersion, long peerIndex) {
    getLink(peerShard).recordProgress(savedVersion, peerIndex);
    hasEntryTrimmed |= savedVersion > 0;
  }

  /** Ends the application of {@code payload}, which must not change afterwards. */
  void finishEntry(byte[] payload) {
    if (lastDeferredVersion > 0) {
      retainPayloads(List.of(Slice.of(payload)));
    }
    limitDeferredBytes(MAX_DEFERRED_BYTES);
  }

  /** Like {@link #finishEntry}, for entries that were applied together. */
  void finishEntries(List<Slice> payloads) {
    if (lastDeferredVersion > 0) {
      retainPayloads(payloads);
    }
    limitDeferredBytes(MAX_DEFERRED_RANGE_BYTES);
  }

  @SuppressWarnings("ReferenceEquality") // An array that several entries share counts once.
  private void retainPayloads(List<Slice> payloads) {
    byte[] array = payloads.getFirst().array();
    DeferredEntry previous = payloads.getFirst().offset() == 0 ? null : deferredEntries.peekLast();
    boolean isShared = previous != null && previous.payloads.getFirst().array() == array;
    int sizeBytes = (isShared ? 0 : array.length) + ENTRY_OVERHEAD_BYTES;
    deferredEntries.add(new DeferredEntry(payloads, lastDeferredVersion, sizeBytes));
    deferredBytes += sizeBytes;
    lastDeferredVersion = 0;
  }

  private void limitDeferredBytes(int maxBytes) {
    if (hasEntryTrimmed && deferredBytes > 0) {
      discardTrimmedEntries();
    }
    hasEntryTrimmed = false;
    if (deferredBytes > maxBytes) {
      copyMirrors(maxBytes);
    }
  }

  /** Makes each outbox hold all its untrimmed mirrors. */
  void fillOutboxes() {
    copyMirrors(0);
  }

  List<OutboxHead> listOutboxHeads() {
    fillOutboxes();
    List<OutboxHead> heads = new ArrayList<>();
    for (int peerShard = 0; peerShard < links.length; peerShard++) {
      MirrorLink link = links[peerShard];
      ChangeView mirror = link == null ? null : link.decodeFirstMirror();
      if (mirror != null) {
        heads.add(new OutboxHead(peerShard, mirror.edgeVersion, mirror.sequence));
      }
    }
    return heads;
  }

  void encode(WireWriter output) {
    fillOutboxes();
    for (int peerShard = 0; peerShard < links.length; peerShard++) {
      MirrorLink link = links[peerShard];
      // A leader's look-ups create unused links, which must not change the snapshot.
      if (link != null && link.getTailVersion() + link.getReceivedVersion() > 0) {
        link.encode(output.writeVarint(peerShard));
      }
    }
  }

  /** Returns a lower bound of the versions of all untrimmed mirrors. */
  long getFirstUntrimmedBound() {
    long firstVersion = Long.MAX_VALUE;
    for (MirrorLink link : links) {
      if (link != null) {
        firstVersion = Math.min(firstVersion, link.getFirstUntrimmedBound());
      }
    }
    return firstVersion;
  }

  private void discardTrimmedEntries() {
    long firstVersion = getFirstUntrimmedBound();
    while (!deferredEntries.isEmpty() && deferredEntries.element().lastVersion < firstVersion) {
      removeOldestEntry();
    }
  }

  private void copyMirrors(long maxRemainingBytes) {
    EntryDecoder entry = new EntryDecoder();
    while (deferredBytes > maxRemainingBytes) {
      for (Slice payload : removeOldestEntry()) {
        copyEntryMirrors(entry.wrap(payload.array(), payload.offset(), payload.length()));
      }
    }
  }

  private void copyEntryMirrors(EntryDecoder entry) {
    ChangeView change = entry.change();
    while (entry.nextRecord()) {
      int peerShard =
          entry.isChange() && !change.isInEdge() ? getPeerShard(entry, shard, links.length) : shard;
      if (peerShard != shard && getLink(peerShard).needsMirror(change.edgeVersion)) {
        getLink(peerShard).append(change.edgeVersion, entry.encodeChange());
      }
    }
  }

  private List<Slice> removeOldestEntry() {
    DeferredEntry oldest = deferredEntries.remove();
    deferredBytes -= oldest.sizeBytes;
    return oldest.payloads;
  }
}
