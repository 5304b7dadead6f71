package io.raftgraph.testing.simulation;

import io.raftgraph.engine.shard.Replica;
import io.raftgraph.graph.schema.SchemaState;
import io.raftgraph.graph.schema.ShardSchema;
import io.raftgraph.graph.state.SystemValue;
import io.raftgraph.protocol.v1.Change;
import io.raftgraph.protocol.v1.Edge;
import io.raftgraph.protocol.v1.EdgeSchema;
import io.raftgraph.protocol.v1.Mutation;
import io.raftgraph.protocol.v1.Property;
import io.raftgraph.protocol.v1.Schema;
import io.raftgraph.protocol.v1.VertexId;
import io.raftgraph.protocol.v1.VertexSchema;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.raft.Entry;
import io.raftgraph.testing.history.PromiseViolation;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.LongStream;

/**
 * Checks at every commit that each stored vertex and edge half conforms to the accepted schema, and
 * that only an accepted schema refuses a write. It has its own definition of conformance, for
 * scalar values.
 */
final class SchemaChecker {
  private static final String PROMISE = "schema";

  /** The last put of each stored vertex and edge half. */
  private final Map<List<Object>, Change> putsByElement = new LinkedHashMap<>();

  private final NavigableMap<Long, Schema> schemasByVersion =
      new TreeMap<>(Map.of(0L, Schema.getDefaultInstance()));
  private final long[] revisionsByShard;
  private final Coverage coverage;
  private SchemaState state = SchemaState.INITIAL;
  private long acknowledgedVersion;

  SchemaChecker(int shardCount, Coverage coverage) {
    this.coverage = coverage;
    revisionsByShard = new long[shardCount];
  }

  /** Checks {@code entry}, which {@code replica} is the first to apply. */
  void checkCommit(Replica replica, Entry entry) {
    if (replica.isMetadataGroup()) {
      checkMetadata(replica);
      return;
    }
    CommitObserver.decodeChanges(entry).forEach(this::checkChange);
    SystemValue rules = replica.getState().getSystemValue(ShardSchema.KEY);
    if (rules != null) {
      revisionsByShard[replica.getShard()] = ShardSchema.decode(rules.bytes()).state().revision();
    }
  }

  /** Checks a successful apply of {@code schema}. */
  void checkAcknowledgement(Schema schema, long version) {
    if (!schema.equals(schemasByVersion.get(version))
        || LongStream.of(revisionsByShard).anyMatch(revision -> revision < version)) {
      throw new PromiseViolation(PROMISE, "not every shard has version", version, "as", schema);
    }
    acknowledgedVersion = Math.max(acknowledgedVersion, version);
  }

  long getAcknowledgedVersion() {
    return acknowledgedVersion;
  }

  /** Checks the refusal of {@code put}, which was sent after {@code minVersion} was enforced. */
  void checkRefusal(Mutation put, long minVersion) {
    if (schemasByVersion.tailMap(minVersion).values().stream()
        .allMatch(schema -> conforms(schema, put))) {
      throw new PromiseViolation(PROMISE, "no schema from version", minVersion, "refuses", put);
    }
  }

  /** Returns what keeps the cluster between two schemas, or an empty list. */
  List<String> findUnmetConditions() {
    return state.candidate() == null
            && LongStream.of(revisionsByShard).allMatch(revision -> revision == state.revision())
        ? List.of()
        : List.of("schema revision " + state.revision() + " is not decided or not in every shard");
  }

  private void checkMetadata(Replica replica) {
    for (SystemValue value : replica.getState().listSystemValues("schema/").values()) {
      SchemaState next = SchemaState.decode(new WireReader(value.bytes()));
      if (next.refusedRevision() != state.refusedRevision()) {
        coverage.increment("schema.refused");
      }
      if (next.version() != state.version()) {
        boolean isValidated = next.accepted().equals(state.candidate());
        coverage.increment(isValidated ? "schema.validated" : "schema.relaxed");
        schemasByVersion.put(next.version(), next.accepted().getMessage());
        putsByElement.values().forEach(this::checkPut);
      }
      state = next;
    }
  }

  private void checkChange(Change change) {
    Edge edge = change.getEdge();
    List<Object> element =
        change.hasEdge()
            ? List.of(
                change.getOperation().name().endsWith("IN_EDGE"),
                edge.getSource(),
                edge.getLabel(),
                edge.getTarget(),
                edge.getKey())
            : List.of(change.getVertex());
    if (change.hasAfter()) {
      checkPut(change);
      putsByElement.put(element, change);
    } else {
      putsByElement.remove(element);
    }
  }

  private void checkPut(Change change) {
    Schema schema = schemasByVersion.lastEntry().getValue();
    List<Property> properties = change.getAfter().getPropertiesList();
    Edge edge = change.getEdge();
    if (change.hasEdge()
        ? !conformsAsEdge(schema, edge.getLabel(), edge.getTarget(), properties)
        : !conformsAsVertex(schema, change.getVertex(), properties)) {
      throw new PromiseViolation(PROMISE, change, "is stored under", schema);
    }
  }

  private static boolean conforms(Schema schema, Mutation put) {
    return put.hasPutEdge()
        ? conformsAsEdge(
            schema,
            put.getPutEdge().getLabel(),
            put.getPutEdge().getTarget(),
            put.getPutEdge().getPropertiesList())
        : conformsAsVertex(
            schema, put.getPutVertex().getVertex(), put.getPutVertex().getPropertiesList());
  }

  private static boolean conformsAsVertex(Schema schema, VertexId id, List<Property> properties) {
    VertexSchema declared = schema.getVerticesMap().get(id.getLabel());
    return declared == null
        ? !schema.getStrict()
        : hasTypes(schema, declared.getPropertiesMap(), properties);
  }

  private static boolean conformsAsEdge(
      Schema schema, String label, VertexId target, List<Property> properties) {
    EdgeSchema declared = schema.getEdgesMap().get(label);
    return declared == null
        ? !schema.getStrict()
        : hasTypes(schema, declared.getPropertiesMap(), properties)
            && conformsAsVertex(schema, target, List.of());
  }

  private static boolean hasTypes(
      Schema schema, Map<String, String> typesByName, List<Property> properties) {
    return properties.stream()
        .allMatch(
            property -> {
              String type = typesByName.get(property.getName());
              return type == null
                  ? !schema.getStrict()
                  : property.getKindCase().name().equals(type.toUpperCase(Locale.ROOT) + "_VALUE");
            });
  }
}
