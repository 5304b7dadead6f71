package io.raftgraph.cypher.ast;

import java.util.List;

/**
 * {@code :A|B} if {@code disjunction}, or else {@code :A:B}. Without names, it accepts any label.
 */
public record Labels(List<String> names, boolean disjunction) {
  public static final Labels ANY = new Labels(List.of(), false);
}
