package io.raftgraph.cli.bulk;

import com.fasterxml.jackson.annotation.JsonAutoDetect;
import io.raftgraph.protocol.v1.MutationResult;

/** Counts the rows whose result is final. Each such row is in exactly one count. */
@JsonAutoDetect(fieldVisibility = JsonAutoDetect.Visibility.ANY)
final class ImportTotals {
  long createdCount;
  long updatedCount;
  long unchangedCount;
  long rejectedCount;

  /** The rows that a dry run would have sent. */
  long validatedCount;

  void addOutcome(MutationResult.Outcome outcome) {
    switch (outcome) {
      case CREATED -> createdCount++;
      case UPDATED -> updatedCount++;
      case UNCHANGED -> unchangedCount++;
      default -> throw new IllegalArgumentException("a saved put has the outcome " + outcome);
    }
  }

  ImportTotals addCounts(ImportTotals other) {
    createdCount += other.createdCount;
    updatedCount += other.updatedCount;
    unchangedCount += other.unchangedCount;
    rejectedCount += other.rejectedCount;
    validatedCount += other.validatedCount;
    return this;
  }

  long getRowCount() {
    return createdCount + updatedCount + unchangedCount + rejectedCount + validatedCount;
  }
}
