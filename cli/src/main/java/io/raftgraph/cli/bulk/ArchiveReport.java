package io.raftgraph.cli.bulk;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.raftgraph.bulk.archive.Archive;
import io.raftgraph.bulk.archive.ChainReader;
import io.raftgraph.bulk.archive.RepeatedTimes;
import io.raftgraph.bulk.archive.restore.RestorePoint;
import io.raftgraph.cli.common.OutputOptions;
import io.raftgraph.engine.archive.proto.Chain;
import io.raftgraph.engine.archive.proto.Increment;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Describes the times that an archive can restore, its gaps, and its uncertain times. */
final class ArchiveReport {
  private ArchiveReport() {}

  /** Returns the age of the latest restorable state, or {@link Long#MAX_VALUE} if there is none. */
  @CanIgnoreReturnValue
  static long printChains(Archive archive, OutputOptions output) throws IOException {
    List<Map<String, Object>> chains = new ArrayList<>();
    List<String> lines = new ArrayList<>();
    long lagMs = Long.MAX_VALUE;
    List<Increment.Period> periods = List.of();
    for (ChainReader reader : archive.listChains()) {
      Chain chain = reader.chain();
      Map<String, Object> fields = new TreeMap<>(Map.of("number", chain.getNumber()));
      if (!chain.getGapCause().isEmpty()) {
        fields.put("gap_cause", chain.getGapCause());
        lines.add(
            "Gap until %s: %s"
                .formatted(Instant.ofEpochMilli(chain.getStartTimeMs()), chain.getGapCause()));
      }
      RestorePoint.TimeRange range = RestorePoint.findRange(reader).orElse(null);
      String absence =
          chain.getIsAbandoned()
              ? "the cluster has given up its history"
              : "its first snapshots are missing";
      lines.add("Chain %d: %s".formatted(chain.getNumber(), range == null ? absence : range));
      if (range != null) {
        fields.put("earliest_time", Instant.ofEpochMilli(range.earliestMs()).toString());
        fields.put("latest_time", Instant.ofEpochMilli(range.getLatestMs()).toString());
        periods = RepeatedTimes.readAllPeriods(range.last()).listPeriods();
        lagMs = System.currentTimeMillis() - range.getLatestMs();
      }
      chains.add(fields);
    }
    Map<String, Object> fields = new TreeMap<>(Map.of("chains", chains));
    fields.put("uncertain_periods", periods.stream().map(ArchiveReport::toFields).toList());
    periods.forEach(
        period ->
            lines.add(
                "Not restorable %s: cluster time was wrong or unconfirmed."
                    .formatted(RepeatedTimes.describePeriod(period))));
    if (lagMs == Long.MAX_VALUE) {
      lines.add("No time can be restored yet.");
    } else {
      fields.put("lag_ms", lagMs);
      lines.add("The lag is %,d ms.".formatted(lagMs));
    }
    output.printFields(fields, () -> String.join(System.lineSeparator(), lines));
    return lagMs;
  }

  private static Map<String, String> toFields(Increment.Period period) {
    Map<String, String> fields = new TreeMap<>();
    fields.put("start_time", Instant.ofEpochMilli(period.getStartMs()).toString());
    if (period.getEndMs() != Long.MAX_VALUE) {
      fields.put("end_time", Instant.ofEpochMilli(period.getEndMs()).toString());
    }
    return fields;
  }
}
