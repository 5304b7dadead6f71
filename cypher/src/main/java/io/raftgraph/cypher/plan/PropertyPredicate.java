package io.raftgraph.cypher.plan;

import io.raftgraph.cypher.ast.Operator;
import io.raftgraph.cypher.graph.Condition;
import io.raftgraph.cypher.graph.DataMapping;
import io.raftgraph.cypher.semantic.Term;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A predicate {@code original} of the form {@code slot.property relation value}. */
public record PropertyPredicate(
    int slot, String property, Condition.Relation relation, Term value, Term original) {
  /**
   * Returns {@code predicate} in this form if it has it, with a value that reads only {@code
   * boundSlots}.
   */
  static @Nullable PropertyPredicate parse(Term predicate, int slot, BitSet boundSlots) {
    if (!(predicate instanceof Term.Operation operation)) {
      return null;
    }
    List<Term> operands = operation.operands();
    if (operation.operator() == Operator.IS_NULL || operation.operator() == Operator.IS_NOT_NULL) {
      String name = getPropertyName(operands.getFirst(), slot);
      return name == null
          ? null
          : new PropertyPredicate(
              slot,
              name,
              Condition.Relation.EXISTS,
              new Term.Constant(operation.operator() == Operator.IS_NOT_NULL),
              predicate);
    }
    Condition.Relation relation = toRelation(operation.operator());
    for (int side = 0; relation != null && side < (isMirrorable(relation) ? 2 : 1); side++) {
      String name = getPropertyName(operands.get(side), slot);
      Term value = operands.get(1 - side);
      if (name != null && Terms.isComputable(value, boundSlots)) {
        return new PropertyPredicate(
            slot, name, side == 0 ? relation : mirror(relation), value, predicate);
      }
    }
    return null;
  }

  private static @Nullable String getPropertyName(Term term, int slot) {
    return term instanceof Term.Property property && property.subject().equals(new Term.Slot(slot))
        ? property.name()
        : null;
  }

  static Condition.@Nullable Relation toRelation(Operator operator) {
    return switch (operator) {
      case EQUAL -> Condition.Relation.EQ;
      case NOT_EQUAL -> Condition.Relation.NE;
      case LESS -> Condition.Relation.LT;
      case LESS_OR_EQUAL -> Condition.Relation.LTE;
      case GREATER -> Condition.Relation.GT;
      case GREATER_OR_EQUAL -> Condition.Relation.GTE;
      case IN -> Condition.Relation.IN;
      case STARTS_WITH -> Condition.Relation.STARTS_WITH;
      default -> null;
    };
  }

  private static boolean isMirrorable(Condition.Relation relation) {
    return relation != Condition.Relation.IN && relation != Condition.Relation.STARTS_WITH;
  }

  /** Returns the relation that holds with the operands exchanged. */
  static Condition.Relation mirror(Condition.Relation relation) {
    return switch (relation) {
      case LT -> Condition.Relation.GT;
      case LTE -> Condition.Relation.GTE;
      case GT -> Condition.Relation.LT;
      case GTE -> Condition.Relation.LTE;
      default -> relation;
    };
  }

  /** Returns whether a native filter or, on an edge, a window can express it. */
  boolean isPushable(boolean onEdge) {
    if (onEdge && property.equals(DataMapping.TIMESTAMP)) {
      return relation != Condition.Relation.NE
          && isMirrorable(relation)
          && relation != Condition.Relation.EXISTS;
    }
    return !property.equals(DataMapping.KEY) && !property.isEmpty();
  }
}
