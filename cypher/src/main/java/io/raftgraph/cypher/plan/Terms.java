package io.raftgraph.cypher.plan;

import static java.util.Objects.requireNonNull;

import io.raftgraph.cypher.ast.Expression;
import io.raftgraph.cypher.ast.Operator;
import io.raftgraph.cypher.function.FunctionRegistry;
import io.raftgraph.cypher.graph.Condition;
import io.raftgraph.cypher.graph.DataMapping;
import io.raftgraph.cypher.semantic.Term;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Questions about the shape of terms. */
public final class Terms {
  private Terms() {}

  static boolean readsOnly(Term term, BitSet boundSlots) {
    BitSet slots = term.getInputSlots();
    slots.andNot(boundSlots);
    return slots.isEmpty();
  }

  /** Returns whether {@code term} can be evaluated once, in place of once per match. */
  static boolean isComputable(Term term, BitSet boundSlots) {
    return term.isDeterministic() && readsOnly(term, boundSlots);
  }

  static Term createCall(String function, Term... arguments) {
    return new Term.Call(
        requireNonNull(FunctionRegistry.findFunction(function)), List.of(arguments));
  }

  /** Adds the slots whose stored properties {@code term} reads to {@code slots}. */
  public static void collectPropertyReads(Term term, BitSet slots) {
    collectPropertyReads(term, slots, slots);
  }

  /** Separates the slots that are read as {@code slot.name} from those that need all properties. */
  static void collectPropertyReads(Term term, BitSet namedSlots, BitSet wholeSlots) {
    Term subject =
        switch (term) {
          case Term.Property property when !property.name().equals(DataMapping.KEY) ->
              property.subject();
          case Term.Call call when Set.of("properties", "keys").contains(call.function().name()) ->
              call.arguments().getFirst();
          case Term.Operation operation when operation.operator() == Operator.INDEX ->
              operation.operands().getFirst();
          default -> null;
        };
    if (subject instanceof Term.Slot slot) {
      (term instanceof Term.Property ? namedSlots : wholeSlots).set(slot.index());
    }
    for (Term child : term.getChildren()) {
      collectPropertyReads(child, namedSlots, wholeSlots);
    }
  }

  /**
   * Recognizes {@code all(i IN range(0, size(list) - 2) WHERE list[i].timestamp_ms < list[i +
   * 1].timestamp_ms)} with any inequality, and returns the relation of a timestamp to the one
   * before.
   */
  static Condition.@Nullable Relation parseTimeOrder(Term predicate, Term list) {
    if (!(predicate instanceof Term.Iteration all
        && all.kind() == Expression.IterationKind.ALL
        && all.predicate() instanceof Term.Operation comparison
        && Set.of(
                Operator.LESS, Operator.LESS_OR_EQUAL, Operator.GREATER, Operator.GREATER_OR_EQUAL)
            .contains(comparison.operator())
        && all.list()
            .equals(
                createCall(
                    "range",
                    new Term.Constant(0L),
                    new Term.Operation(
                        Operator.SUBTRACT,
                        List.of(createCall("size", list), new Term.Constant(2L))))))) {
      return null;
    }
    Term index = new Term.Slot(all.slot());
    List<Term> timestamps =
        Stream.of(index, new Term.Operation(Operator.ADD, List.of(index, new Term.Constant(1L))))
            .<Term>map(
                position ->
                    new Term.Property(
                        new Term.Operation(Operator.INDEX, List.of(list, position)),
                        DataMapping.TIMESTAMP))
            .toList();
    Condition.Relation relation =
        requireNonNull(PropertyPredicate.toRelation(comparison.operator()));
    return comparison.operands().equals(timestamps)
        ? PropertyPredicate.mirror(relation)
        : comparison.operands().equals(timestamps.reversed()) ? relation : null;
  }
}
