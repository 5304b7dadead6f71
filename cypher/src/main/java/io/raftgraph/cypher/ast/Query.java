package io.raftgraph.cypher.ast;

import java.util.List;

/**
 * Clause sequences that are joined by {@code UNION} if {@code distinct}, or else by {@code UNION
 * ALL}.
 */
public record Query(List<List<Clause>> branches, boolean distinct) {
  public static Query of(Clause... clauses) {
    return new Query(List.of(List.of(clauses)), false);
  }
}
