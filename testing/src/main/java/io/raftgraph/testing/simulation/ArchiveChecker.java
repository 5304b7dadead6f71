package io.raftgraph.testing.simulation;

import static java.util.Objects.requireNonNull;

import io.raftgraph.bulk.archive.Archive;
import io.raftgraph.bulk.archive.ChainReader;
import io.raftgraph.bulk.archive.restore.RestorePoint;
import io.raftgraph.engine.archive.proto.Increment;
import io.raftgraph.engine.wire.SystemKeys;
import io.raftgraph.graph.log.EntryReader;
import io.raftgraph.graph.schema.SchemaState;
import io.raftgraph.graph.schema.ShardSchema;
import io.raftgraph.graph.state.EdgeImage;
import io.raftgraph.graph.state.MirrorLink;
import io.raftgraph.graph.state.ShardState;
import io.raftgraph.graph.state.SystemValue;
import io.raftgraph.graph.store.EdgeDirection;
import io.raftgraph.graph.store.GraphDigest;
import io.raftgraph.graph.store.RowCursor;
import io.raftgraph.protocol.v1.LogPoint;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.raft.Entry;
import io.raftgraph.storage.segment.EncodedRecords;
import io.raftgraph.storage.segment.LogEntry;
import io.raftgraph.testing.history.PromiseViolation;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Compares an archive, and the cuts that it restores, with what the cluster has committed. */
final class ArchiveChecker {
  private static final String PROMISE = "archive";

  /** Cluster time differs a little from true time even with correct clocks. */
  private static final long TOLERANCE_MS = 50;

  private record LinkPositions(long trimmed, long tail, long received) {}

  private final SimulatedCluster cluster;
  private final int shardCount;
  private final Map<Long, Long> checkedNumbersByChain = new HashMap<>();

  /** By shard and index: the links to all shards. */
  private final List<TreeMap<Long, List<LinkPositions>>> linksByShard;

  /** By group and index: its schema value. */
  private final List<TreeMap<Long, ShardSchema>> schemasByGroup;

  ArchiveChecker(SimulatedCluster cluster) {
    this.cluster = cluster;
    shardCount = cluster.profile.shardCount();
    linksByShard =
        Stream.generate(() -> new TreeMap<>(Map.of(0L, listLinks(_ -> null))))
            .limit(shardCount)
            .toList();
    schemasByGroup =
        Stream.generate(() -> new TreeMap<>(Map.of(0L, ShardSchema.INITIAL)))
            .limit(shardCount + 1L)
            .toList();
  }

  /** Each new increment has exactly the committed entries after the one before it. */
  void checkIncrements(Archive archive) {
    for (ChainReader chain : archive.listChains()) {
      long first =
          Math.max(
              chain.chain().getFirstIncrement(),
              checkedNumbersByChain.getOrDefault(chain.chain().getId(), 0L));
      long last = chain.findLastNumber();
      if (last < first) {
        throw new PromiseViolation(PROMISE, "increment", first, "has vanished");
      }
      for (long number = first + 1; number <= last; number++) {
        Increment increment = chain.readIncrement(number);
        checkRanges(
            ChainReader.listEnds(chain.readIncrement(number - 1)), increment.getRangesList());
        if (increment.getCompleteTimeMs() > 0) {
          checkCut(ChainReader.listEnds(increment), increment.getCompleteTimeMs());
        }
      }
      // The archiver may have crashed before it has synced the last one.
      checkedNumbersByChain.put(chain.chain().getId(), Math.max(first, last - 1));
    }
  }

  /** {@code isExact} tells whether the point must also lack all later entries. */
  void checkPoint(RestorePoint point, boolean isExact) {
    checkCut(point.ends(), point.timeMs());
    for (int shard = 0; isExact && !cluster.hasReadWrongClock && shard <= shardCount; shard++) {
      for (Entry entry : listEntries(shard, point.ends().get(shard))) {
        if (entry.type() == Entry.COMMAND
            && new EntryReader().wrap(entry.payload()).loggedTimeMs()
                > point.timeMs() + TOLERANCE_MS) {
          throw new PromiseViolation(
              PROMISE, "shard", shard, "restores the later entry", entry.index());
        }
      }
    }
  }

  List<Entry> listEntries(int shard, LogPoint end) {
    return cluster.observer.getEntries(shard).subList(0, (int) end.getIndex());
  }

  private void checkRanges(List<LogPoint> starts, List<Increment.Range> ranges) {
    for (int shard = 0; shard <= shardCount; shard++) {
      long index = starts.get(shard).getIndex();
      byte[] records = ranges.get(shard).getRecords().toByteArray();
      if (records.length > 0) {
        EncodedRecords.Cursor cursor =
            EncodedRecords.verify("of the archive", ByteBuffer.wrap(records), index + 1)
                .openCursor(0);
        while (cursor.nextRecord()) {
          Entry committed = cluster.observer.getEntries(shard).get((int) index++);
          LogEntry archived = cursor.decodeRecord().entry();
          if (committed.term() != archived.term()
              || !Arrays.equals(committed.payload(), archived.payload())) {
            throw new PromiseViolation(PROMISE, "entry", index, "of shard", shard, "differs");
          }
        }
      }
      if (index != ranges.get(shard).getEnd().getIndex()) {
        throw new PromiseViolation(PROMISE, "the records of shard", shard, "end at", index);
      }
    }
  }

