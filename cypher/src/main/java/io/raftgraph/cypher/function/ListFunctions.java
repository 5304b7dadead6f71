package io.raftgraph.cypher.function;

import static io.raftgraph.cypher.value.Null.NULL;
import static io.raftgraph.cypher.value.StaticType.ANY;
import static io.raftgraph.cypher.value.StaticType.BOOLEAN;
import static io.raftgraph.cypher.value.StaticType.INTEGER;
import static io.raftgraph.cypher.value.StaticType.LIST;
import static io.raftgraph.cypher.value.StaticType.MAP;
import static io.raftgraph.cypher.value.StaticType.STRING;

import io.raftgraph.cypher.error.CypherException;
import io.raftgraph.cypher.error.ErrorKind;
import io.raftgraph.cypher.value.Comparisons;
import io.raftgraph.cypher.value.Values;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Functions of lists, and those that also accept other types. */
final class ListFunctions {
  private static final int BOXED_INTEGER_BYTES = 24;

  private ListFunctions() {}

  static void register(FunctionRegistry registry) {
    Signature toElement = Signature.of(types -> types.getFirst().getElementType(), LIST);
    registry.add(
        "head",
        toElement,
        (arguments, _) ->
            Values.asList(arguments[0]).isEmpty() ? NULL : Values.asList(arguments[0]).getFirst());
    registry.add(
        "last",
        toElement,
        (arguments, _) ->
            Values.asList(arguments[0]).isEmpty() ? NULL : Values.asList(arguments[0]).getLast());
    registry.add(
        "tail",
        Signature.of(List::getFirst, LIST),
        (arguments, _) -> Values.asList(arguments[0]).stream().skip(1).toList());
    registry.add(
        "reverse",
        Signature.of(List::getFirst, LIST.or(STRING)),
        (arguments, _) ->
            arguments[0] instanceof String text
                ? new StringBuilder(text).reverse().toString()
                : List.copyOf(Values.asList(arguments[0]).reversed()));
    registry.addUnary(
        "size",
        INTEGER,
        LIST.or(STRING),
        value ->
            (long)
                (value instanceof String text
                    ? text.codePointCount(0, text.length())
                    : Values.asList(value).size()));
    registry.addUnary(
        "isEmpty",
        BOOLEAN,
        LIST.or(STRING).or(MAP),
        value -> value.equals("") || value.equals(List.of()) || value.equals(Map.of()));
    registry.add(
        "range",
        Signature.of(INTEGER.toList(), ANY, ANY, ANY).withOptionalLast(),
        ListFunctions::createRange);
    registry.add(
        new ScalarFunction(
            "nullIf",
            Signature.of(List::getFirst, ANY, ANY),
            false,
            (arguments, _) ->
                Values.isTrue(Comparisons.evaluateEquality(arguments[0], arguments[1]))
                    ? NULL
                    : arguments[0]));
  }

  private static Object createRange(Object[] arguments, Environment environment) {
    if (!(arguments[0] instanceof Long start
            && arguments[1] instanceof Long end
            && (arguments.length > 2 ? arguments[2] : (Object) 1L) instanceof Long step)
        || step == 0) {
      throw new CypherException(
          ErrorKind.ARGUMENT_ERROR, "range() needs integers, and a step other than 0");
    }
    if (step > 0 ? start > end : start < end) {
      return List.of();
    }
    double size =
        BigInteger.valueOf(end)
                .subtract(BigInteger.valueOf(start))
                .divide(BigInteger.valueOf(step))
                .doubleValue()
            + 1;
    environment.getBudget().checkAllocation(size * BOXED_INTEGER_BYTES);
    List<Object> elements = new ArrayList<>((int) size);
    for (long i = 0; i < size; i++) {
      elements.add(start + i * step);
    }
    return elements;
  }
}
