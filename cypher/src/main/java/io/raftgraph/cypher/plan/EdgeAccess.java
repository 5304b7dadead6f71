package io.raftgraph.cypher.plan;

import io.raftgraph.cypher.graph.PropertySelection;
import io.raftgraph.cypher.semantic.Term;
import io.raftgraph.cypher.value.Direction;
import java.util.List;
import java.util.Set;

/**
 * The edges that one hop accepts. Predicates see the edge in each of {@code edgeSlots} and its
 * other end in {@code neighborSlot}, which is -1 if none needs it. {@code pushable} predicates go
 * to the graph if their values allow it. An edge in one of {@code otherEdgeSlots} is not accepted.
 *
 * @param exposesNeighbors false if the statement cannot tell which neighbors the edges lead to
 * @param rereadsNeighbor false if only the predicates read the properties of the neighbor
 * @param neighborProperties what the predicates on the neighbor read of it
 */
public record EdgeAccess(
    Direction direction,
    Set<String> labels,
    Set<String> neighborLabels,
    PropertySelection properties,
    List<Integer> edgeSlots,
    int neighborSlot,
    List<PropertyPredicate> pushable,
    List<Term> residual,
    List<Integer> otherEdgeSlots,
    boolean exposesNeighbors,
    boolean rereadsNeighbor,
    PropertySelection neighborProperties) {}
