package io.raftgraph.bulk.stored;

import com.google.common.base.CharMatcher;
import io.raftgraph.protocol.v1.VertexId;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/** Finds a numeric key that is stored only with another number of leading zeros. */
public final class LeadingZeros {
  private static final int MAX_CHECKED_KEY_COUNT = 32;
  private static final int MAX_ZERO_COUNT = 12;

  /** Longer numbers are not account or card numbers, and padded they might be invalid keys. */
  private static final int MAX_DIGIT_COUNT = 40;

  /** {@code vertex} is not stored, and the one with its label and {@code storedKey} is. */
  public record Mismatch(VertexId vertex, String storedKey) {}

  private LeadingZeros() {}

  /** Checks only the first of {@code vertices}, whose keys are all digits. */
  public static Optional<Mismatch> findMismatch(List<VertexId> vertices, StoredGraph graph) {
    List<VertexId> checked =
        vertices.stream()
            .filter(
                vertex ->
                    vertex.getKey().length() <= MAX_DIGIT_COUNT
                        && StoredGraph.isValidLabel(vertex.getLabel()))
            .limit(MAX_CHECKED_KEY_COUNT)
            .toList();
    List<Mismatch> candidates =
        graph.selectVertices(checked, vertex -> vertex, false).stream()
            .flatMap(
                vertex -> {
                  String number = CharMatcher.is('0').trimLeadingFrom(vertex.getKey());
                  return IntStream.rangeClosed(number.isEmpty() ? 1 : 0, MAX_ZERO_COUNT)
                      .mapToObj(zeroCount -> new Mismatch(vertex, "0".repeat(zeroCount) + number));
                })
            .filter(candidate -> !candidate.storedKey.equals(candidate.vertex.getKey()))
            .toList();
    return graph
        .selectVertices(
            candidates,
            candidate -> candidate.vertex.toBuilder().setKey(candidate.storedKey).build(),
            true)
        .stream()
        .findFirst();
  }
}
