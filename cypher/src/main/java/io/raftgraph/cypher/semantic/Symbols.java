package io.raftgraph.cypher.semantic;

import io.raftgraph.cypher.ast.Statement;
import io.raftgraph.cypher.error.CypherException;
import io.raftgraph.cypher.error.ErrorKind;
import io.raftgraph.cypher.error.Position;
import io.raftgraph.cypher.graph.DataMapping;
import io.raftgraph.cypher.graph.SchemaName;
import io.raftgraph.cypher.value.StaticType;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;

/** The slots and parameters of one statement. */
final class Symbols {
  /** Every row has all slots, so their number bounds the cost of copying one. */
  private static final int MAX_SLOT_COUNT = 4096;

  /** Each projection and subquery declares the visible variables anew, which is quadratic. */
  private static final int MAX_DECLARATION_COUNT = 500_000;

  private final Map<Integer, String> slotNames = new HashMap<>();

  /** Counts the references to each slot that may need the stored properties of its edges. */
  private final Map<Integer, Integer> valueReferenceCounts = new HashMap<>();

  private final Map<Integer, Set<String>> propertyNamesBySlot = new HashMap<>();
  private final Map<Integer, Integer> propertyReferenceCounts = new HashMap<>();
  private int declarationCount;
  private final List<StaticType> slotTypes = new ArrayList<>();
  private final Set<String> parameterNames = new TreeSet<>();
  private final Set<SchemaName> schemaNames = new LinkedHashSet<>();

  /** Each resolution of a variable, in order. */
  private final List<Integer> referencedSlots = new ArrayList<>();

  int allocateSlot(StaticType type, Position position) {
    if (slotTypes.size() == MAX_SLOT_COUNT) {
      throw new CypherException(
          ErrorKind.STATEMENT_TOO_COMPLEX,
          "The statement has more than " + MAX_SLOT_COUNT + " variables and pattern elements",
          position);
    }
    slotTypes.add(type);
    return slotTypes.size() - 1;
  }

  void nameSlot(int slot, String name) {
    slotNames.putIfAbsent(slot, name);
  }

  void countDeclarations(int count) {
    declarationCount += count;
    if (declarationCount > MAX_DECLARATION_COUNT) {
      throw new CypherException(
          ErrorKind.STATEMENT_TOO_COMPLEX,
          "The statement carries too many variables through too many clauses",
          new Position(1, 1, 0));
    }
  }

  StaticType getType(int slot) {
    return slotTypes.get(slot);
  }

  TypedTerm referenceSlot(int slot) {
    referencedSlots.add(slot);
    valueReferenceCounts.merge(slot, 1, Integer::sum);
    return new TypedTerm(new Term.Slot(slot), getType(slot));
  }

  /** Records that the last reference to {@code slot} reads only the property {@code name}. */
  void narrowReference(int slot, String name) {
    referenceSlotProperty(slot, name);
    valueReferenceCounts.computeIfPresent(slot, (_, count) -> count == 1 ? null : count - 1);
  }

  void referenceSlotProperty(int slot, String name) {
    Set<String> names = propertyNamesBySlot.computeIfAbsent(slot, _ -> new TreeSet<>());
    if (!name.equals(DataMapping.KEY) && !name.equals(DataMapping.TIMESTAMP)) {
      names.add(name);
    }
    if (!name.equals(DataMapping.KEY)) {
      propertyReferenceCounts.merge(slot, 1, Integer::sum);
    }
  }

  /** Records {@code labels}, if {@code subject} is known to be a vertex or an edge. */
  void referenceLabels(StaticType subject, List<String> labels) {
    labels.forEach(
        label ->
            referenceName(
                subject, label, SchemaName.Kind.VERTEX_LABEL, SchemaName.Kind.EDGE_LABEL));
  }

  /** Like {@link #referenceLabels}, unless {@code name} shows a key or a timestamp. */
  void referenceProperty(StaticType subject, String name) {
    if (!name.equals(DataMapping.KEY)
        && !(name.equals(DataMapping.TIMESTAMP) && subject.mayBe(StaticType.EDGE))) {
      referenceName(subject, name, SchemaName.Kind.VERTEX_PROPERTY, SchemaName.Kind.EDGE_PROPERTY);
    }
  }

  private void referenceName(
      StaticType subject, String name, SchemaName.Kind onVertex, SchemaName.Kind onEdge) {
    boolean isVertex = subject.isAlways(StaticType.VERTEX);
    if (isVertex != subject.isAlways(StaticType.EDGE)) {
      schemaNames.add(new SchemaName(isVertex ? onVertex : onEdge, name));
    }
  }

  Term referenceParameter(String name) {
    parameterNames.add(name);
    return new Term.Parameter(name);
  }

  /** Returns a supplier of the slots that exist now and are referenced between now and its call. */
  Supplier<List<Term>> trackImports() {
    int slotCount = slotTypes.size();
    int referenceCount = referencedSlots.size();
    return () ->
        referencedSlots.subList(referenceCount, referencedSlots.size()).stream()
            .filter(slot -> slot < slotCount)
            .distinct()
            .<Term>map(Term.Slot::new)
            .toList();
  }

  BoundStatement toStatement(BoundQuery query, Statement source) {
    return new BoundStatement(
        query,
        List.copyOf(slotTypes),
        Map.copyOf(slotNames),
        Set.copyOf(valueReferenceCounts.keySet()),
        Map.copyOf(propertyNamesBySlot),
        Map.copyOf(propertyReferenceCounts),
        Collections.unmodifiableSet(parameterNames),
        Collections.unmodifiableSet(schemaNames),
        source.explain(),
        source.command());
  }
}
