package io.raftgraph.engine.runtime;

import io.micrometer.core.instrument.Counter;
import io.raftgraph.protocol.Errors;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.ErrorDetail;
import io.raftgraph.protocol.v1.Problem;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The damaged files and unexpected exceptions that a node has survived, for its log, its metrics
 * and {@code status}. Only work that changes no replicated state may continue after one, such as a
 * read or a background scan. Thread-safe.
 */
public final class NodeFailures {
  public static final String COUNTER_NAME = "raftgraph.internal.errors";

  private static final Logger LOG = LoggerFactory.getLogger(NodeFailures.class);

  /** A task's stack trace is logged at most once per interval. */
  private static final long LOG_INTERVAL_NS = TimeUnit.SECONDS.toNanos(10);

  /** A task is listed for this long after its last failure. */
  private static final long RETENTION_NS = TimeUnit.HOURS.toNanos(1);

  private static final int MAX_LISTED_PATHS = 8;

  private static final class TaskFailures {
    String exceptionName = "";
    long count;
    long lastFailureNs;
    long nextLogNs;
  }

  /** A failed copy is listed for this long after its retry was due. */
  private static final long COPY_RETENTION_NS = TimeUnit.MINUTES.toNanos(1);

  private record CopyFailure(String reason, long expiryNs) {}

  private final int nodeId;
  private final Platform platform;
  private final Counter counter;
  private final Counter damageCounter;
  private final SequencedMap<String, Long> damageTimeNsByPath = new LinkedHashMap<>();
  private final Map<String, TaskFailures> failuresByTask = new TreeMap<>();
  private final Map<Integer, CopyFailure> copyFailuresByShard = new TreeMap<>();

  NodeFailures(int nodeId, Platform platform) {
    this.nodeId = nodeId;
    this.platform = platform;
    this.counter = platform.getMeterRegistry().counter(COUNTER_NAME);
    this.damageCounter = platform.getMeterRegistry().counter("raftgraph.damaged.files");
  }

  /** Records that {@code path} in the data directory is corrupt, unreadable or incomplete. */
  public synchronized void recordDamage(String path) {
    if (damageTimeNsByPath.putLast(path, platform.getMonotonicTimeNs()) == null) {
      damageCounter.increment();
    }
    if (damageTimeNsByPath.size() > MAX_LISTED_PATHS) {
      damageTimeNsByPath.pollFirstEntry();
    }
  }

  /**
   * Records that {@code cause} ended {@code task}, and returns the {@code INTERNAL} error for its
   * client. Only the log shows the message of {@code cause}, which may contain users' data.
   *
   * @param task a noun phrase from a bounded set, such as "a read of shard 3"
   */
  public synchronized ErrorDetail recordFailure(String task, Throwable cause) {
    counter.increment();
    TaskFailures failures = failuresByTask.computeIfAbsent(task, _ -> new TaskFailures());
    failures.exceptionName = cause.getClass().getSimpleName();
    failures.count++;
    failures.lastFailureNs = platform.getMonotonicTimeNs();
    if (failures.lastFailureNs >= failures.nextLogNs) {
      failures.nextLogNs = failures.lastFailureNs + LOG_INTERVAL_NS;
      LOG.error("An internal error ended {} (failure {})", task, failures.count, cause);
    }
    return Errors.createDetail(
        ErrorCode.INTERNAL,
        "%s failed with %s; the log of node %d has the stack trace"
            .formatted(task, failures.exceptionName, nodeId));
  }

  /** Records that the node could not store data of {@code shard} that it copies from its peers. */
  public synchronized void recordCopyFailure(int shard, Exception cause, long retryDelayNs) {
    // Only the message of an I/O error is known to contain no users' data.
    String reason =
        cause.getCause() instanceof IOException ioError
            ? ioError.toString()
            : cause.getClass().getSimpleName();
    long expiryNs = platform.getMonotonicTimeNs() + retryDelayNs + COPY_RETENTION_NS;
    if (copyFailuresByShard.put(shard, new CopyFailure(reason, expiryNs)) == null) {
      LOG.warn("Cannot store a copy of shard {}: {}", shard, cause.toString());
    }
  }

  public synchronized void clearCopyFailure(int shard) {
    copyFailuresByShard.remove(shard);
  }

  /** Returns the tasks that failed, and the damage that was found, within the last hour. */
  synchronized List<Problem> listProblems() {
    long nowNs = platform.getMonotonicTimeNs();
    List<Problem> problems = new ArrayList<>(listFailedTasks(nowNs));
    damageTimeNsByPath.values().removeIf(timeNs -> nowNs - timeNs > RETENTION_NS);
    if (!damageTimeNsByPath.isEmpty()) {
      problems.add(
          Problem.newBuilder()
              .setSeverity(Problem.Severity.WARNING)
              .setDescription(
                  "Node %d found damaged or unreadable data in %s."
                      .formatted(nodeId, String.join(", ", damageTimeNsByPath.keySet())))
              .setRemedy("Check the node's disk. The data is repaired from other replicas.")
              .build());
    }
    copyFailuresByShard.values().removeIf(failure -> failure.expiryNs() <= nowNs);
    copyFailuresByShard.forEach(
        (shard, failure) ->
            problems.add(
                Problem.newBuilder()
                    .setSeverity(Problem.Severity.WARNING)
                    .setDescription(
                        "Node %d cannot store its copy of shard %d: %s."
                            .formatted(nodeId, shard, failure.reason()))
                    .setRemedy(
                        "Free space on the node's disk, or check the disk. The copy is retried.")
                    .build()));
    return problems;
  }

  private List<Problem> listFailedTasks(long nowNs) {
    failuresByTask.values().removeIf(failures -> nowNs - failures.lastFailureNs > RETENTION_NS);
    return failuresByTask.entrySet().stream()
        .map(
            entry ->
                Problem.newBuilder()
                    .setSeverity(Problem.Severity.WARNING)
                    .setDescription(
                        "Node %d: %s failed with %s %d s ago (failure count: %d)."
                            .formatted(
                                nodeId,
                                entry.getKey(),
                                entry.getValue().exceptionName,
                                TimeUnit.NANOSECONDS.toSeconds(
                                    nowNs - entry.getValue().lastFailureNs),
                                entry.getValue().count))
                    .setRemedy("Report this defect with the stack trace from the node's log.")
                    .build())
        .toList();
  }
}
