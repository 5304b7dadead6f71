package io.raftgraph.cypher.semantic;

import io.raftgraph.cypher.ast.Expression;
import io.raftgraph.cypher.error.CypherException;
import io.raftgraph.cypher.error.ErrorKind;
import io.raftgraph.cypher.error.Position;
import io.raftgraph.cypher.function.AggregateFunction;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The variables that are visible at one point of a query. */
final class Scope {
  /** Binds a call of an aggregate, where one is allowed. */
  interface AggregateBinder {
    TypedTerm bind(Expression.FunctionCall call, AggregateFunction function);
  }

  private final Symbols symbols;
  private final Map<String, Integer> slotsByName = new HashMap<>();

  /** The variables of an enclosing query, which stay visible after a {@code WITH}. */
  private final Map<String, Integer> imports;

  /** Expressions that a grouping or a {@code DISTINCT} has already computed into slots. */
  private final Map<Expression, Integer> computedSlots = new HashMap<>();

  /** Variables that a grouping has hidden, and whose use is therefore ambiguous. */
  private final Set<String> ungroupedNames = new HashSet<>();

  private @Nullable AggregateBinder aggregateBinder;

  Scope(Symbols symbols, Map<String, Integer> imports) {
    symbols.countDeclarations(imports.size());
    this.symbols = symbols;
    this.imports = imports;
    slotsByName.putAll(imports);
  }

  /** Returns the scope that follows a projection, before its columns are declared. */
  Scope createSuccessor() {
    return new Scope(symbols, imports);
  }

  /** Returns the scope of a comprehension, in which {@code name} hides an outer variable. */
  Scope createNested(String name, int slot) {
    Scope nested = copy();
    nested
        .computedSlots
        .keySet()
        .removeIf(expression -> expression.getVariableNames().contains(name));
    nested.declare(name, slot);
    return nested;
  }

  /** Returns a copy in which aggregates are not allowed. */
  Scope copy() {
    Scope copy = new Scope(symbols, imports);
    symbols.countDeclarations(slotsByName.size() + computedSlots.size() + ungroupedNames.size());
    copy.slotsByName.putAll(slotsByName);
    copy.computedSlots.putAll(computedSlots);
    copy.ungroupedNames.addAll(ungroupedNames);
    return copy;
  }

  /** Returns the scope at the start of a subquery that sees all variables of this one. */
  Scope createSubqueryScope() {
    Scope inner = new Scope(symbols, Map.copyOf(slotsByName));
    inner.ungroupedNames.addAll(ungroupedNames);
    return inner;
  }

  void declare(String name, int slot) {
    symbols.countDeclarations(1);
    symbols.nameSlot(slot, name);
    slotsByName.put(name, slot);
  }

  void declareNew(String name, int slot, Position position) {
    if (findSlot(name, position) != null) {
      throw createAlreadyBound(name, position);
    }
    declare(name, slot);
  }

  static CypherException createAlreadyBound(String name, Position position) {
    return new CypherException(
        ErrorKind.VARIABLE_ALREADY_BOUND,
        "The variable " + CypherException.quote(name) + " is already declared",
        position);
  }

  @Nullable Integer findSlot(String name, Position position) {
    Integer slot = slotsByName.get(name);
    if (slot == null && ungroupedNames.contains(name)) {
      throw new CypherException(
          ErrorKind.AMBIGUOUS_AGGREGATION_EXPRESSION,
          "The variable "
              + CypherException.quote(name)
              + " stands beside an aggregate but is not a grouping key; project it in an earlier WITH",
          position);
    }
    return slot;
  }

  int getSlot(Expression.Variable variable) {
    Integer slot = findSlot(variable.name(), variable.position());
    if (slot == null) {
      throw new CypherException(
          ErrorKind.UNDEFINED_VARIABLE,
          "The variable " + CypherException.quote(variable.name()) + " is not defined",
          variable.position());
    }
    return slot;
  }

  /** Returns the variables in the order of their names. */
  NavigableMap<String, Integer> getVariables() {
    symbols.countDeclarations(slotsByName.size());
    return new TreeMap<>(slotsByName);
  }

  @Nullable Integer findImportedSlot(String name) {
    return imports.get(name);
  }

  void addComputed(Expression expression, int slot) {
    computedSlots.put(expression, slot);
  }

  @Nullable Integer findComputedSlot(Expression expression) {
    return computedSlots.isEmpty() ? null : computedSlots.get(expression);
  }

  void addUngrouped(Collection<String> names) {
    ungroupedNames.addAll(names);
  }

  void allowAggregates(AggregateBinder binder) {
    aggregateBinder = binder;
  }

  @Nullable AggregateBinder getAggregateBinder() {
    return aggregateBinder;
  }
}
