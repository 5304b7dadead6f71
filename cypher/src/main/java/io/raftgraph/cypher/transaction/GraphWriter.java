package io.raftgraph.cypher.transaction;

import static io.raftgraph.cypher.value.Null.NULL;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElseGet;

import io.raftgraph.cypher.budget.Budget;
import io.raftgraph.cypher.error.CypherException;
import io.raftgraph.cypher.error.ErrorKind;
import io.raftgraph.cypher.graph.DataMapping;
import io.raftgraph.cypher.graph.Expansion;
import io.raftgraph.cypher.graph.SchemaName;
import io.raftgraph.cypher.graph.UnchangedEdges;
import io.raftgraph.cypher.graph.Vertex;
import io.raftgraph.cypher.value.Edge;
import io.raftgraph.cypher.value.EdgeId;
import io.raftgraph.cypher.value.ValueType;
import io.raftgraph.cypher.value.VertexId;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Applies one statement's writes to the transaction's buffer, in Cypher's data mapping. */
public final class GraphWriter {
  private static final long SHARD_VERSION_BYTES = 64;

  private final GraphReader reader;
  private final WriteBuffer buffer;
  private final StoredGraph graph;
  private final ReadValidator validator;
  private final RandomGenerator random;
  private final long defaultTimestampMs;
  private final Budget budget;
  private long verticesCreated;
  private long verticesDeleted;
  private long edgesCreated;
  private long edgesDeleted;
  private long propertiesSet;
  private long labelsAdded;

  GraphWriter(
      GraphReader reader,
      WriteBuffer buffer,
      RandomGenerator random,
      long defaultTimestampMs,
      Budget budget) {
    this.reader = reader;
    this.graph = reader.getStoredGraph();
    this.validator = reader.getValidator();
    this.buffer = buffer;
    this.random = random;
    this.defaultTimestampMs = defaultTimestampMs;
    this.budget = budget;
  }

  public UpdateCounters getCounters() {
    return new UpdateCounters(
        verticesCreated, verticesDeleted, edgesCreated, edgesDeleted, propertiesSet, labelsAdded);
  }

  /**
   * {@code merging} is true for a {@code MERGE} that found no match, if nothing depends on that.
   * Without a key in {@code properties}, the vertex takes {@code freeKey}, or else a random one.
   */
  public VertexId createVertex(
      String label, Map<String, Object> properties, boolean merging, @Nullable String freeKey) {
    String key = getGivenKey(properties);
    VertexId id =
        reader.toCurrent(
            new VertexId(
                label, key != null ? key : requireNonNullElseGet(freeKey, this::generateKey)));
    Vertex existing = key == null ? null : reader.findVertex(id);
    checkVertex(id, existing);
    if (existing != null) {
      throw createDuplicateError("node", label);
    }
    if (buffer.isDeleted(id)) {
      if (requireNonNull(buffer.vertices.get(id)).storedVersion != 0) {
        throw CypherException.createUnsupported(
            "Deleting a node and creating it again in one transaction", null);
      }
      graph.incarnations().endIncarnation(id);
      id = reader.toCurrent(id);
    }
    putVertex(id, 0, Map.of(), properties, false).merged = merging && isKeyOnly(properties);
    verticesCreated++;
    propertiesSet += key == null ? 0 : 1;
    labelsAdded += DataMapping.getLabels(id).size();
    return id;
  }

  /**
   * Like {@link #createVertex}. {@code freeKey} is not read again, so that a concurrent creation of
   * that edge is a conflict.
   */
  public Edge createEdge(
      VertexId source,
      String label,
      VertexId target,
      Map<String, Object> properties,
      @Nullable String freeKey) {
    reader.requireNotDeleted(source);
    reader.requireNotDeleted(target);
    String key = getGivenKey(properties);
    EdgeId id =
        new EdgeId(
            source,
            label,
            target,
            key != null ? key : requireNonNullElseGet(freeKey, this::generateKey));
    Edge existing =
        key == null || key.equals(freeKey) ? null : reader.findEdges(List.of(id)).get(id);
    checkEdge(id, existing);
    if (existing != null) {
      throw createDuplicateError("relationship between these nodes", label);
    }
    if (buffer.edges.containsKey(id)) {
      graph.incarnations().endIncarnation(id);
    }
    edgesCreated++;
    propertiesSet += key == null ? 0 : 1;
    Object timestamp = properties.getOrDefault(DataMapping.TIMESTAMP, NULL);
    WriteBuffer.EdgeChange change = putEdge(id, 0, Map.of(), properties, false);
    change.timestampMs = timestamp == NULL ? defaultTimestampMs : toTimestamp(timestamp);
    // Without a timestamp, the put would keep that of a stored edge that it replaces.
    change.timestampFixed = timestamp != NULL || change.storedVersion != 0;
    return requireNonNull(buffer.findEdge(id));
  }

