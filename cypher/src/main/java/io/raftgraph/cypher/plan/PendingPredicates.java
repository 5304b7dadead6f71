package io.raftgraph.cypher.plan;

import io.raftgraph.cypher.ast.Operator;
import io.raftgraph.cypher.semantic.Term;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The predicates of a {@code MATCH} that no step checks yet. */
final class PendingPredicates {
  private final List<Term> predicates;
  private final BitSet boundSlots;

  /** {@code boundSlots} is the pipeline's live set. */
  PendingPredicates(List<Term> predicates, BitSet boundSlots) {
    this.predicates = new ArrayList<>(predicates);
    this.boundSlots = boundSlots;
  }

  List<Term> getAll() {
    return List.copyOf(predicates);
  }

  void remove(Term predicate) {
    predicates.remove(predicate);
  }

  /**
   * Removes the predicates whose slots are bound. One with {@code rand()} waits for {@code
   * complete} matches.
   */
  List<Term> removeReady(boolean complete) {
    List<Term> ready = new ArrayList<>();
    predicates.removeIf(
        predicate ->
            (complete || (Terms.readsOnly(predicate, boundSlots) && !callsRandom(predicate)))
                && ready.add(predicate));
    return ready;
  }

  private static boolean callsRandom(Term term) {
    return (term instanceof Term.Call call && !call.function().isDeterministic())
        || term.getChildren().stream().anyMatch(PendingPredicates::callsRandom);
  }

  Term.@Nullable LabelTest findLabelTest(int slot) {
    for (Term predicate : predicates) {
      if (predicate instanceof Term.LabelTest test
          && test.subject().equals(new Term.Slot(slot))
          && !test.labels().isEmpty()) {
        return test;
      }
    }
    return null;
  }

  List<PropertyPredicate> findPushable(int slot, boolean onEdge) {
    return parsePushable(predicates, slot, onEdge, boundSlots);
  }

  static List<PropertyPredicate> parsePushable(
      List<Term> candidates, int slot, boolean onEdge, BitSet boundSlots) {
    List<PropertyPredicate> found = new ArrayList<>();
    for (Term predicate : candidates) {
      PropertyPredicate parsed = PropertyPredicate.parse(predicate, slot, boundSlots);
      if (parsed != null && parsed.isPushable(onEdge)) {
        found.add(parsed);
      }
    }
    return found;
  }

  /** Returns a list of the only values that a predicate allows for {@code subject}, if one does. */
  @Nullable Term findCandidates(Term subject) {
    for (Term predicate : predicates) {
      if (predicate instanceof Term.Operation operation
          && (operation.operator() == Operator.EQUAL || operation.operator() == Operator.IN)) {
        int side = operation.operands().indexOf(subject);
        boolean equality = operation.operator() == Operator.EQUAL;
        if ((side == 0 || (side == 1 && equality))
            && Terms.isComputable(operation.operands().get(1 - side), boundSlots)) {
          Term value = operation.operands().get(1 - side);
          return equality ? new Term.Operation(Operator.LIST, List.of(value)) : value;
        }
      }
    }
    return null;
  }
}
