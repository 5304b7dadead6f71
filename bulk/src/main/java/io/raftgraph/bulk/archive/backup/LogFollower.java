package io.raftgraph.bulk.archive.backup;

import io.raftgraph.bulk.BulkException;
import io.raftgraph.bulk.archive.ChainReader;
import io.raftgraph.bulk.archive.CutBuilder;
import io.raftgraph.bulk.archive.RepeatedTimes;
import io.raftgraph.bulk.archive.TaskRunner;
import io.raftgraph.engine.archive.proto.Chain;
import io.raftgraph.engine.archive.proto.Increment;
import io.raftgraph.protocol.RaftGraphException;
import io.raftgraph.protocol.v1.ArchiveServiceGrpc;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.LogPoint;
import io.raftgraph.protocol.v1.ReadArchiveLogRequest;
import io.raftgraph.protocol.v1.ReadArchiveLogResponse;
import io.raftgraph.protocol.wire.MalformedDataException;
import io.raftgraph.storage.file.CorruptFileException;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Appends the logs of all groups to one chain, one increment per round. Not thread-safe. */
final class LogFollower {
  /** A group that is this far ahead of the cut waits for the others. */
  private static final long MAX_PENDING_BYTES = 2 << 20;

  /** Bounds the size of an increment. */
  private static final long MAX_INCREMENT_BYTES = 128 << 20;

  private static final int MAX_CONCURRENT_READS = 128;

  /** The chain cannot continue. */
  static final class GapException extends RuntimeException {
    GapException(String cause) {
      super(cause);
    }
  }

  /** The log through {@code index} has every write that was acknowledged before {@code timeMs}. */
  private record Confirmation(long index, long timeMs) {}

  private static final class Group {
    final ArrayDeque<Confirmation> confirmations = new ArrayDeque<>();

    /** The replicas that have failed since the last one answered. */
    final Set<String> failedAddresses = new HashSet<>();

    long completeTimeMs;
    boolean hasConfirmedCut;
    long lastReadRound;

    /** Why one of {@link #failedAddresses} can never continue the log. */
    @Nullable String gapCause;
  }

  private record Result(
      int shard,
      String address,
      ArchiveClock.@Nullable Sample sample,
      @Nullable RaftGraphException failure) {}

  /**
   * The result of a round.
   *
   * @param hasBacklog whether a further round would make progress at once
   * @param failure the error of a group that was not read, if any
   */
  record Round(boolean hasBacklog, @Nullable RaftGraphException failure) {}

  private final ClusterSources sources;
  private final ArchiveWriter writer;
  private final TaskRunner tasks;
  private final Chain chain;
  private final CutBuilder cut;
  private final List<Group> groups;
  private final LongSupplier wallClockMs;
  private final ArchiveClock clock;
  private final UncertainPeriods periods;

  private volatile Increment lastIncrement;
  private @Nullable Increment unconfirmedIncrement;
  private volatile boolean hasCaughtUp;
  private int featureLevel;
  private long roundCount;

  LogFollower(
      ClusterSources sources,
      ArchiveWriter writer,
      TaskRunner tasks,
      LongSupplier wallClockMs,
      Chain chain,
      Increment last) {
    this.wallClockMs = wallClockMs;
    this.sources = sources;
    this.writer = writer;
    this.tasks = tasks;
    this.chain = chain;
    lastIncrement = last;
    featureLevel = last.getFeatureLevel();
    cut = new CutBuilder(ChainReader.listEnds(last));
    groups = Stream.generate(Group::new).limit(last.getRangesCount()).toList();
    clock = new ArchiveClock(last.getClock());
    periods = new UncertainPeriods(last);
    groups.forEach(group -> group.completeTimeMs = last.getCompleteTimeMs());
  }

  Chain getChain() {
    return chain;
  }

  /** Any thread. */
  Increment getLastIncrement() {
    return lastIncrement;
  }

  /**
   * Any thread. Returns whether the last increment has a confirmation of each group by this object.
   */
  boolean hasCaughtUp() {
    return hasCaughtUp;
  }

