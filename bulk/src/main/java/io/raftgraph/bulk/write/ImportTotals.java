package io.raftgraph.bulk.write;

import com.fasterxml.jackson.annotation.JsonAutoDetect;
import com.fasterxml.jackson.annotation.JsonIgnore;
import io.raftgraph.protocol.v1.MutationResult;

/** Counts the rows whose result is final. Each such row is in exactly one count. */
@JsonAutoDetect(fieldVisibility = JsonAutoDetect.Visibility.ANY)
public final class ImportTotals {
  public long createdCount;
  public long updatedCount;
  public long unchangedCount;
  public long rejectedCount;

  /** The rows that a dry run would have sent. */
  public long validatedCount;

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

  @JsonIgnore
  public long getRowCount() {
    return createdCount + updatedCount + unchangedCount + rejectedCount + validatedCount;
  }
}
