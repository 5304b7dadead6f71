package io.raftgraph.bulk.analysis;

import static io.raftgraph.bulk.input.InvalidRowException.quoteText;

import com.google.common.collect.Maps;
import io.raftgraph.bulk.BulkException;
import io.raftgraph.bulk.conversion.ImportSource;
import io.raftgraph.bulk.export.ExportSource;
import io.raftgraph.bulk.policy.Policies;
import io.raftgraph.bulk.policy.SchemaChanges;
import io.raftgraph.client.RaftGraphClient;
import io.raftgraph.protocol.RaftGraphException;
import io.raftgraph.protocol.v1.ApplySchemaRequest;
import io.raftgraph.protocol.v1.EdgeTtl;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.GetSchemaResponse;
import io.raftgraph.protocol.v1.MaintenanceServiceGrpc;
import io.raftgraph.protocol.v1.Schema;
import java.io.PrintWriter;
import java.util.Map;
import java.util.TreeMap;

/**
 * Adds the {@link Policies} of an import's exports to those of the cluster. It never replaces a
 * policy, and never sets a TTL that would delete stored edges at once.
 */
public final class PolicyImport {
  private static final String REMEDY = "add --skip-policies to import only the vertices and edges";

  private final Policies stored;
  private final boolean skipsExports;
  private Policies merged;

  public PolicyImport(Policies stored, boolean skipsExports) {
    this.stored = stored;
    this.skipsExports = skipsExports;
    merged = stored;
  }

  /** Throws if a policy of {@code export} differs from that of the cluster or an earlier export. */
  void addExport(ExportSource export) {
    Policies added = getAddedPolicies(export);
    Map<String, Long> ttlMsByLabel = new TreeMap<>(merged.ttlMsByLabel());
    added
        .ttlMsByLabel()
        .forEach(
            (label, ttlMs) -> {
              Long otherTtlMs = ttlMsByLabel.putIfAbsent(label, ttlMs);
              if (otherTtlMs != null && !otherTtlMs.equals(ttlMs)) {
                throw export
                    .file()
                    .createError(
                        "the label %s has a TTL of %d ms, but of %d ms in the cluster or an earlier export; %s"
                            .formatted(quoteText(label), ttlMs, otherTtlMs, REMEDY));
              }
            });
    if (added.hasSchema() && merged.hasSchema() && !added.schema().equals(merged.schema())) {
      throw export
          .file()
          .createError(
              "the schema differs from that of the cluster or an earlier export; " + REMEDY);
    }
    merged = new Policies(ttlMsByLabel, added.hasSchema() ? added.schema() : merged.schema());
  }

  Schema getSchema() {
    return merged.schema();
  }

  /** The edges of an export expire by its own TTLs as they would have in its cluster. */
  public ExpiryCheck createExpiryCheck(ImportSource source) {
    Map<String, Long> ownTtls =
        source instanceof ExportSource export ? getAddedPolicies(export).ttlMsByLabel() : Map.of();
    return new ExpiryCheck(
        Maps.filterKeys(merged.ttlMsByLabel(), label -> !ownTtls.containsKey(label)));
  }

  /** Precedes the rows, so that an interrupted import leaves no data without its TTL. */
  public void applyPolicies(RaftGraphClient client, PrintWriter errorOutput) {
    try {
      if (merged.hasSchema() && !stored.hasSchema()) {
        applySchema(client, errorOutput);
      }
      Maps.difference(merged.ttlMsByLabel(), stored.ttlMsByLabel())
          .entriesOnlyOnLeft()
          .forEach(
              (label, ttlMs) -> {
                client.call(
                    MaintenanceServiceGrpc.getSetEdgeTtlMethod(),
                    EdgeTtl.newBuilder().setLabel(label).setTtlMs(ttlMs).build());
                errorOutput.printf("Set the TTL of %s to %d ms.%n", quoteText(label), ttlMs);
              });
    } catch (RaftGraphException e) {
      if (e.getCode() != ErrorCode.PERMISSION_DENIED && e.getCode() != ErrorCode.CONDITION_FAILED) {
        throw e;
      }
      throw new BulkException(
          "the cluster refused the export's TTLs or schema, and no row was written: %s%n  Correct that, or %s"
              .formatted(e.getMessage(), REMEDY));
    }
  }

  private void applySchema(RaftGraphClient client, PrintWriter errorOutput) {
    GetSchemaResponse current = client.getSchema();
    if (!current.getSchema().equals(stored.schema())) {
      throw new BulkException("the cluster's schema has just changed; repeat the import");
    }
    SchemaChanges.sendSchema(
        client,
        ApplySchemaRequest.newBuilder()
            .setSchema(merged.schema())
            .setExpectedVersion(current.getVersion())
            .build(),
        errorOutput);
    errorOutput.println("Applied the export's schema.");
  }

  private Policies getAddedPolicies(ExportSource export) {
    return skipsExports ? Policies.NONE : export.getPolicies();
  }
}
