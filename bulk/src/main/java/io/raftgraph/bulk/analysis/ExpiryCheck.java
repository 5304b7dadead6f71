package io.raftgraph.bulk.analysis;

import static io.raftgraph.bulk.input.InvalidRowException.quoteText;

import io.raftgraph.bulk.conversion.ConversionPipeline;
import io.raftgraph.bulk.conversion.ConvertedRow;
import io.raftgraph.bulk.conversion.TableSource;
import io.raftgraph.bulk.input.InvalidRowException;
import io.raftgraph.bulk.stored.StoredGraph;
import io.raftgraph.graph.mutation.MutationView;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.protocol.v1.PutEdge;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Keeps an import from writing edges that a TTL would delete at once. */
public final class ExpiryCheck {
  private final Map<Slice, Long> ttlsByLabel = new HashMap<>();

  ExpiryCheck(Map<String, Long> ttlMsByLabel) {
    ttlMsByLabel.forEach((label, ttlMs) -> ttlsByLabel.put(Slice.of(label), ttlMs));
  }

  /**
   * Throws an {@link InvalidRowException} if the timestamp of {@code mutation} has expired.
   * Thread-safe.
   */
  public void checkTimestamp(MutationView mutation) {
    if (ttlsByLabel.isEmpty() || !mutation.hasTimestamp || mutation.keepsTimestamp) {
      return;
    }
    Long ttlMs = ttlsByLabel.get(mutation.label);
    if (ttlMs != null && mutation.timestampMs < System.currentTimeMillis() - ttlMs) {
      throw new InvalidRowException(
          "the timestamp %s is older than the label's TTL of %d ms, so the edge would be deleted at once"
              .formatted(Instant.ofEpochMilli(mutation.timestampMs), ttlMs));
    }
  }

  /**
   * Refuses a {@code source} without timestamps unless all its edges that have a TTL are stored.
   */
  void checkMissingTimestamps(TableSource source, StoredGraph graph) {
    if (!ttlsByLabel.isEmpty() && source.lacksTimestamps()) {
      ConversionPipeline.convertRows(source, 0, _ -> {}, rows -> requireStoredEdges(rows, graph));
    }
  }

  private void requireStoredEdges(List<ConvertedRow> rows, StoredGraph graph) {
    List<ConvertedRow.Accepted> expiring = new ArrayList<>();
    for (ConvertedRow row : rows) {
      if (row instanceof ConvertedRow.Accepted accepted
          && ttlsByLabel.containsKey(Slice.of(decodeEdge(accepted).getLabel()))) {
        expiring.add(accepted);
      }
    }
    int storedCount =
        (int)
            graph
                .streamExistence(expiring.stream().map(ExpiryCheck::decodeEdge))
                .takeWhile(exists -> exists)
                .count();
    if (storedCount < expiring.size()) {
      ConvertedRow.Accepted row = expiring.get(storedCount);
      throw row.file()
          .createError(
              row.line(),
              "the label %s has a TTL, which would delete this new edge at once because its timestamp is 0; add --timestamp COLUMN"
                  .formatted(quoteText(decodeEdge(row).getLabel())));
    }
  }

  private static PutEdge decodeEdge(ConvertedRow.Accepted row) {
    return row.decodeMutation().getPutEdge();
  }
}
