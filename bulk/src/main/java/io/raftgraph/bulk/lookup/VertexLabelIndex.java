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

  /** Returns null if {@code id} is unknown, or is the key of several stored vertices. */
  public @Nullable String findLabel(String idSpace, String id) {
    byte[] label = labels.findFirstValue((hasStoredVertices ? "" : idSpace) + SEPARATOR + id);
    return label == null || (hasStoredVertices && isRepeated(id)) ? null : new String(label, UTF_8);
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
