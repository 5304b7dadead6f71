package io.raftgraph.bulk.archive.backup;

import static java.util.Objects.requireNonNull;

import io.raftgraph.bulk.BulkException;
import io.raftgraph.bulk.archive.ChainReader;
import io.raftgraph.bulk.archive.NodeCaller;
import io.raftgraph.bulk.archive.RepeatedTimes;
import io.raftgraph.bulk.archive.TaskRunner;
import io.raftgraph.bulk.archive.store.ObjectStore;
import io.raftgraph.engine.archive.proto.Chain;
import io.raftgraph.engine.archive.proto.Increment;
import io.raftgraph.engine.runtime.RecoveryPlans;
import io.raftgraph.protocol.RaftGraphException;
import io.raftgraph.protocol.v1.ArchiveServiceGrpc;
import io.raftgraph.protocol.v1.ArchiveSource;
import io.raftgraph.protocol.v1.ClusterMap;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.ReadArchiveLogRequest;
import io.raftgraph.protocol.v1.ReadArchiveLogResponse;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The steps of a continuous backup. It has no thread and no timer: the caller repeats each step,
 * and may run different steps concurrently. All its state is in the archive, so it may be killed at
 * any point. A {@link BulkException} is final; a step may be repeated after any other exception.
 */
public final class Archiver {
  private static final int MAX_CONCURRENT_READS = 128;

  /**
   * What the archive keeps.
   *
   * @param retention how far back a restore can go
   * @param snapshotInterval the age at which a changed group gets a new snapshot
   * @param minLogBytes the least growth of a log for which it gets one earlier
   */
  public record Options(Duration retention, Duration snapshotInterval, long minLogBytes) {}

  private final ClusterSources sources;
  private final ArchiveWriter writer;
  private final TaskRunner tasks;
  private final RandomGenerator random;
  private final LongSupplier wallClockMs;
  private final Options options;
  private final Consumer<String> onGap;
  private final SnapshotCopier snapshots;

  private volatile @Nullable LogFollower follower;

  /** Why the last chain of the manifest has ended, until the next one starts. */
  private @Nullable String gapCause;

  /** Whether a group has failed, so that its replicas or the recovery plan may have changed. */
  private volatile boolean needsMap;

  /**
   * Opens or creates the archive of the cluster at {@code addresses}.
   *
   * @param onGap receives the cause when a chain ends
   */
  public Archiver(
      NodeCaller caller,
      List<String> addresses,
      ObjectStore store,
      TaskRunner tasks,
      RandomGenerator random,
      LongSupplier wallClockMs,
      Options options,
      Consumer<String> onGap) {
    this.tasks = tasks;
    this.random = random;
    this.wallClockMs = wallClockMs;
    this.options = options;
    this.onGap = onGap;
    sources = new ClusterSources(caller, tasks, addresses);
    sources.refreshMap(0);
    writer = new ArchiveWriter(store, sources.getMap());
    snapshots = new SnapshotCopier(sources, writer, tasks, options);
  }

  /** Returns the time before which the archive has all acknowledged writes; 0 if it is unknown. */
  public long getCompleteTimeMs() {
    LogFollower current = follower;
    return current == null ? 0 : current.getLastIncrement().getCompleteTimeMs();
  }

  /** Returns whether {@link #getCompleteTimeMs} can be restored. */
  public boolean isRestorable() {
    LogFollower current = follower;
    return current != null
        && writer.getArchive().listChains().getLast().isRestorable(current.getLastIncrement());
  }

  /**
   * Returns whether the archive has all writes that were acknowledged before this archiver began.
   */
  public boolean hasCaughtUp() {
    LogFollower current = follower;
    return current != null && current.hasCaughtUp();
  }

  /** Archives the new entries of all groups, and returns whether more are waiting. */
  public boolean copyLogs() {
    try {
      LogFollower current = follower != null ? follower : openChain();
      follower = current;
      checkPlan(current.getChain());
      LogFollower.Round round = current.runRound();
      if (round.failure() != null) {
        throw round.failure();
      }
      return round.hasBacklog();
    } catch (LogFollower.GapException e) {
      follower = null;
      gapCause = requireNonNull(e.getMessage());
      onGap.accept(gapCause);
      return true;
    } catch (RaftGraphException e) {
      needsMap = true;
      throw e;
    }
  }

  /** Throws unless the cluster runs the recovery plan of {@code chain}. */
  private void checkPlan(Chain chain) {
    List<Long> planIds = RecoveryPlans.listPlanIds(sources.getMap());
    if (planIds.getLast() == chain.getPlanId()) {
      return;
    }
    if (planIds.contains(chain.getPlanId())) {
      throw new LogFollower.GapException("admin force-leader has replaced a history");
    }
    if (sources.isPlanAbandoned(chain)) {
      throw new LogFollower.GapException(
          "the cluster has given up the history of an admin force-leader");
    }
    throw new RaftGraphException(
        ErrorCode.UNAVAILABLE,
        "the archive follows the admin force-leader of the nodes %s, which the answering nodes do not run; start those nodes, with empty data directories if that command was a mistake"
            .formatted(chain.getPlanMembersList()));
  }

  /** Returns the times that a restore refuses, as far as this archiver has read them. */
  public List<Increment.Period> listUncertainPeriods() {
    LogFollower current = follower;
    return current == null
        ? List.of()
        : RepeatedTimes.readAllPeriods(current.getLastIncrement()).listPeriods();
  }

