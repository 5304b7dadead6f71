package io.raftgraph.bulk.write;

import static io.raftgraph.bulk.input.InvalidRowException.quoteText;

import io.raftgraph.bulk.BulkException;
import io.raftgraph.bulk.input.InvalidRowException;
import io.raftgraph.bulk.lookup.DerivedKeys;
import io.raftgraph.bulk.stored.EdgeSearch;
import io.raftgraph.client.RaftGraphClient;
import io.raftgraph.protocol.v1.MaintenanceServiceGrpc;
import io.raftgraph.protocol.v1.RecordImportBatchRequest;
import io.raftgraph.protocol.v1.RecordImportBatchResponse;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Records the batch of an import's keyless rows in the cluster.
 *
 * @param batch null if the command names none
 */
public record BatchRecorder(
    RaftGraphClient client, EdgeSearch edges, @Nullable String batch, boolean usesSecret) {
  /** Throws if the rows with {@code label} need a batch name and have none. */
  public void recordBatch(String label, long fingerprint) {
    RecordImportBatchResponse response = sendRequest(label, fingerprint);
    if (!response.getAccepted()) {
      throw new BulkException(describeRefusal(label, response.getBatchesList()));
    }
  }

  private RecordImportBatchResponse sendRequest(String label, long fingerprint) {
    return client.call(
        MaintenanceServiceGrpc.getRecordImportBatchMethod().toBuilder().setSafe(true).build(),
        RecordImportBatchRequest.newBuilder()
            .setLabel(label)
            .setBatch(Objects.requireNonNullElse(batch, ""))
            .setUsesSecret(usesSecret)
            .setFingerprint(fingerprint | 1)
            .setLabelHasEdges(batch == null && edges.hasEdges(label))
            .build());
  }

  private static String describeRefusal(String label, List<String> batches) {
    return """
        the label %s %s, and rows without a key do not show whether they are stored. Nothing was written.
          If all rows are new edges, add --batch with a new name, such as today's date.
          If the files overlap an earlier import, add --batch with its name; equal rows are then stored once.
          That name is %s if the import had no --batch, or %s if release 0.1.0, 0.2.0 or 0.3.0 ran it."""
        .formatted(
            quoteText(label),
            batches.isEmpty()
                ? "already has edges"
                : "already has other imports (newest batches: %s)"
                    .formatted(
                        String.join(
                            ", ", batches.stream().map(InvalidRowException::quoteText).toList())),
            DerivedKeys.DEFAULT_BATCH,
            DerivedKeys.LEGACY_BATCH);
  }
}
