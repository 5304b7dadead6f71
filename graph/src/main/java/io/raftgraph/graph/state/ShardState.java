package io.raftgraph.graph.state;

import io.raftgraph.graph.log.ChangeView;
import io.raftgraph.graph.log.EntryCompression;
import io.raftgraph.graph.log.EntryDecoder;
import io.raftgraph.graph.log.EntryReader;
import io.raftgraph.graph.log.HiddenRecord;
import io.raftgraph.graph.outcome.OutcomeTable;
import io.raftgraph.graph.schema.ShardSchema;
import io.raftgraph.graph.store.FrozenGraph;
import io.raftgraph.graph.store.GraphStore;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.graph.store.Snapshot;
import io.raftgraph.graph.traversal.PropertySummaries;
import io.raftgraph.protocol.ShardRouting;
import io.raftgraph.protocol.wire.MalformedDataException;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.SortedMap;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The replicated state machine of a shard. Applying an entry evaluates nothing and reads no clock
 * or setting, so replicas cannot diverge. One thread at a time may use it.
 */
public final class ShardState implements AutoCloseable {
  /**
   * Setting this system value, once per entry, passes its bits to {@link
   * GraphStore#retirePropertyIds}.
   */
  public static final String RETIRED_PROPERTY_IDS_KEY = "dictionary/retired";

  /** The system value that holds {@link #getFeatureLevel} as a varint. */
  public static final String FEATURE_LEVEL_KEY = "feature-level";

  /** The level of a shard that has logged none. */
  public static final int FIRST_FEATURE_LEVEL = 1;

  /** Covers both sections of {@link FrozenState}. */
  private static final int FORMAT_VERSION = 1;

  /** Divided by the number of shards, all of which one node may hold. */
  private static final int MAX_RETAINED_BYTES_PER_NODE = 16 << 20;

  /** Observes the outbox. Called in the middle of an entry, so it must not read the state. */
  @FunctionalInterface
  public interface OutboxListener {
    void onMirrorAdded(int targetShard, int byteCount);
  }

  private final int shard;
  private final int shardCount;
  private final GraphStore graph;
  private final OutcomeTable outcomes;
  private final SystemValueTable systemValues = new SystemValueTable();
  private final MirrorLinks links;
  private final LateMerges lateMerges;
  private final List<SystemValueListener> listeners = new ArrayList<>();
  private final ArrayDeque<SystemValueUpdate> unreportedUpdates = new ArrayDeque<>();
  private EntryReader entry = new EntryReader();
  private EntryDecoder records = new EntryDecoder();
  private WireReader body = new WireReader();
  private @Nullable BitSet pendingRetiredIds;
  private @Nullable Evaluator evaluator;
  private @Nullable OutboxListener outboxListener;
  private List<MirrorLinks.OutboxHead> snapshotOutboxHeads = List.of();
  private int featureLevel = FIRST_FEATURE_LEVEL;
  private long nextSequence = 1;
  private long loggedTimeMs;
  private long compressionSavingBytes;
  private long bulkBytes;
  private long deleteCount;
  private long outcomesExpiredThroughMs;

  public ShardState(int shard, int shardCount) {
    this(shard, shardCount, new OutcomeTable(), new GraphStore());
  }

  /** Opens the state that {@code snapshot} holds, and retains the snapshot. */
  public ShardState(int shard, int shardCount, Snapshot snapshot) {
    this(shard, shardCount, snapshot, openStateSection(snapshot));
  }

  private ShardState(int shard, int shardCount, Snapshot snapshot, WireReader input) {
    this(
        shard,
        shardCount,
        OutcomeTable.load(snapshot.openSection(FrozenState.OUTCOMES_SECTION)),
        new GraphStore(snapshot));
    nextSequence = input.readLong();
    loggedTimeMs = input.readLong();
    outcomesExpiredThroughMs = input.readLong();
    systemValues.load(input);
    if (systemValues.get(LateMerges.KEY) != null) {
      lateMerges.forgetEarlierEntries();
    }
    featureLevel = decodeFeatureLevel(systemValues.get(FEATURE_LEVEL_KEY));
    declareDerivedStructures(systemValues.get(ShardSchema.KEY));
    while (input.hasRemaining()) {
      getLink(input.readVarint32()).load(input);
    }
    snapshotOutboxHeads = links.listOutboxHeads();
  }

  private ShardState(int shard, int shardCount, OutcomeTable outcomes, GraphStore graph) {
    this.shard = shard;
    this.outcomes = outcomes;
    this.graph = graph;
    this.shardCount = shardCount;
    this.links = new MirrorLinks(shard, shardCount);
    lateMerges = new LateMerges(shardCount);
  }