  /**
   * The cut has all that was committed before {@code timeMs}, and its outboxes hold what is in
   * transit.
   */
  private void checkCut(List<LogPoint> cut, long timeMs) {
    long timeNs =
        cluster.scheduler.getNowNs()
            + (timeMs - TOLERANCE_MS - cluster.scheduler.getTrueTimeMs())
                * Scheduler.MILLISECOND_NS;
    for (int shard = 0; !cluster.hasReadWrongClock && shard <= shardCount; shard++) {
      if (cut.get(shard).getIndex() < cluster.observer.getLastIndexBefore(shard, timeNs)) {
        throw new PromiseViolation(PROMISE, "shard", shard, "lacks an entry from before", timeMs);
      }
    }
    checkSchemas(cut);
    for (int source = 0; source < shardCount; source++) {
      for (int target = 0; target < shardCount; target++) {
        LinkPositions sent = getLink(source, cut.get(source), target);
        long received = getLink(target, cut.get(target), source).received();
        if (received < sent.trimmed() || received > sent.tail()) {
          throw new PromiseViolation(
              PROMISE, "shard", target, "has mirror", received, "of", source, sent);
        }
      }
    }
  }

  /** No shard is ahead of the metadata group, or lacks the preparation of a validated schema. */
  private void checkSchemas(List<LogPoint> cut) {
    SchemaState decided = getSchema(shardCount, cut).state();
    long validatedVersion =
        schemasByGroup.get(shardCount).headMap(cut.getLast().getIndex(), true).values().stream()
            .map(ShardSchema::state)
            .filter(state -> state.validationEpoch() != SchemaState.NOT_VALIDATED)
            .mapToLong(SchemaState::version)
            .max()
            .orElse(0);
    for (int shard = 0; shard < shardCount; shard++) {
      ShardSchema copy = getSchema(shard, cut);
      long revision = copy.state().revision();
      if (revision > decided.revision()
          || (revision < validatedVersion
              && !(revision == validatedVersion - 1 && copy.isPrepared()))) {
        throw new PromiseViolation(PROMISE, "shard", shard, "has", copy, "beside", decided);
      }
    }
  }

  private ShardSchema getSchema(int shard, List<LogPoint> cut) {
    return requireNonNull(schemasByGroup.get(shard).floorEntry(cut.get(shard).getIndex()))
        .getValue();
  }

  private void recordSchema(int shard, long index, ShardState state) {
    SystemValue value =
        state.getSystemValue(
            shard == shardCount ? SystemKeys.SCHEMA_STATE : SystemKeys.SHARD_SCHEMA);
    if (value != null) {
      schemasByGroup
          .get(shard)
          .put(
              index,
              shard == shardCount
                  ? ShardSchema.of(SchemaState.decode(new WireReader(value.bytes())))
                  : ShardSchema.decode(value.bytes()));
    }
  }

  private LinkPositions getLink(int shard, LogPoint end, int peerShard) {
    return requireNonNull(linksByShard.get(shard).floorEntry(end.getIndex()))
        .getValue()
        .get(peerShard);
  }

  /** Records the links and the schema of each state that a replica reaches from now on. */
  void observeCommits() {
    CommitObserver.CommitListener previous = cluster.observer.commitListener;
    cluster.observer.commitListener =
        (replica, entry, floorSequence) -> {
          previous.onCommitted(replica, entry, floorSequence);
          recordSchema(replica.getShard(), entry.index(), replica.getState());
          if (!replica.isMetadataGroup()) {
            linksByShard
                .get(replica.getShard())
                .put(entry.index(), listLinks(replica.getState()::findLink));
          }
        };
  }

  private List<LinkPositions> listLinks(IntFunction<@Nullable MirrorLink> findLink) {
    return IntStream.range(0, shardCount)
        .mapToObj(peer -> Objects.requireNonNullElseGet(findLink.apply(peer), MirrorLink::new))
        .map(
            link ->
                new LinkPositions(
                    link.getTrimmedVersion(), link.getTailVersion(), link.getReceivedVersion()))
        .toList();
  }

  /**
   * The graph of each replica of {@code restored} is that of its whole log, and all halves agree.
   */
  static void checkGraphs(SimulatedCluster restored) {
    int shardCount = restored.profile.shardCount();
    Map<EdgeImage, Integer> balancesByEdge = new HashMap<>();
    for (int shard = 0; shard < shardCount; shard++) {
      try (ShardState model = new ShardState(shard, shardCount)) {
        restored.observer.getEntries(shard).stream()
            .filter(entry -> entry.type() == Entry.COMMAND)
            .forEach(entry -> model.apply(entry.index(), entry.payload()));
        GraphDigest expected = GraphDigest.compute(model.getGraph());
        for (SimulatedProcess process : restored.getProcesses()) {
          if (process.hasReplicaMatching(
              shard,
              replica ->
                  replica.getAppliedIndex() == restored.observer.getLastIndex(replica.getShard())
                      && !GraphDigest.compute(replica.getState().getGraph()).equals(expected))) {
            throw new PromiseViolation(
                PROMISE, "shard", shard, "differs from its log on", process.machine);
          }
        }
        for (RowCursor row = new RowCursor(model.getGraph(), new byte[0]); row.next(); ) {
          if (!row.isVertex()) {
            EdgeImage half = EdgeImage.copyOf(row);
            boolean isOut = half.direction() == EdgeDirection.OUT;
            balancesByEdge.merge(isOut ? half : half.toOtherHalf(), isOut ? 1 : -1, Integer::sum);
          }
        }
      }
    }
    if (balancesByEdge.values().stream().anyMatch(balance -> balance != 0)) {
      throw new PromiseViolation(PROMISE, "the halves of an edge differ after the restore");
    }
  }
}
