package io.raftgraph.cypher.ast;

import io.raftgraph.cypher.error.Position;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/** An expression. Expressions with the same structure are equal, wherever they stand. */
public sealed interface Expression {
  Position position();

  record Literal(Object value, Position position) implements Expression {}

  record Parameter(String name, Position position) implements Expression {}

  record Variable(String name, Position position) implements Expression {}

  record Property(Expression subject, String name, Position position) implements Expression {}

  record LabelTest(Expression subject, Labels labels, Position position) implements Expression {}

  record Operation(Operator operator, List<Expression> operands, Position position)
      implements Expression {}

  record MapLiteral(Map<String, Expression> entries, Position position) implements Expression {}

  record MapProjection(
      Variable subject, boolean allProperties, MapLiteral additions, Position position)
      implements Expression {}

  /** {@code count(*)} is a call of {@code count} with the argument {@code true}. */
  record FunctionCall(String name, boolean distinct, List<Expression> arguments, Position position)
      implements Expression {}

  /** A list comprehension or a quantifier; a quantifier's {@code projection} is its variable. */
  record Iteration(
      IterationKind kind,
      String variable,
      Expression list,
      Expression predicate,
      Expression projection,
      Position position)
      implements Expression {}

  record Reduce(
      String accumulator,
      Expression initial,
      String variable,
      Expression list,
      Expression step,
      Position position)
      implements Expression {}

  /** A pattern comprehension is a {@code COLLECT} of a query with one column. */
  record Subquery(SubqueryKind kind, Query query, Position position) implements Expression {}

  record PatternPredicate(PathPattern pattern, Position position) implements Expression {}

  enum IterationKind {
    LIST,
    ALL,
    ANY,
    NONE,
    SINGLE
  }

  enum SubqueryKind {
    EXISTS,
    COUNT,
    COLLECT
  }

  /** Returns whether this expression or a part of it outside subqueries satisfies {@code test}. */
  default boolean contains(Predicate<Expression> test) {
    Collection<Expression> children =
        switch (this) {
          case Literal _, Parameter _, Variable _, Subquery _, PatternPredicate _ -> List.of();
          case Property property -> List.of(property.subject());
          case LabelTest labelTest -> List.of(labelTest.subject());
          case Operation operation -> operation.operands();
          case MapLiteral map -> map.entries().values();
          case MapProjection projection -> List.of(projection.subject(), projection.additions());
          case FunctionCall call -> call.arguments();
          case Iteration iteration ->
              List.of(iteration.list(), iteration.predicate(), iteration.projection());
          case Reduce reduce -> List.of(reduce.initial(), reduce.list(), reduce.step());
        };
    for (Expression child : children) {
      if (child.contains(test)) {
        return true;
      }
    }
    return test.test(this);
  }

  /** Returns the names of the variables that occur outside subqueries. */
  default Set<String> getVariableNames() {
    Set<String> names = new HashSet<>();
    contains(
        part -> {
          if (part instanceof Variable variable) {
            names.add(variable.name());
          }
          return false;
        });
    return names;
  }
}