  /** Returns the sequence of the first change after {@code snapshot}. */
  public static long readNextSequence(Snapshot snapshot) {
    return openStateSection(snapshot).readLong();
  }

  /** Applies the committed data entry at {@code index}. */
  public void apply(long index, byte[] payload) {
    checkSequence(shard, entry.wrap(payload), nextSequence);
    loggedTimeMs = entry.loggedTimeMs();
    int plainLength = EntryCompression.getExpandedLength(payload);
    applyRecords(payload);
    links.finishEntry(payload);
    nextSequence = entry.nextSequence();
    compressionSavingBytes += plainLength - payload.length;
    int bulkLength = EntryCompression.getBulkLength(Slice.of(payload));
    bulkBytes += bulkLength;
    if (evaluator != null) {
      evaluator.onEntryApplied(plainLength);
    }
    // A bulk entry is decompressed into a buffer that may be larger than the entry.
    if (plainLength > getMaxRetainedBytes() || bulkLength > 0) {
      graph.applyQueue();
      releaseBuffers();
    }
    reportSystemValues(index);
  }

  /**
   * Applies committed data entries, of which the last is at {@code lastIndex}. Not while leading.
   */
  public void applyPrepared(long lastIndex, PreparedEntries prepared) {
    Slice first = prepared.payloads.getFirst();
    checkSequence(shard, entry.wrap(first.array(), first.offset(), first.length()), nextSequence);
    if (!graph.tryApplyBatch(prepared.mutations)) {
      long index = lastIndex - prepared.payloads.size();
      for (Slice payload : prepared.payloads) {
        apply(++index, payload.toByteArray());
      }
      return;
    }
    Slice last = prepared.payloads.getLast();
    loggedTimeMs = entry.wrap(last.array(), last.offset(), last.length()).loggedTimeMs();
    nextSequence = entry.nextSequence();
    compressionSavingBytes += prepared.savingBytes;
    bulkBytes += prepared.bulkBytes;
    for (LinkSummary link : prepared.links) {
      link.applyTo(links);
    }
    links.finishEntries(prepared.payloads);
    for (PreparedEntries.Effect effect : prepared.effects) {
      if (effect.kind() == HiddenRecord.OUTCOME) {
        outcomes.addEncoded(
            effect.body(), Math.max(effect.loggedTimeMs(), outcomesExpiredThroughMs));
      } else {
        applyHiddenRecord(effect.kind(), effect.body(), effect.loggedTimeMs());
      }
    }
    releaseBuffers();
    reportSystemValues(lastIndex);
  }

  /**
   * Returns the size of the largest buffer that a reusable cursor of this replica may keep between
   * two operations. After a larger operation, its owner replaces the cursor.
   */
  int getMaxRetainedBytes() {
    return Math.clamp(MAX_RETAINED_BYTES_PER_NODE / shardCount, 8 << 10, 256 << 10);
  }

  private void releaseBuffers() {
    entry = new EntryReader();
    records = new EntryDecoder();
    body = new WireReader();
  }

  /**
   * Starts evaluating writes. Every earlier entry must be applied, and until {@link #stopLeading}
   * only the evaluator's entries may be applied.
   *
   * @param epoch the history epoch of the leader's term
   * @param onEntryOpened called when the evaluator starts an entry; it must not take the entry yet
   */
  public Evaluator beginLeading(int epoch, LongSupplier clusterTimeMs, Runnable onEntryOpened) {
    links.fillOutboxes();
    evaluator = new Evaluator(this, epoch, clusterTimeMs, onEntryOpened);
    return evaluator;
  }

  /** Drops the evaluator and its pending state. */
  public void stopLeading() {
    evaluator = null;
    lateMerges.discardPending();
  }

  /** Returns whether an outbox still refers to an applied payload in {@code array}. */
  public boolean retainsArray(byte[] array) {
    return links.retainsArray(array);
  }

  public int getShard() {
    return shard;
  }

  public int getShardCount() {
    return shardCount;
  }

  /** Returns the shard of the encoded {@code vertex} id. */
  public int getShardOf(Slice vertex) {
    return getShardOf(vertex, shardCount);
  }

  static int getShardOf(Slice vertex, int shardCount) {
    return ShardRouting.getShard(
        ShardRouting.hashVertex(vertex.array(), vertex.offset(), vertex.length()), shardCount);
  }

  /** Returns the applied graph, for reading only. */
  public GraphStore getGraph() {
    return graph;
  }

  /**
   * Returns the last applied feature level. It selects the format of each later entry and of a
   * snapshot of this state, so these depend only on the log, and not on a replica's release.
   */
  public int getFeatureLevel() {
    return featureLevel;
  }

