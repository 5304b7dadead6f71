package io.raftgraph.server.cypher.store;

import io.raftgraph.cypher.graph.Mutation;
import io.raftgraph.protocol.v1.MergeLock;
import io.raftgraph.protocol.v1.MergeSearch;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Attaches the {@link Mutation.CheckSearch}es of one commit to the mutations of their elements. */
final class MergeSearches {
  private final long commitId;

  /** By the identity of a vertex or an edge. */
  private final Map<Object, Mutation.CheckSearch> searchesByElement = new HashMap<>();

  /** {@code commitId} must be random. */
  MergeSearches(long commitId, List<Mutation> mutations) {
    this.commitId = commitId;
    for (Mutation mutation : mutations) {
      if (mutation instanceof Mutation.CheckSearch search) {
        search.elements().forEach(element -> searchesByElement.put(element, search));
      }
    }
  }

  /** Returns {@code lock} with the search, if any, of the element that {@code mutation} names. */
  @Nullable MergeLock addSearch(Mutation mutation, int shard, @Nullable MergeLock lock) {
    Object element =
        switch (mutation) {
          case Mutation.PutVertex put -> put.id();
          case Mutation.PutEdge put -> put.id();
          case Mutation.CheckEdge check -> check.id();
          default -> null;
        };
    Mutation.CheckSearch search = searchesByElement.get(element);
    if (search == null) {
      return lock;
    }
    MergeLock.Builder message =
        lock == null ? MergeLock.newBuilder().setAction(MergeLock.Action.NONE) : lock.toBuilder();
    MergeSearch.Builder fields =
        message
            .getSearchBuilder()
            .setPattern(search.pattern())
            .setCommitId(commitId)
            .setIsLate(search.isLate() && mutation.isChange())
            .setNextKey(search.nextKeys().getOrDefault(element, ""));
    Long readIndex = search.readIndexesByShard().get(shard);
    if (readIndex != null) {
      fields.setReadIndex(readIndex);
    }
    return message.build();
  }
}