  /** Reads each group once, and writes an increment if the cut or its time has advanced. */
  Round runRound() {
    writeIncrement();
    roundCount++;
    List<Integer> shards =
        IntStream.range(0, groups.size())
            .filter(
                shard ->
                    cut.getEnd(shard).getOffset() - cut.getCut(shard).getOffset()
                        < MAX_PENDING_BYTES)
            .boxed()
            .sorted(Comparator.comparingLong(shard -> groups.get(shard).lastReadRound))
            .toList();
    AtomicLong readBytes = new AtomicLong();
    List<Result> results =
        tasks.mapItems(shards, MAX_CONCURRENT_READS, shard -> readLog(shard, readBytes));
    boolean hasBacklog = readBytes.get() >= MAX_INCREMENT_BYTES;
    RaftGraphException failure = null;
    long readTimeMs = 0;
    for (Result result : results) {
      ArchiveClock.Sample sample = result.sample();
      if (sample != null) {
        clock.detectStep(sample, getCompleteTimeMs()).ifPresent(periods::openPeriod);
        ArchiveClock.Reading reading = clock.readTimes(sample);
        hasBacklog |= addResponse(result.shard(), sample.response(), reading);
        readTimeMs = Math.max(readTimeMs, reading.maxTimeMs());
        if (!reading.isReliable()) {
          // Only a reliable time may take the archive's time back.
          readTimeMs = Math.max(readTimeMs, ChainReader.getTimeMs(lastIncrement));
        }
      } else if (result.failure() != null) {
        failure = result.failure();
        recordFailure(result.shard(), result.address(), failure);
      }
    }
    if (readTimeMs > 0) {
      prepareIncrement(readTimeMs);
      writeIncrement();
    }
    hasCaughtUp = groups.stream().allMatch(group -> group.hasConfirmedCut);
    return new Round(hasBacklog, failure);
  }

  /** Runs concurrently for different shards. */
  private Result readLog(int shard, AtomicLong readBytes) {
    String address = sources.listAddresses(shard).getFirst();
    if (readBytes.get() >= MAX_INCREMENT_BYTES) {
      return new Result(shard, address, null, null);
    }
    groups.get(shard).lastReadRound = roundCount;
    try {
      ReadArchiveLogRequest request =
          ReadArchiveLogRequest.newBuilder()
              .setSource(sources.createSource(chain, shard))
              .setAfter(cut.getEnd(shard))
              .build();
      ArchiveClock.Sample sample =
          ArchiveClock.Sample.measureCall(
              wallClockMs,
              () ->
                  sources.callNode(address, ArchiveServiceGrpc.getReadArchiveLogMethod(), request));
      readBytes.addAndGet(sample.response().getRecords().size());
      return new Result(shard, address, sample, null);
    } catch (RaftGraphException e) {
      return new Result(shard, address, null, e);
    }
  }

  /** Returns a time that precedes the commit of every entry after the last increment. */
  private long getCompleteTimeMs() {
    long timeMs = lastIncrement.getCompleteTimeMs();
    return timeMs > 0 ? timeMs : chain.getStartTimeMs();
  }

  /** Returns whether the replica has further entries. */
  private boolean addResponse(
      int shard, ReadArchiveLogResponse response, ArchiveClock.Reading reading) {
    Group group = groups.get(shard);
    try {
      periods.checkEntries(
          shard, cut.addRecords(shard, response.getRecords()), reading, getCompleteTimeMs());
    } catch (CorruptFileException e) {
      throw new GapException("the log of shard " + shard + " was replaced: " + e.getMessage());
    } catch (MalformedDataException e) {
      throw new BulkException(
          "shard %d has an entry of a later release; upgrade this command: %s"
              .formatted(shard, e.getMessage()));
    }
    LogPoint end = cut.getEnd(shard);
    boolean hasBacklog = end.getIndex() < response.getEnd().getIndex();
    if (reading.isReliable()) {
      periods.closePeriod(shard, reading.maxTimeMs(), hasBacklog && end.getHeldBackSinceMs() != 0);
    }
    featureLevel = Math.max(featureLevel, response.getFeatureLevel());
    boolean isConfirmed = response.getConfirmedTimeMs() > 0;
    if (isConfirmed) {
      long index = response.getEnd().getIndex();
      if (!group.confirmations.isEmpty() && group.confirmations.getLast().index() >= index) {
        index = group.confirmations.removeLast().index();
      }
      long timeMs =
          reading.isReliable()
              ? reading.confirmedTimeMs()
              : Math.max(reading.confirmedTimeMs(), group.completeTimeMs);
      group.confirmations.add(new Confirmation(index, timeMs));
    }
    group.failedAddresses.clear();
    group.gapCause = null;
    if (!isConfirmed || response.getIsLeader()) {
      sources.chooseNextReplica(shard);
    }
    return hasBacklog;
  }