  /** Decodes the value of {@link #FEATURE_LEVEL_KEY}. */
  public static int decodeFeatureLevel(@Nullable SystemValue value) {
    return value == null ? FIRST_FEATURE_LEVEL : new WireReader(value.bytes()).readVarint32();
  }

  public long getNextSequence() {
    return nextSequence;
  }

  /**
   * Returns by how much compression shortened the entries applied since the last {@link #freeze}.
   */
  public long getCompressionSavingBytes() {
    return compressionSavingBytes;
  }

  /** Returns the plain length of the bulk entries applied since the last {@link #freeze}. */
  public long getBulkBytes() {
    return bulkBytes;
  }

  /**
   * Returns the number of edge halves that were deleted since the last {@link #freeze}, without
   * those of prepared entries.
   */
  public long getDeleteCount() {
    return deleteCount;
  }

  /** Returns whether the snapshot holds a mirror before {@code sequence} that is now trimmed. */
  public boolean hasTrimmedSnapshotMirrorBefore(long sequence) {
    return snapshotOutboxHeads.stream()
        .anyMatch(
            head ->
                head.sequence() < sequence
                    && head.version() <= getLink(head.peerShard()).getTrimmedVersion());
  }

  public long getLoggedTimeMs() {
    return loggedTimeMs;
  }

  /** Returns the off-heap bytes in use, including the mapped snapshot. */
  public long getMemoryBytes() {
    return graph.getMemoryBytes() + outcomes.getMemoryBytes();
  }

  /** Returns the length of the untrimmed mirrors that this replica has copied to its outboxes. */
  public long getOutboxBytes() {
    return links.getOutboxBytes();
  }

  public long getOutcomeBytes() {
    return outcomes.getMemoryBytes();
  }

  /** Returns the expiry watermark: the time through which outcomes may have been discarded. */
  public long getOutcomesExpiredThroughMs() {
    return outcomesExpiredThroughMs;
  }

  public @Nullable MirrorLink findLink(int peerShard) {
    return links.findLink(peerShard);
  }

  /** Returns the link to {@code peerShard}. Only a leader may read the bytes of its outbox. */
  public MirrorLink getLink(int peerShard) {
    return links.getLink(peerShard);
  }

  public void setOutboxListener(@Nullable OutboxListener listener) {
    outboxListener = listener;
  }

  public @Nullable SystemValue getSystemValue(String key) {
    return systemValues.get(key);
  }

  /** Returns a copy of the applied system values whose keys start with {@code prefix}. */
  public SortedMap<String, SystemValue> listSystemValues(String prefix) {
    return systemValues.list(prefix);
  }

  public boolean hasSystemValues(String prefix) {
    return systemValues.containsPrefix(prefix);
  }

  public void addSystemValueListener(SystemValueListener listener) {
    listeners.add(listener);
  }

  public void removeSystemValueListener(SystemValueListener listener) {
    listeners.remove(listener);
  }

  /** Captures the applied state. The caller closes the result, with or without installing it. */
  public FrozenState freeze() {
    FrozenGraph frozenGraph = graph.freeze();
    compressionSavingBytes = 0;
    bulkBytes = 0;
    deleteCount = 0;
    WireWriter output = new WireWriter().writeByte(FORMAT_VERSION);
    output.writeLong(nextSequence).writeLong(loggedTimeMs).writeLong(outcomesExpiredThroughMs);
    systemValues.encode(output);
    links.encode(output);
    return new FrozenState(
        frozenGraph, output.toByteArray(), outcomes.freeze(), links.listOutboxHeads());
  }

  /** Replaces the graph data of {@code frozen} with the {@code snapshot} written from it. */
  public void install(FrozenState frozen, Snapshot snapshot) {
    graph.install(frozen.graph(), snapshot);
    snapshotOutboxHeads = frozen.outboxHeads;
  }

  @Override
  public void close() {
    graph.close();
    outcomes.close();
  }

  LateMerges getLateMerges() {
    return lateMerges;
  }

  MirrorLinks getLinks() {
    return links;
  }

  public OutcomeTable getOutcomes() {
    return outcomes;
  }

  long getLastSystemValueVersion() {
    return systemValues.getLastVersion();
  }

  private void applyRecords(byte[] payload) {
    ChangeView change = records.wrap(payload).change();
    while (records.nextRecord()) {
      if (records.isChange()) {
        applyChange(change);
      } else {
        applyHiddenRecord(records.hiddenKind(), records.hiddenBody(), loggedTimeMs);
      }
    }
  }

  private void applyChange(ChangeView change) {
    records.applyTo(graph.getMutations());
    if (!change.isVertex()) {
      deleteCount += change.isPut() ? 0 : 1;
      updateLink(getShardOf(records.neighbor()), change);
    }
  }

