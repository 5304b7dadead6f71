package io.raftgraph.cypher.plan;

import io.raftgraph.cypher.semantic.BoundStatement;
import io.raftgraph.cypher.transaction.VertexUsage;
import io.raftgraph.cypher.transaction.WriteTargets;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * A planned statement. {@code inlineSubqueries} are those that run once per evaluation, by result
 * slot; an earlier step computes each other one for a batch of rows.
 */
public record Plan(
    BoundStatement statement,
    List<Step> steps,
    Map<Integer, List<Step>> inlineSubqueries,
    Set<Notification> notifications,
    WriteTargets writeTargets,
    VertexUsage vertexUsage) {}
