package io.raftgraph.cypher.execution;

import static io.raftgraph.cypher.value.Null.NULL;

import io.raftgraph.cypher.ast.Operator;
import io.raftgraph.cypher.function.TextSearch;
import io.raftgraph.cypher.temporal.TemporalFields;
import io.raftgraph.cypher.value.Arithmetic;
import io.raftgraph.cypher.value.Comparisons;
import io.raftgraph.cypher.value.CypherDuration;
import io.raftgraph.cypher.value.Edge;
import io.raftgraph.cypher.value.Null;
import io.raftgraph.cypher.value.StaticType;
import io.raftgraph.cypher.value.Values;
import io.raftgraph.cypher.value.VertexId;
import java.time.temporal.Temporal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BinaryOperator;
import java.util.function.IntPredicate;
import java.util.function.UnaryOperator;

/** The operators of expressions, with Cypher's three-valued logic. */
final class Operations {
  private interface Binary {
    Object apply(Object left, Object right, Execution execution);
  }

  private interface StringTest {
    boolean test(String text, String argument, Execution execution);
  }

  private Operations() {}

  static Evaluator compile(Operator operator, List<Evaluator> operands) {
    return switch (operator) {
      case AND -> compileJunction(operands, false);
      case OR -> compileJunction(operands, true);
      case XOR ->
          (slots, execution) ->
              Arrays.stream(Evaluator.evaluateAll(operands, slots, execution))
                  .reduce(
                      false,
                      (left, right) ->
                          Comparisons.evaluateEquality(negate(left), negate(negate(right))));
      case NOT -> compileUnary(operands, Operations::negate);
      case IS_NULL -> compileUnary(operands, value -> value == NULL);
      case IS_NOT_NULL -> compileUnary(operands, value -> value != NULL);
      case NEGATE -> compileUnary(operands, Arithmetic::negate);
      case EQUAL ->
          compileBinary(operands, (left, right, _) -> Comparisons.evaluateEquality(left, right));
      case NOT_EQUAL ->
          compileBinary(
              operands, (left, right, _) -> negate(Comparisons.evaluateEquality(left, right)));
      case LESS -> compileInequality(operands, sign -> sign < 0);
      case LESS_OR_EQUAL -> compileInequality(operands, sign -> sign <= 0);
      case GREATER -> compileInequality(operands, sign -> sign > 0);
      case GREATER_OR_EQUAL -> compileInequality(operands, sign -> sign >= 0);
      case IN ->
          compileBinary(
              operands,
              (value, list, _) ->
                  list == NULL ? NULL : Comparisons.evaluateMembership(value, Values.asList(list)));
      case STARTS_WITH -> compileStringTest(operands, (text, prefix, _) -> text.startsWith(prefix));
      case ENDS_WITH -> compileStringTest(operands, (text, suffix, _) -> text.endsWith(suffix));
      case CONTAINS ->
          compileStringTest(
              operands,
              (text, part, execution) ->
                  TextSearch.findIndex(text, part, 0, execution.getBudget()) >= 0);
      case MATCHES ->
          compileStringTest(
              operands,
              (text, regex, execution) ->
                  execution.getRegex(regex).matches(text, execution.getBudget()));
      case ADD -> compileBinary(operands, (left, right, _) -> Arithmetic.add(left, right));
      case SUBTRACT ->
          compileBinary(operands, (left, right, _) -> Arithmetic.subtract(left, right));
      case MULTIPLY ->
          compileBinary(operands, (left, right, _) -> Arithmetic.multiply(left, right));
      case DIVIDE -> compileBinary(operands, (left, right, _) -> Arithmetic.divide(left, right));
      case MODULO -> compileBinary(operands, (left, right, _) -> Arithmetic.modulo(left, right));
      case POWER -> compileBinary(operands, (left, right, _) -> Arithmetic.power(left, right));
      case INDEX -> compileBinary(operands, Operations::getElement);
      case SLICE -> (slots, execution) -> slice(Evaluator.evaluateAll(operands, slots, execution));
      case LIST ->
          (slots, execution) -> Arrays.asList(Evaluator.evaluateAll(operands, slots, execution));
      case COALESCE -> compileCoalesce(operands);
      case CASE -> compileCase((_, _) -> true, operands, (_, condition) -> condition);
      case SIMPLE_CASE ->
          compileCase(
              operands.getFirst(),
              operands.subList(1, operands.size()),
              Comparisons::evaluateEquality);
    };
  }

  private static Evaluator compileUnary(List<Evaluator> operands, UnaryOperator<Object> operation) {
    Evaluator operand = operands.getFirst();
    return (slots, execution) -> operation.apply(operand.evaluate(slots, execution));
  }

