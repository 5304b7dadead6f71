package io.raftgraph.cypher.graph;

import io.raftgraph.cypher.value.VertexId;
import java.util.Map;

/** A vertex with its stored properties. */
public record Vertex(VertexId id, Map<String, Object> properties, long version) {}
