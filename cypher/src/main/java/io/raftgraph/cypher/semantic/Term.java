package io.raftgraph.cypher.semantic;

import io.raftgraph.cypher.ast.Expression;
import io.raftgraph.cypher.ast.Operator;
import io.raftgraph.cypher.function.ScalarFunction;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** A checked expression over the slots of a row. */
public sealed interface Term {
  record Constant(Object value) implements Term {}

  record Parameter(String name) implements Term {}

  record Slot(int index) implements Term {}

  record Property(Term subject, String name) implements Term {}

  /** True if the vertex or edge has one of {@code labels}. */
  record LabelTest(Term subject, Set<String> labels) implements Term {}

  record Operation(Operator operator, List<Term> operands) implements Term {}

  /** The entries of the map {@code base}, replaced by {@code entries}; null if {@code base} is. */
  record MapOf(Term base, Map<String, Term> entries) implements Term {}

  record Call(ScalarFunction function, List<Term> arguments) implements Term {}

  record Iteration(
      Expression.IterationKind kind, int slot, Term list, Term predicate, Term projection)
      implements Term {}

  record Reduce(int accumulatorSlot, Term initial, int slot, Term list, Term step)
      implements Term {}

  /**
   * {@code query} reads {@code importedSlots} of the enclosing query. A plan may compute the result
   * ahead, into {@code resultSlot}.
   */
  record Subquery(
      Expression.SubqueryKind kind, BoundQuery query, List<Term> importedSlots, int resultSlot)
      implements Term {}

  /** The path from {@code start} along {@code segments}, each an edge or a list of edges. */
  record PathOf(Term start, List<Term> segments) implements Term {}

  default List<Term> getChildren() {
    return switch (this) {
      case Constant _, Parameter _, Slot _ -> List.of();
      case Property property -> List.of(property.subject());
      case LabelTest test -> List.of(test.subject());
      case Operation operation -> operation.operands();
      case MapOf map ->
          Stream.concat(Stream.of(map.base()), map.entries().values().stream()).toList();
      case Call call -> call.arguments();
      case Iteration iteration ->
          List.of(iteration.list(), iteration.predicate(), iteration.projection());
      case Reduce reduce -> List.of(reduce.initial(), reduce.list(), reduce.step());
      case Subquery subquery -> subquery.importedSlots();
      case PathOf path -> Stream.concat(Stream.of(path.start()), path.segments().stream()).toList();
    };
  }

  /** Returns the operands of nested {@code AND}s, or else this term. */
  default List<Term> getConjuncts() {
    if (!(this instanceof Operation and && and.operator() == Operator.AND)) {
      return List.of(this);
    }
    List<Term> conjuncts = new ArrayList<>();
    for (Term operand : and.operands()) {
      conjuncts.addAll(operand.getConjuncts());
    }
    return conjuncts;
  }

  /** Returns the slots that this term reads and does not assign itself. */
  default BitSet getInputSlots() {
    BitSet slots = new BitSet();
    for (Term child : getChildren()) {
      slots.or(child.getInputSlots());
    }
    switch (this) {
      case Slot slot -> slots.set(slot.index());
      case Iteration iteration -> slots.clear(iteration.slot());
      case Reduce reduce -> {
        slots.clear(reduce.slot());
        slots.clear(reduce.accumulatorSlot());
      }
      default -> {}
    }
    return slots;
  }

  /** Returns whether two evaluations on one row are certain to give the same value. */
  default boolean isDeterministic() {
    for (Term child : getChildren()) {
      if (!child.isDeterministic()) {
        return false;
      }
    }
    return this instanceof Call call
        ? call.function().isDeterministic()
        : !(this instanceof Subquery);
  }
}