  private static Evaluator compileBinary(List<Evaluator> operands, Binary operation) {
    Evaluator left = operands.getFirst();
    Evaluator right = operands.getLast();
    return (slots, execution) -> {
      Object first = left.evaluate(slots, execution);
      Object second = right.evaluate(slots, execution);
      execution.getBudget().countOperand(first);
      execution.getBudget().countOperand(second);
      return operation.apply(first, second, execution);
    };
  }

  private static Evaluator compileInequality(List<Evaluator> operands, IntPredicate test) {
    return compileBinary(
        operands, (left, right, _) -> Comparisons.evaluateInequality(left, right, test));
  }

  private static Evaluator compileStringTest(List<Evaluator> operands, StringTest test) {
    return compileBinary(
        operands,
        (left, right, execution) ->
            left instanceof String text && right instanceof String argument
                ? test.test(text, argument, execution)
                : NULL);
  }

  /** Stops at the first operand that equals {@code decisive}. */
  private static Evaluator compileJunction(List<Evaluator> operands, boolean decisive) {
    return (slots, execution) -> {
      Object result = !decisive;
      for (Evaluator operand : operands) {
        Object value = operand.evaluate(slots, execution);
        if (value == NULL) {
          result = NULL;
        } else if (Values.isTrue(value) == decisive) {
          return decisive;
        }
      }
      return result;
    };
  }

  private static Evaluator compileCoalesce(List<Evaluator> operands) {
    return (slots, execution) -> {
      for (Evaluator operand : operands) {
        Object value = operand.evaluate(slots, execution);
        if (value != NULL) {
          return value;
        }
      }
      return NULL;
    };
  }

  private static Evaluator compileCase(
      Evaluator subject, List<Evaluator> branches, BinaryOperator<Object> matcher) {
    return (slots, execution) -> {
      Object value = subject.evaluate(slots, execution);
      for (int i = 0; i + 1 < branches.size(); i += 2) {
        execution.getBudget().countOperand(value);
        if (Values.isTrue(matcher.apply(value, branches.get(i).evaluate(slots, execution)))) {
          return branches.get(i + 1).evaluate(slots, execution);
        }
      }
      return branches.getLast().evaluate(slots, execution);
    };
  }

  private static Object negate(Object value) {
    return value == NULL ? NULL : !Values.isTrue(value);
  }

  static Object getProperty(Object subject, String name, Execution execution) {
    return switch (subject) {
      case Edge _, VertexId _ -> execution.getReader().getProperty(subject, name);
      case Null _ -> NULL;
      case Map<?, ?> map -> Values.asMap(map).getOrDefault(name, NULL);
      case Temporal instant -> TemporalFields.getComponent(instant, name);
      case CypherDuration duration -> TemporalFields.getComponent(duration, name);
      default -> throw Values.createTypeError(StaticType.MAP.or(StaticType.ELEMENT), subject);
    };
  }

  static Object testLabel(Object subject, Set<String> labels) {
    return switch (subject) {
      case VertexId vertex -> labels.contains(vertex.label());
      case Edge edge -> labels.contains(edge.id().label());
      case Null _ -> NULL;
      default -> throw Values.createTypeError(StaticType.ELEMENT, subject);
    };
  }

  static VertexId asVertex(Object value) {
    if (value instanceof VertexId vertex) {
      return vertex;
    }
    throw Values.createTypeError(StaticType.VERTEX, value);
  }

  /** Returns the edge, or the list of edges, in the slot of an edge pattern. */
  static List<Edge> toEdges(Object value) {
    List<Edge> edges = new ArrayList<>();
    for (Object element : value instanceof List<?> ? Values.asList(value) : List.of(value)) {
      if (!(element instanceof Edge edge)) {
        throw Values.createTypeError(StaticType.EDGE, element);
      }
      edges.add(edge);
    }
    return edges;
  }

  private static Object getElement(Object container, Object index, Execution execution) {
    if (container == NULL || index == NULL) {
      return NULL;
    }
    if (!(container instanceof List<?> list)) {
      return getProperty(container, Values.asString(index), execution);
    }
    long position = resolveIndex(index, list.size());
    return position >= 0 && position < list.size() ? Values.asList(list).get((int) position) : NULL;
  }

  private static Object slice(Object[] operands) {
    if (Arrays.asList(operands).contains(NULL)) {
      return NULL;
    }
    List<Object> list = Values.asList(operands[0]);
    int from = Math.clamp(resolveIndex(operands[1], list.size()), 0, list.size());
    return List.copyOf(
        list.subList(from, Math.clamp(resolveIndex(operands[2], list.size()), from, list.size())));
  }

  /** A negative index counts from the end. */
  private static long resolveIndex(Object index, int size) {
    long position = Values.asInteger(index);
    return position < 0 ? position + size : position;
  }
}
