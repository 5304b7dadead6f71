package io.raftgraph.cypher.function;

import io.raftgraph.cypher.value.StaticType;
import java.util.List;
import java.util.function.Function;

/** A function's types. The last parameter repeats up to {@code maxArguments}. */
public record Signature(
    List<StaticType> parameters,
    int minArguments,
    int maxArguments,
    Function<List<StaticType>, StaticType> resultType) {
  static Signature of(StaticType result, StaticType... parameters) {
    return of(_ -> result, parameters);
  }

  static Signature of(Function<List<StaticType>, StaticType> resultType, StaticType... parameters) {
    return new Signature(List.of(parameters), parameters.length, parameters.length, resultType);
  }

  Signature withOptionalLast() {
    return new Signature(parameters, minArguments - 1, maxArguments, resultType);
  }

  public StaticType getParameter(int index) {
    return parameters.get(Math.min(index, parameters.size() - 1));
  }
}
