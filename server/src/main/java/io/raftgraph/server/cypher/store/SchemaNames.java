package io.raftgraph.server.cypher.store;

import io.raftgraph.cypher.budget.Budget;
import io.raftgraph.cypher.error.CypherException;
import io.raftgraph.cypher.error.ErrorKind;
import io.raftgraph.cypher.graph.DataMapping;
import io.raftgraph.cypher.graph.SchemaName;
import io.raftgraph.graph.schema.CompiledSchema;
import io.raftgraph.graph.schema.ElementChecker;
import io.raftgraph.graph.schema.ElementKind;
import io.raftgraph.graph.schema.IntegerWidening;
import io.raftgraph.graph.schema.LabelSchema;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.protocol.PropertyType;
import io.raftgraph.protocol.v1.GetSchemaRequest;
import io.raftgraph.protocol.v1.GetSchemaResponse;
import io.raftgraph.protocol.v1.Schema;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Applies the schema to a statement's names and values, as to those of native requests. */
record SchemaNames(NativeApi api, ReadClient client) {
  /** A refusal is final, so the metadata group confirms the schema first. */
  void checkNames(Set<SchemaName> names, Budget budget) {
    if (findViolation(names, api.getCachedSchema()) != null) {
      String violation = findViolation(names, new CompiledSchema(readSchema(budget)));
      if (violation != null) {
        throw new CypherException(ErrorKind.SEMANTIC_ERROR, "The " + violation);
      }
    }
  }

  @Nullable List<String> findDeclaredLabels(SchemaName.Kind kind, Budget budget) {
    Schema schema = readSchema(budget);
    Set<String> labels =
        kind == SchemaName.Kind.EDGE_LABEL
            ? schema.getEdgesMap().keySet()
            : schema.getVerticesMap().keySet();
    return schema.getStrict()
        ? labels.stream().filter(label -> !label.equals(DataMapping.NO_LABEL)).toList()
        : null;
  }

  /** Returns {@code properties} with doubles where the cached schema declares them. */
  Map<String, Object> widenIntegers(
      SchemaName.Kind labelKind, String label, Map<String, Object> properties) {
    ElementKind kind =
        labelKind == SchemaName.Kind.EDGE_LABEL ? ElementKind.EDGE : ElementKind.VERTEX;
    LabelSchema declared = api.getCachedSchema().findLabel(kind, Slice.of(label));
    if (declared == null) {
      return properties;
    }
    Map<String, Object> widened = new TreeMap<>(properties);
    widened.replaceAll(
        (name, value) -> {
          PropertyType type = declared.findType(Slice.of(name));
          if (type == PropertyType.DOUBLE_LIST && value instanceof List<?> list) {
            return list.stream().map(SchemaNames::widenInteger).toList();
          }
          return type == PropertyType.DOUBLE ? widenInteger(value) : value;
        });
    return widened;
  }

  private static Object widenInteger(Object value) {
    return value instanceof Long integer && IntegerWidening.isExact(integer)
        ? Double.valueOf(integer.doubleValue())
        : value;
  }

  private Schema readSchema(Budget budget) {
    byte[] response = client.read(GetSchemaRequest.getDefaultInstance(), budget);
    return Messages.parseResponse(response, GetSchemaResponse.parser()).getSchema();
  }

  private static @Nullable String findViolation(Set<SchemaName> names, CompiledSchema schema) {
    if (!schema.isStrict()) {
      return null;
    }
    ElementChecker checker = new ElementChecker(schema);
    for (SchemaName name : names) {
      Slice text = Slice.of(name.name());
      String violation =
          switch (name.kind()) {
            case VERTEX_LABEL -> checker.checkLabel(ElementKind.VERTEX, text);
            case EDGE_LABEL -> checker.checkLabel(ElementKind.EDGE, text);
            case VERTEX_PROPERTY -> checker.checkPropertyName(ElementKind.VERTEX, text);
            case EDGE_PROPERTY -> checker.checkPropertyName(ElementKind.EDGE, text);
          };
      if (violation != null) {
        return violation;
      }
    }
    return null;
  }
}