  /**
   * Fetches the cluster map after a failure, and until all nodes are back. A node that does not
   * answer delays only this step.
   */
  public void refreshMap() {
    if (needsMap || sources.hasUnusableNodes()) {
      needsMap = false;
      List<Chain> chains = writer.getArchive().manifest().getChainsList();
      sources.refreshMap(chains.isEmpty() ? 0 : chains.getLast().getPlanId());
    }
  }

  public void copySnapshots() {
    LogFollower current = follower;
    if (current != null) {
      Optional<RaftGraphException> failure = snapshots.copySnapshots(current);
      if (failure.isPresent()) {
        throw failure.get();
      }
    }
  }

  /** Returns whether a due snapshot waits for its checkpoint or its copy. */
  public boolean awaitsSnapshots() {
    LogFollower current = follower;
    return current == null || snapshots.awaitsSnapshots(current.getChain());
  }

  /** Data is deleted only if it is old by both the cluster's time and {@code nowMs}. */
  public void pruneArchive(long nowMs) {
    long completeTimeMs = getCompleteTimeMs();
    if (completeTimeMs > 0) {
      new Pruner(writer)
          .pruneBefore(Math.min(nowMs, completeTimeMs) - options.retention().toMillis());
    }
  }

  private LogFollower openChain() {
    List<ChainReader> chains = writer.confirmManifest().listChains();
    if (chains.isEmpty()) {
      startChain(1, Increment.getDefaultInstance());
    } else if (gapCause != null) {
      // The head names only the end of the last chain.
      ChainReader ended = chains.getLast();
      Increment end = writer.adoptLastIncrement(ended);
      writer.updateChain(
          ended.chain().getId(), chain -> chain.setMinLastIncrement(end.getNumber()));
      startChain(ended.chain().getNumber() + 1, end);
    }
    ChainReader last = writer.confirmManifest().listChains().getLast();
    return new LogFollower(
        sources, writer, tasks, wallClockMs, last.chain(), writer.adoptLastIncrement(last));
  }

  /**
   * Starts at the present ends of the logs. They are no consistent cut, but what they depend on has
   * committed, and so precedes the first confirmation of each group.
   *
   * @param previous the end of the previous chain, or the default instance
   */
  private void startChain(int number, Increment previous) {
    ClusterMap map = sources.getMap();
    Chain.Builder chain =
        Chain.newBuilder()
            .setNumber(number)
            .setId(random.nextLong() | 1)
            .setPlanId(RecoveryPlans.getPlanId(map))
            .setPlanCount(map.getRecoveryPlansCount())
            .addAllPlanMembers(RecoveryPlans.getPlan(map).getMembersList())
            .setGapCause(Objects.requireNonNullElse(gapCause, ""));
    List<ArchiveClock.Sample> samples =
        tasks.mapItems(
            IntStream.rangeClosed(0, map.getShardsCount()).boxed().toList(),
            MAX_CONCURRENT_READS,
            shard -> readEnd(sources.createSource(chain.build(), shard)));
    Increment.Builder first =
        previous.toBuilder()
            .setChainId(chain.getId())
            .clearNumber()
            .clearCompleteTimeMs()
            .clearLatestTimeMs()
            .clearFeatureLevel()
            .clearRanges();
    ArchiveClock clock = new ArchiveClock(previous.getClock());
    for (ArchiveClock.Sample sample : samples) {
      ReadArchiveLogResponse response = sample.response();
      first
          .setLatestTimeMs(Math.max(first.getLatestTimeMs(), clock.readTimes(sample).maxTimeMs()))
          .setFeatureLevel(Math.max(first.getFeatureLevel(), response.getFeatureLevel()))
          .addRangesBuilder()
          .setEnd(response.getEnd());
    }
    if (RepeatedTimes.isBackwardStep(ChainReader.getTimeMs(previous), first.getLatestTimeMs())) {
      RepeatedTimes times = new RepeatedTimes(previous);
      times.addPeriod(ChainReader.getTimeMs(previous), first.getLatestTimeMs());
      first.clearRepeatedPeriods().addAllRepeatedPeriods(times.listPeriods());
    }
    writer.writeIncrement(chain.setStartTimeMs(first.getLatestTimeMs()).build(), first.build());
    // After a failure, the next attempt confirms this manifest, or finds the gap again.
    gapCause = null;
    List<Long> planIds = RecoveryPlans.listPlanIds(map);
    writer.updateManifest(
        manifest -> {
          manifest
              .getChainsBuilderList()
              .forEach(earlier -> earlier.setIsAbandoned(!planIds.contains(earlier.getPlanId())));
          manifest.addChains(chain);
        });
  }

  /** A confirmed end follows any rebuild of the group, whose entries have no causal order. */
  private ArchiveClock.Sample readEnd(ArchiveSource source) {
    RaftGraphException failure =
        new RaftGraphException(
            ErrorCode.NO_QUORUM, "shard " + source.getShard() + " has no majority");
    for (String address : sources.listAddresses(source.getShard())) {
      try {
        ReadArchiveLogRequest request =
            ReadArchiveLogRequest.newBuilder().setSource(source).build();
        ArchiveClock.Sample sample =
            ArchiveClock.Sample.measureCall(
                wallClockMs,
                () ->
                    sources.callNode(
                        address, ArchiveServiceGrpc.getReadArchiveLogMethod(), request));
        ReadArchiveLogResponse response = sample.response();
        if (response.getConfirmedTimeMs() > 0 && response.getEnd().getIndex() > 0) {
          return sample;
        }
      } catch (RaftGraphException e) {
        failure = e;
      }
      sources.chooseNextReplica(source.getShard());
    }
    throw failure;
  }
}