  /**
   * Sets {@code properties}, of which a null removes one. {@code replace} removes all others except
   * the key and the timestamp.
   */
  public void setProperties(Object element, Map<String, Object> properties, boolean replace) {
    Object key = reader.getProperty(element, DataMapping.KEY);
    if (!properties.getOrDefault(DataMapping.KEY, key).equals(key)) {
      throw new CypherException(
          ErrorKind.CONSTRAINT_VIOLATION,
          "The property key identifies a node or relationship, and cannot change");
    }
    if (element instanceof Edge edge) {
      Edge current = reader.getCurrent(edge);
      checkEdge(edge.id(), current);
      Object timestamp = properties.get(DataMapping.TIMESTAMP);
      WriteBuffer.EdgeChange change =
          putEdge(edge.id(), current.version(), current.properties(), properties, replace);
      change.timestampMs = timestamp == null ? current.timestampMs() : toTimestamp(timestamp);
      change.timestampFixed |= timestamp != null;
    } else {
      Vertex current = requireVertex((VertexId) element);
      var _ = putVertex(current.id(), current.version(), current.properties(), properties, replace);
    }
  }

  /** Follows the creation of the elements of {@code guard}. */
  public void addGuard(MergeGuard guard) {
    buffer.addGuard(guard);
  }

  public void deleteEdge(Edge edge) {
    Edge current = reader.findCurrent(edge);
    if (current != null) {
      checkEdge(edge.id(), current);
      validator.markDeleted(edge.id());
      buffer.putEdge(edge.id(), current.version(), null, estimateBytes(edge.id().key(), Map.of()));
      edgesDeleted++;
    }
  }

  /** Without {@code detach}, the commit fails unless the vertex's edges are deleted by then. */
  public void deleteVertex(VertexId id, boolean detach) {
    if (graph.incarnations().hasEnded(id)) {
      return;
    }
    long storedVersion = 0;
    if (!buffer.isDeleted(id)) {
      storedVersion = requireVertex(id).version();
      verticesDeleted++;
    }
    WriteBuffer.VertexChange change =
        buffer.putVertex(id, storedVersion, null, estimateBytes(id.key(), Map.of()));
    if (detach && !change.detached) {
      UnchangedEdges condition = detachEdges(id);
      change.unchangedEdges = condition;
      buffer.putVertex(
          id,
          storedVersion,
          null,
          change.estimatedBytes
              + (condition == null
                  ? 0
                  : SHARD_VERSION_BYTES * condition.maxVersionsByShard().size()));
      change.detached = true;
      // A vertex of the same identity that is created later must not have these edges.
      for (EdgeId edge : buffer.getWrittenEdges(id)) {
        buffer.putEdge(edge, 0, null, 0);
      }
    }
  }

  /** Counts the edges of {@code id} as deleted, and returns the condition on them, if any. */
  private @Nullable UnchangedEdges detachEdges(VertexId id) {
    Detachment detachment = new Detachment(id, graph, buffer, validator);
    reader.expandUnrecorded(
        detachment.createExpansion(),
        new GraphReader.EdgeVisitor() {
          @Override
          public void beginPage(List<Expansion.Match> matches, int firstSourceIndex) {
            matches.forEach(match -> detachment.addEdge(match.edge()));
          }

          @Override
          public void visitEdge(int sourceIndex, Edge edge) {
            edgesDeleted++;
          }
        });
    return detachment.finishCondition();
  }

  /** Only the first write of an element is checked, because later reads see the buffer. */
  private void checkVertex(VertexId id, @Nullable Vertex stored) {
    if (!buffer.vertices.containsKey(id)) {
      validator.checkVertex(id, stored);
    }
  }

