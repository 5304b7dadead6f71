package io.raftgraph.cypher.semantic;

import io.raftgraph.cypher.error.CypherException;
import io.raftgraph.cypher.error.ErrorKind;
import io.raftgraph.cypher.error.Position;
import io.raftgraph.cypher.value.StaticType;

/** A term and the types that its value may have. */
record TypedTerm(Term term, StaticType type) {
  /** Returns the term, or throws if it can never have the type {@code expected}. */
  Term require(StaticType expected, Position position) {
    if (!type.mayBe(expected)) {
      throw new CypherException(
          ErrorKind.INVALID_ARGUMENT_TYPE,
          "Type mismatch: expected " + expected + " but was " + type,
          position);
    }
    return term;
  }
}