  static void checkSequence(int shard, EntryReader header, long expectedSequence) {
    if (header.firstSequence() != expectedSequence) {
      throw new IllegalStateException(
          "an entry of shard %d starts at sequence %d; expected %d"
              .formatted(shard, header.firstSequence(), expectedSequence));
    }
  }

  private void reportSystemValues(long index) {
    // At the end of the entry, as in a prepared range, and before a listener freezes the state.
    if (pendingRetiredIds != null) {
      graph.retirePropertyIds(pendingRetiredIds);
      pendingRetiredIds = null;
    }
    lateMerges.onEntryApplied(index);
    while (!unreportedUpdates.isEmpty()) {
      SystemValueUpdate update = unreportedUpdates.remove();
      SystemValue value = update.value();
      if (value != null && update.key().equals(LateMerges.KEY)) {
        lateMerges.onValueApplied(index, value.bytes());
      }
      for (SystemValueListener listener : List.copyOf(listeners)) {
        listener.onSystemValueApplied(index, update.key(), value);
      }
    }
  }

  private void updateLink(int peerShard, ChangeView change) {
    if (peerShard == shard) {
      return;
    }
    if (change.isInEdge()) {
      getLink(peerShard).setReceivedVersion(change.edgeVersion);
    } else if (evaluator == null) {
      links.deferMirror(peerShard, change.edgeVersion);
    } else if (getLink(peerShard).needsMirror(change.edgeVersion)) {
      appendMirror(peerShard, change.edgeVersion, evaluator.getPendingChange(change.sequence));
    }
  }

  private void appendMirror(int peerShard, long version, Slice change) {
    MirrorLink link = getLink(peerShard);
    link.advanceTail(version);
    int byteCount = link.append(version, change);
    if (outboxListener != null) {
      outboxListener.onMirrorAdded(peerShard, byteCount);
    }
  }

  private void applyHiddenRecord(HiddenRecord kind, Slice encoded, long entryTimeMs) {
    body.wrap(encoded.array(), encoded.offset(), encoded.length());
    switch (kind) {
      case OUTCOME -> {
        outcomes.add(encoded, Math.max(loggedTimeMs, outcomesExpiredThroughMs));
        if (evaluator != null) {
          evaluator.onOutcomeApplied();
        }
      }
      case OUTCOME_EXPIRY -> {
        // Only releases up to 0.3.0 logged a lower watermark, when they reset logged time.
        long minTimeMs = outcomesExpiredThroughMs > entryTimeMs ? 0 : outcomesExpiredThroughMs;
        outcomesExpiredThroughMs = Math.max(minTimeMs, body.readLong());
        outcomes.expireThrough(outcomesExpiredThroughMs);
      }
      case OUTCOME_TIME -> outcomes.advanceTime(body.readLong());
      case MIRROR_PROGRESS ->
          links.recordProgress(body.readVarint32(), body.readVarint(), body.readVarint());
      case LINK_POSITIONS ->
          getLink(body.readVarint32()).setPositions(body.readVarint(), body.readVarint());
      case MIRROR_RESET -> getLink(body.readVarint32()).markDiverged();
      case SYSTEM_VALUE -> {
        SystemValueUpdate update = SystemValueUpdate.decode(body);
        systemValues.apply(update);
        unreportedUpdates.add(update);
        SystemValue value = update.value();
        if (value != null && update.key().equals(RETIRED_PROPERTY_IDS_KEY)) {
          pendingRetiredIds = BitSet.valueOf(value.bytes());
        } else if (update.key().equals(FEATURE_LEVEL_KEY)) {
          featureLevel = decodeFeatureLevel(value);
        } else if (update.key().equals(ShardSchema.KEY)) {
          declareDerivedStructures(value);
        }
        if (evaluator != null) {
          evaluator.onSystemValueApplied(update);
        }
      }
    }
  }

  private void declareDerivedStructures(@Nullable SystemValue schema) {
    ShardSchema rules = schema == null ? ShardSchema.INITIAL : ShardSchema.decode(schema.bytes());
    graph
        .getWindowSummaries()
        .setSummarizers(
            PropertySummaries.createSummarizers(rules.state().accepted().getWindowAggregates()));
    graph.getPropertyIndexes().setDeclarations(rules.state().accepted().getPropertyIndexes());
  }

  private static WireReader openStateSection(Snapshot snapshot) {
    WireReader input = new WireReader(snapshot.readSection(FrozenState.STATE_SECTION));
    int version = input.readByte();
    if (version != FORMAT_VERSION) {
      throw new MalformedDataException(
          "shard state format version " + version + " is unknown to this release");
    }
    return input;
  }
}
