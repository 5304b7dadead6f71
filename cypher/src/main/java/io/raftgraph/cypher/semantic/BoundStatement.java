package io.raftgraph.cypher.semantic;

import io.raftgraph.cypher.graph.IndexCommand;
import io.raftgraph.cypher.graph.SchemaName;
import io.raftgraph.cypher.value.StaticType;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A checked statement. A row has {@code slotTypes.size()} slots. Only the edges in {@code
 * valueSlots} need all their stored properties; the others need those in {@code
 * propertyNamesBySlot}. {@code propertyReferenceCounts} tells how often the text reads a property
 * of each slot, other than its key.
 */
public record BoundStatement(
    BoundQuery query,
    List<StaticType> slotTypes,
    Map<Integer, String> slotNames,
    Set<Integer> valueSlots,
    Map<Integer, Set<String>> propertyNamesBySlot,
    Map<Integer, Integer> propertyReferenceCounts,
    Set<String> parameterNames,
    Set<SchemaName> schemaNames,
    boolean explain,
    @Nullable IndexCommand command) {}