  private void checkEdge(EdgeId id, @Nullable Edge stored) {
    if (!buffer.edges.containsKey(id)) {
      validator.checkEdge(id, stored);
    }
  }

  private static boolean isKeyOnly(Map<String, Object> properties) {
    return properties.keySet().stream().allMatch(DataMapping.KEY::equals);
  }

  private Vertex requireVertex(VertexId id) {
    reader.requireNotDeleted(id);
    Vertex vertex = reader.findVertex(id);
    if (vertex == null) {
      throw new CypherException(
          ErrorKind.WRITE_CONFLICT, "Another transaction has deleted a node that this one writes");
    }
    checkVertex(id, vertex);
    return vertex;
  }

  private WriteBuffer.VertexChange putVertex(
      VertexId id,
      long version,
      Map<String, Object> current,
      Map<String, Object> properties,
      boolean replace) {
    Map<String, Object> stored =
        graph
            .graph()
            .convertProperties(
                SchemaName.Kind.VERTEX_LABEL,
                id.label(),
                mergeProperties(current, properties, replace, Set.of(DataMapping.KEY)));
    return buffer.putVertex(id, version, stored, estimateBytes(id.key(), stored));
  }

  private WriteBuffer.EdgeChange putEdge(
      EdgeId id,
      long version,
      Map<String, Object> current,
      Map<String, Object> properties,
      boolean replace) {
    Map<String, Object> stored =
        graph
            .graph()
            .convertProperties(
                SchemaName.Kind.EDGE_LABEL,
                id.label(),
                mergeProperties(
                    current, properties, replace, Set.of(DataMapping.KEY, DataMapping.TIMESTAMP)));
    return buffer.putEdge(id, version, stored, estimateBytes(id.key(), stored));
  }

  /**
   * Stored properties with {@code reservedNames} are invisible in Cypher, so nothing removes them.
   */
  private Map<String, Object> mergeProperties(
      Map<String, Object> current,
      Map<String, Object> changes,
      boolean replace,
      Set<String> reservedNames) {
    Map<String, Object> stored = new TreeMap<>(current);
    if (replace) {
      stored.keySet().removeIf(name -> !reservedNames.contains(name) && !changes.containsKey(name));
    }
    propertiesSet += current.size() - stored.size();
    changes.forEach(
        (name, value) -> {
          if (reservedNames.contains(name)) {
            return;
          }
          if (value == NULL) {
            propertiesSet += stored.remove(name) == null ? 0 : 1;
          } else {
            StorableValues.checkProperty(name, value);
            stored.put(name, value);
            propertiesSet++;
          }
        });
    return stored;
  }

  private long toTimestamp(Object value) {
    if (!(value instanceof Long timestampMs)) {
      throw new CypherException(
          ErrorKind.TYPE_ERROR,
          "A relationship's timestamp_ms must be an Integer, such as datetime().epochMillis, but was "
              + ValueType.of(value));
    }
    propertiesSet++;
    return timestampMs;
  }

  private static @Nullable String getGivenKey(Map<String, Object> properties) {
    Object value = properties.getOrDefault(DataMapping.KEY, NULL);
    if (value == NULL) {
      return null;
    }
    if (!(value instanceof String key)) {
      throw new CypherException(
          ErrorKind.TYPE_ERROR, "The property key must be a String but was " + ValueType.of(value));
    }
    if (DataMapping.toKeyValue(key) == NULL) {
      throw new CypherException(
          ErrorKind.ARGUMENT_ERROR,
          "The property key cannot be empty, or start with " + DataMapping.GENERATED_KEY_PREFIX);
    }
    StorableValues.checkProperty(DataMapping.KEY, key);
    return key;
  }

  private String generateKey() {
    return DataMapping.GENERATED_KEY_PREFIX
        + HexFormat.of().toHexDigits(random.nextLong())
        + HexFormat.of().toHexDigits(random.nextLong());
  }

  private long estimateBytes(String key, Map<String, Object> properties) {
    return key.length() + budget.estimateBytes(properties);
  }

  private static CypherException createDuplicateError(String element, String label) {
    return new CypherException(
        ErrorKind.CONSTRAINT_VIOLATION,
        "A "
            + element
            + " with the label "
            + CypherException.quote(label)
            + " and the same key already exists");
  }
}
