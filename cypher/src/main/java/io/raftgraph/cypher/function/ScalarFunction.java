package io.raftgraph.cypher.function;

import static io.raftgraph.cypher.value.Null.NULL;

import io.raftgraph.cypher.error.CypherException;
import io.raftgraph.cypher.error.ErrorKind;
import io.raftgraph.cypher.value.ValueType;

/** A function of one row. If {@code propagatesNull}, a null argument gives null without a call. */
public record ScalarFunction(String name, Signature signature, boolean propagatesNull, Body body) {
  /** Computes a result from arguments that match the signature. */
  public interface Body {
    Object apply(Object[] arguments, Environment environment);
  }

  public Object call(Object[] arguments, Environment environment) {
    for (int i = 0; i < arguments.length; i++) {
      if (propagatesNull && arguments[i] == NULL) {
        return NULL;
      }
      if (!signature.getParameter(i).accepts(arguments[i])) {
        throw new CypherException(
            ErrorKind.TYPE_ERROR,
            "Argument "
                + (i + 1)
                + " of "
                + name
                + "() must be "
                + signature.getParameter(i)
                + " but was "
                + ValueType.of(arguments[i]));
      }
    }
    return body.apply(arguments, environment);
  }

  /** Returns whether equal arguments give equal results throughout a statement. */
  public boolean isDeterministic() {
    return !name.equals("rand") && !name.equals("randomUUID") && !name.endsWith(".realtime");
  }
}