  /**
   * Replicas delete their segments at different times, so each is asked before a gap is reported.
   */
  private void recordFailure(int shard, String address, RaftGraphException failure) {
    Group group = groups.get(shard);
    group.failedAddresses.add(address);
    if (failure.getCode() == ErrorCode.TOKEN_EXPIRED
        || failure.getCode() == ErrorCode.TOKEN_HISTORY_MISMATCH) {
      group.gapCause = failure.getDetail().getMessage();
    }
    if (group.gapCause != null && group.failedAddresses.containsAll(sources.listAddresses(shard))) {
      throw new GapException(group.gapCause);
    }
    sources.chooseNextReplica(shard);
  }

  /** {@code readTimeMs} bounds the time of an entry whose leader's clock was ahead. */
  private void prepareIncrement(long readTimeMs) {
    long latestTimeMs = cut.advanceCut(Long.MAX_VALUE);
    long completeTimeMs = Long.MAX_VALUE;
    for (int shard = 0; shard < groups.size(); shard++) {
      Group group = groups.get(shard);
      while (!group.confirmations.isEmpty()
          && group.confirmations.element().index() <= cut.getCut(shard).getIndex()) {
        group.completeTimeMs = group.confirmations.remove().timeMs();
        group.hasConfirmedCut = true;
      }
      completeTimeMs = Math.min(completeTimeMs, group.completeTimeMs);
    }
    long previousTimeMs = ChainReader.getTimeMs(lastIncrement);
    if (RepeatedTimes.isBackwardStep(previousTimeMs, readTimeMs)) {
      periods.addPeriod(previousTimeMs, readTimeMs);
    }
    if (RepeatedTimes.isBackwardStep(lastIncrement.getCompleteTimeMs(), completeTimeMs)) {
      periods.addPeriod(previousTimeMs, completeTimeMs);
    }
    if (latestTimeMs > 0) {
      // Whatever their logged times are, the new entries do not belong to an earlier state.
      latestTimeMs = Math.max(latestTimeMs, lastIncrement.getCompleteTimeMs());
    }
    Increment.Builder next =
        Increment.newBuilder()
            .setChainId(chain.getId())
            .setNumber(lastIncrement.getNumber() + 1)
            .setCompleteTimeMs(completeTimeMs)
            .setLatestTimeMs(
                Math.min(readTimeMs, Math.max(latestTimeMs, lastIncrement.getLatestTimeMs())))
            .setFeatureLevel(featureLevel)
            .addAllRanges(cut.takeRanges())
            .setClock(clock.getState());
    periods.storePeriods(next);
    if (completeTimeMs != lastIncrement.getCompleteTimeMs()
        || next.getRangesList().stream().anyMatch(range -> !range.getRecords().isEmpty())
        || next.getOpenPeriodStartMs() != lastIncrement.getOpenPeriodStartMs()
        || !next.getRepeatedPeriodsList().equals(lastIncrement.getRepeatedPeriodsList())) {
      unconfirmedIncrement = next.build();
    }
  }

  private void writeIncrement() {
    if (unconfirmedIncrement != null) {
      writer.writeIncrement(chain, unconfirmedIncrement);
      lastIncrement = unconfirmedIncrement;
      unconfirmedIncrement = null;
    }
  }
}
