package io.raftgraph.cypher.function;

import static io.raftgraph.cypher.value.StaticType.EDGE;
import static io.raftgraph.cypher.value.StaticType.ELEMENT;
import static io.raftgraph.cypher.value.StaticType.INTEGER;
import static io.raftgraph.cypher.value.StaticType.MAP;
import static io.raftgraph.cypher.value.StaticType.PATH;
import static io.raftgraph.cypher.value.StaticType.STRING;
import static io.raftgraph.cypher.value.StaticType.VERTEX;

import io.raftgraph.cypher.graph.DataMapping;
import io.raftgraph.cypher.value.Edge;
import io.raftgraph.cypher.value.GraphPath;
import io.raftgraph.cypher.value.Values;
import io.raftgraph.cypher.value.VertexId;
import java.util.List;
import java.util.Map;

/** Functions of vertices, edges, paths and maps. */
final class ElementFunctions {
  private ElementFunctions() {}

  static void register(FunctionRegistry registry) {
    registry.add(
        "labels",
        Signature.of(STRING.toList(), VERTEX),
        (arguments, environment) -> {
          environment.requireNotDeleted((VertexId) arguments[0]);
          return DataMapping.getLabels((VertexId) arguments[0]);
        });
    registry.addUnary("type", STRING, EDGE, edge -> ((Edge) edge).id().label());
    registry.addUnary("startNode", VERTEX, EDGE, edge -> ((Edge) edge).id().source());
    registry.addUnary("endNode", VERTEX, EDGE, edge -> ((Edge) edge).id().target());
    registry.addUnary("elementId", STRING, ELEMENT, ElementFunctions::getElementId);
    registry.addUnary(
        "id", INTEGER, ELEMENT, element -> DataMapping.hashElementId(getElementId(element)));
    registry.add(
        "properties",
        Signature.of(MAP, ELEMENT.or(MAP)),
        (arguments, environment) -> getProperties(arguments[0], environment));
    registry.add(
        "keys",
        Signature.of(STRING.toList(), ELEMENT.or(MAP)),
        (arguments, environment) -> List.copyOf(getProperties(arguments[0], environment).keySet()));
    registry.addUnary("nodes", VERTEX.toList(), PATH, path -> ((GraphPath) path).vertices());
    registry.addUnary("relationships", EDGE.toList(), PATH, path -> ((GraphPath) path).edges());
    registry.addUnary("length", INTEGER, PATH, path -> (long) ((GraphPath) path).edges().size());
  }

  private static String getElementId(Object element) {
    return element instanceof Edge edge
        ? DataMapping.encodeElementId(edge.id())
        : DataMapping.encodeElementId((VertexId) element);
  }

  private static Map<String, Object> getProperties(Object value, Environment environment) {
    return value instanceof Map<?, ?> ? Values.asMap(value) : environment.getProperties(value);
  }
}
