package io.raftgraph.cypher.graph;

import org.jspecify.annotations.Nullable;

/** A change of the property indexes. */
public sealed interface IndexCommand {
  /** Without a {@code name}, the index gets a default one. */
  record Create(@Nullable String name, IndexedProperty target, boolean ifNotExists)
      implements IndexCommand {}

  record Drop(String name, boolean ifExists) implements IndexCommand {}

  /** An index or a uniqueness constraint on {@code key}, which every label has already. */
  record AcceptKey() implements IndexCommand {}
}
