package io.raftgraph.bulk.lookup;

import static io.raftgraph.bulk.input.InvalidRowException.quoteText;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.raftgraph.bulk.BulkException;
import io.raftgraph.bulk.input.InvalidRowException;
import io.raftgraph.protocol.v1.VertexId;
import java.io.Closeable;
import java.io.IOException;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Maps the ids of Neptune and Neo4j vertex files to their labels, which edge files omit. After
 * {@link #buildTable} it is immutable and thread-safe.
 */
public final class VertexLabelIndex implements Closeable {
  /** No id space contains this character. */
  private static final char SEPARATOR = ')';

  private final MappedMultimap labels = new MappedMultimap();
  private final Set<String> idSpaces = new LinkedHashSet<>();

  /** Whether the entries come from a cluster, which knows no id spaces. */
  private boolean hasStoredVertices;

  VertexLabelIndex() throws IOException {}

  /** The first label of an id wins. */
  public void addVertex(String idSpace, String id, String label) {
    idSpaces.add(idSpace);
    labels.addEntry(idSpace + SEPARATOR + id, label.getBytes(UTF_8));
  }

  public void addStoredVertex(VertexId vertex) {
    hasStoredVertices = true;
    addVertex("", vertex.getKey(), vertex.getLabel());
  }

  public boolean hasStoredVertices() {
    return hasStoredVertices;
  }

  /** Throws if the rows of two id spaces would become one vertex. */
  public void buildTable() throws IOException {
    labels.buildTable();
    if (idSpaces.size() > 1) {
      labels.forEachEntry(
          (key, label) ->
              checkIdSpaces(key.substring(key.indexOf(SEPARATOR) + 1), new String(label, UTF_8)));
    }
  }

  /** Returns the label that the vertex files give to {@code id}, or null. */
  public @Nullable String findLabel(String idSpace, String id) {
    byte[] label = labels.findFirstValue(idSpace + SEPARATOR + id);
    return label == null ? null : new String(label, UTF_8);
  }

  /**
   * Returns the label of the only stored vertex with {@code key} that is in {@code idSpace}, or
   * null. The cluster has no id spaces, so a vertex is in the empty one and in that of its label.
   */
  public @Nullable String findStoredLabel(String idSpace, String key) {
    List<String> matches =
        labels
            .streamValues(SEPARATOR + key)
            .map(label -> new String(label, UTF_8))
            .filter(label -> idSpace.isEmpty() || idSpace.equalsIgnoreCase(label))
            .toList();
    return matches.size() == 1 ? matches.getFirst() : null;
  }

  /** Returns whether a vertex file has {@code id} with {@code label} in a named id space. */
  public boolean isInNamedSpace(String id, String label) {
    return idSpaces.stream()
        .anyMatch(space -> !space.isEmpty() && label.equals(findLabel(space, id)));
  }

  public boolean hasRepeatedId() {
    return labels.hasRepeatedKey();
  }

  /** Returns whether {@code id} occurs more than once without an id space. */
  public boolean isRepeated(String id) {
    return hasRepeatedId() && labels.isRepeated(SEPARATOR + id);
  }

  @Override
  public void close() throws IOException {
    labels.close();
  }

  private void checkIdSpaces(String id, String label) {
    List<String> spaces =
        idSpaces.stream().filter(space -> label.equals(findLabel(space, id))).toList();
    if (spaces.size() > 1) {
      throw new BulkException(
          "the id %s has the label %s in the id spaces %s, so its rows would become one vertex; add --prefix-id-spaces"
              .formatted(
                  quoteText(id),
                  quoteText(label),
                  spaces.stream().map(InvalidRowException::quoteText).toList()));
    }
  }
}
