package io.raftgraph.cypher.function;

import io.raftgraph.cypher.value.StaticType;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** The scalar functions by name, which ignores case. */
public final class FunctionRegistry {
  private static final FunctionRegistry BUILT_IN = new FunctionRegistry();

  static {
    ElementFunctions.register(BUILT_IN);
    ListFunctions.register(BUILT_IN);
    StringFunctions.register(BUILT_IN);
    NumberFunctions.register(BUILT_IN);
    ConversionFunctions.register(BUILT_IN);
    TemporalFunctions.register(BUILT_IN);
    Procedure.register(BUILT_IN);
  }

  private final Map<String, ScalarFunction> functions = new HashMap<>();

  private FunctionRegistry() {}

  public static @Nullable ScalarFunction findFunction(String lowerCaseName) {
    return BUILT_IN.functions.get(lowerCaseName);
  }

  void add(ScalarFunction function) {
    functions.put(function.name().toLowerCase(Locale.ROOT), function);
  }

  void add(String name, Signature signature, ScalarFunction.Body body) {
    add(new ScalarFunction(name, signature, true, body));
  }

  void addUnary(String name, StaticType result, StaticType parameter, UnaryOperator<Object> body) {
    add(name, Signature.of(result, parameter), (arguments, _) -> body.apply(arguments[0]));
  }
}
