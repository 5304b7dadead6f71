package io.raftgraph.bench.reconnect;

import io.raftgraph.bench.payments.Period;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The result of {@link ReconnectBenchmark}.
 *
 * @param resumeMaxMs the larger of {@code crashSilenceMaxMs} and {@code stormResumeMaxMs}
 * @param crashSilenceMaxMs the longest time after the crash in which any subscription got no
 *     message; for an idle shard this includes the wait for a heartbeat
 * @param stormResumeMaxMs from the storm's start until each consumer was refused or had a message
 *     from every shard
 * @param catchUpMs from the storm's start until all valid consumers had the changes before it; null
 *     if the run ended first
 * @param liveP99Ratio the larger ratio of {@code storm} to {@code steady}, for writes and risk
 *     checks
 * @param steady the period between crash and storm, with the node down as it is in the storm
 */
public record ReconnectReport(
    boolean passed,
    List<String> failedLimits,
    long resumeMaxMs,
    double liveP99Ratio,
    long violationCount,
    long crashSilenceMaxMs,
    long stormResumeMaxMs,
    @Nullable Long catchUpMs,
    int paymentsPerSecond,
    int consumerCount,
    int behindConsumerCount,
    int expiredConsumerCount,
    int snapshotConsumerCount,
    long seed,
    Period beforeCrash,
    Period crash,
    Period steady,
    Period storm,
    List<Double> writeP99MsBySecond,
    List<String> violations) {}
