package io.raftgraph.cypher.transaction;

import java.util.Set;

/**
 * What a statement's text tells about its reads of vertices.
 *
 * @param propertyNames the properties that it names on a variable that may hold a vertex
 * @param readsWhole whether it reads its vertices with all their properties
 * @param mayRevisit false if each vertex passes through it once, and no operator holds rows
 */
public record VertexUsage(Set<String> propertyNames, boolean readsWhole, boolean mayRevisit) {}
