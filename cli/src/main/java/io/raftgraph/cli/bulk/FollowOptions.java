package io.raftgraph.cli.bulk;

import io.raftgraph.bulk.BulkException;
import io.raftgraph.bulk.archive.RepeatedTimes;
import io.raftgraph.bulk.archive.backup.Archiver;
import io.raftgraph.bulk.archive.store.ObjectStore;
import io.raftgraph.cli.common.ClientOptions;
import io.raftgraph.cli.common.OutputOptions;
import io.raftgraph.client.NodeClient;
import io.raftgraph.engine.archive.proto.Increment;
import java.io.IOException;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of {@code backup --follow}, and its steps. */
final class FollowOptions {
  private static final long MIN_LOG_BYTES = 16 << 20;
  private static final Duration DEFAULT_RETENTION = Duration.ofDays(7);
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);

  /**
   * Without {@code --follow}, a run starts no further copy of a snapshot that it can do without.
   */
  private static final Duration SNAPSHOT_TIMEOUT = Duration.ofMinutes(30);

  private static final Duration MAX_PRUNE_INTERVAL = Duration.ofMinutes(10);

  @Option(
      names = "--follow",
      description =
          "Keep an archive up to date, from which any time can be restored. Needs the admin role.")
  boolean isFollowing;

  @Option(
      names = "--keep",
      paramLabel = "DURATION",
      description =
          "How far back the archive can be restored. Older data is deleted. Default: 7d with --follow; without it, nothing is deleted.")
  @Nullable Duration keptDuration;

  @Option(
      names = "--snapshot-interval",
      paramLabel = "DURATION",
      description = "The longest time between two snapshots of a shard that changes. Default: 6h.")
  Duration snapshotInterval = Duration.ofHours(6);

  @Option(
      names = "--interval",
      paramLabel = "DURATION",
      description = "The time between two reads of the logs. Default: 500ms.")
  Duration interval = Duration.ofMillis(500);

  @Option(
      names = "--report-interval",
      paramLabel = "DURATION",
      description = "The time between two reports of the lag. Default: 10s.")
  Duration reportInterval = Duration.ofSeconds(10);

  /** Without {@code --follow}, returns once the archive can restore the time of this call. */
  void runArchiver(StoreOptions location, ClientOptions connection, OutputOptions output)
      throws IOException, InterruptedException {
    Duration retention = Objects.requireNonNullElse(keptDuration, DEFAULT_RETENTION);
    if (Stream.of(retention, snapshotInterval, interval, reportInterval)
        .anyMatch(duration -> duration.toMillis() < 10)) {
      throw output.createUsageError(
          "--keep, --snapshot-interval, --interval and --report-interval must be at least 10ms");
    }
    try (ObjectStore store = location.createStore();
        NodeClient client = connection.createBuilder().createNodeClient();
        RepeatedSteps steps = new RepeatedSteps(output)) {
      Supplier<Archiver> openArchiver =
          () ->
              new Archiver(
                  client::callNode,
                  connection.getAddresses(),
                  store,
                  steps.getTasks(),
                  new SecureRandom(),
                  System::currentTimeMillis,
                  new Archiver.Options(retention, snapshotInterval, MIN_LOG_BYTES),
                  cause -> printGapAlert(cause, output));
      Archiver archiver =
          isFollowing ? steps.retryStep("opening the archive", openArchiver) : openArchiver.get();
      steps.repeatWhileBehind("reading the logs", interval, archiver::copyLogs);
      steps.repeatStep("fetching the cluster map", POLL_INTERVAL, archiver::refreshMap);
      Set<Long> reportedStartsMs = ConcurrentHashMap.newKeySet();
      Runnable reportPeriods = () -> printPeriodAlerts(archiver, reportedStartsMs, output);
      LongSupplier getTimeMs = () -> archiver.isRestorable() ? archiver.getCompleteTimeMs() : 0;
      if (isFollowing) {
        steps.repeatStep("copying snapshots", POLL_INTERVAL, archiver::copySnapshots);
        steps.repeatStep("reporting", reportInterval, () -> steps.printLag(getTimeMs.getAsLong()));
        steps.repeatStep("checking the times", POLL_INTERVAL, reportPeriods);
        steps.repeatStep(
            "pruning",
            Collections.min(List.of(retention.dividedBy(10), MAX_PRUNE_INTERVAL)),
            () -> pruneArchive(archiver, steps));
        steps.awaitCompletion();
      } else {
        long deadlineNs = System.nanoTime() + SNAPSHOT_TIMEOUT.toNanos();
        steps.repeatStep(
            "copying snapshots", interval, () -> copyDueSnapshots(archiver, steps, deadlineNs));
        steps.awaitCompletion();
        if (keptDuration != null) {
          pruneArchive(archiver, steps);
        }
        reportPeriods.run();
        steps.printLag(getTimeMs.getAsLong());
      }
    }
  }

  /**
   * Finishes {@code steps} once the archive is current and has the snapshots that were due then.
   */
  private static void copyDueSnapshots(Archiver archiver, RepeatedSteps steps, long deadlineNs) {
    boolean isCurrent = archiver.hasCaughtUp() && archiver.isRestorable();
    if (isCurrent && System.nanoTime() - deadlineNs >= 0) {
      steps.printWarning("some due snapshots were not copied; the next run copies them");
      steps.finishSteps();
      return;
    }
    archiver.copySnapshots();
    if (isCurrent && !archiver.awaitsSnapshots()) {
      steps.finishSteps();
    }
  }

  /** Damage in the old part of an archive must not end its growth. */
  private static void pruneArchive(Archiver archiver, RepeatedSteps steps) {
    try {
      archiver.pruneArchive(System.currentTimeMillis());
    } catch (BulkException e) {
      steps.printWarning("pruning failed: " + e.getMessage());
    }
  }

  private static void printPeriodAlerts(
      Archiver archiver, Set<Long> reportedStartsMs, OutputOptions output) {
    for (Increment.Period period : archiver.listUncertainPeriods()) {
      if (reportedStartsMs.add(period.getStartMs())) {
        output
            .getErrorWriter()
            .printf(
                "ALERT: the times %s cannot be restored, because cluster time was wrong or unconfirmed. Check the clocks of the nodes and of this machine.%n",
                RepeatedTimes.describePeriod(period))
            .flush();
      }
    }
  }

  private static void printGapAlert(String cause, OutputOptions output) {
    output
        .getErrorWriter()
        .printf(
            "ALERT: the archive has a gap, because %s. A new chain starts; no later time can be restored until it has all snapshots.%n",
            cause)
        .flush();
  }
}
