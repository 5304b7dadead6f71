package io.raftgraph.cypher.graph;

import io.raftgraph.cypher.budget.Budget;
import io.raftgraph.cypher.value.Direction;
import io.raftgraph.cypher.value.Edge;
import io.raftgraph.cypher.value.EdgeId;
import io.raftgraph.cypher.value.VertexId;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The stored graph, as a transaction sees it without its own writes.
 *
 * <p>Each call is one batch, and blocks the statement's thread, which is never an event loop. An
 * implementation waits at most for {@link Budget#getRemainingTime}, stops waiting when that thread
 * is interrupted, and charges the edges and vertices that it examines to the budget. It reports
 * failures as {@link CypherException}. An identity that the store cannot hold, such as one with an
 * empty key, does not exist. Property values are strings, integers, finite floats, booleans, and
 * flat lists of those.
 */
public interface Graph {
  /**
   * Precedes the reads of each statement. For one that writes, no read may be older than an earlier
   * one, and each edge needs its version. One that deletes must see every acknowledged edge.
   */
  default void beginStatement(boolean isWriting, boolean isDeleting) {}

  /** Records that a {@code MERGE} has found the stored vertex {@code id}. */
  default void recordMatch(VertexId id) {}

  /** Records that a {@code MERGE} has found the stored edge {@code id}, and does not write it. */
  default void recordMatch(EdgeId id) {}

  /**
   * Waits until the changes that made writes of the statement unnecessary are visible from both
   * ends of their edges. {@code hasWrites} tells whether a {@link #write} follows.
   */
  default void finishStatement(boolean hasWrites, Budget budget) {}

  /**
   * Waits until the changes that are saved at the source of one of {@code pairs} are visible at its
   * target. Labels and keys are ignored.
   */
  default void awaitInHalves(Collection<EdgeId> pairs, Budget budget) {}

  /**
   * Throws if a strict schema lacks one of {@code names}. Each statement is checked before it runs,
   * so that a refusal does not depend on what is pushed down.
   */
  void checkNames(Set<SchemaName> names, Budget budget);

  /**
   * Returns the labels of {@code kind} that a strict schema declares, or null if others may be in
   * use.
   */
  @Nullable List<String> findDeclaredLabels(SchemaName.Kind kind, Budget budget);

  /** Returns those of the vertices that exist. */
  List<Vertex> getVertices(Collection<VertexId> ids, PropertySelection properties, Budget budget);

  /** Returns those of the edges that exist. */
  List<Edge> getEdges(Collection<EdgeId> ids, Budget budget);

  /**
   * Returns the first page of the selected edges, by source and then newest first. A vertex that
   * does not exist has no edges, and {@link Direction#BOTH} selects a self-loop once.
   */
  Page<Expansion.Match> expand(Expansion expansion, Budget budget);

  /**
   * Returns each vertex's stored degree. {@code direction} is not {@code BOTH}, and empty {@code
   * labels} accept any.
   */
  long[] countEdges(
      List<VertexId> vertices, Direction direction, Set<String> labels, Budget budget);

  /**
   * Returns the first page of the vertices that have {@code label}, unless it is null, and meet all
   * {@code conditions}.
   */
  Page<Vertex> scanVertices(@Nullable String label, List<Condition> conditions, Budget budget);

  /** Returns the declared property indexes, sorted by name. */
  List<NamedIndex> listIndexes(Budget budget);

  /** Applies {@code commands} in order and atomically, and waits until the indexes are built. */
  void changeIndexes(List<IndexCommand> commands, Budget budget);

  /** Returns the secret for deriving keys, which is empty until an upgrade is finalized. */
  byte[] getSecret(Budget budget);

  /** Returns whether {@link #write} takes {@link Mutation.CheckSearch}. */
  default boolean checksSearches() {
    return true;
  }

  /** Returns by shard the lowest log index of a writing statement's reads since the last call. */
  default Map<Integer, Long> takeReadIndexes() {
    return Map.of();
  }

  /**
   * Returns whether a commit holds the {@link Mutation.LockPattern} with {@code name} in the shard
   * of the source of one of {@code edges}.
   */
  default boolean isLocked(long name, Collection<EdgeId> edges, Budget budget) {
    return false;
  }

  /** Returns the shard of {@code id}, in which the versions of all changes rise. */
  int getShard(VertexId id);

  /** Returns {@code properties} as the store would hold them in an element with {@code label}. */
  default Map<String, Object> convertProperties(
      SchemaName.Kind labelKind, String label, Map<String, Object> properties) {
    return properties;
  }

  /** Returns whether any write request is atomic, whatever its deciding vertices. */
  boolean hasOneShard();

  /**
   * Applies {@code mutations} in order, and atomically unless they have several deciding vertices
   * in a cluster of several shards. It is not interrupted. If nothing was applied, a version that
   * differs is {@link ErrorKind#WRITE_CONFLICT}, and an edge that prevents a deletion is {@link
   * ErrorKind#CONSTRAINT_VIOLATION}.
   *
   * @return for each put among {@code mutations}, the version of its element
   */
  long[] write(List<Mutation> mutations, Budget budget);
}
