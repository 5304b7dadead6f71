package io.raftgraph.graph.state;

import io.raftgraph.graph.store.EdgeDirection;
import io.raftgraph.graph.store.Slice;
import java.util.List;
import java.util.Map;

/**
 * The {@link Deletion}s that ran in the target shards of one request after it had begun. A put that
 * changes nothing keeps its edge's version, so such a deletion would remove the edge later. See
 * journal/puts-during-deletes.md.
 */
public final class RemoteDeletions {
  /** For a shard that has no peers, such as a scratch one. */
  static final RemoteDeletions NONE = new RemoteDeletions(Map.of(), false);

  /** Makes the evaluation throw {@link UnreadException} if it depends on the deletions. */
  public static final RemoteDeletions UNREAD = new RemoteDeletions(Map.of(), false);

  /** The request has had no effect, and must be evaluated again with the deletions. */
  public static final class UnreadException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private UnreadException() {
      super("the deletions of a target shard are unread", null, false, false);
    }
  }

  /** What a put that changes nothing must do. */
  enum Action {
    KEEP_VERSION,
    RAISE_VERSION,
    WAIT
  }

  private final Map<Integer, Map<Slice, List<Deletion>>> deletionsByShard;
  private final boolean raisesIfUnanswered;

  /**
   * @param deletionsByShard for each shard that has answered, its deletions by their vertex
   * @param raisesIfUnanswered whether a put into any other shard gets a new version, which is
   *     always safe, instead of waiting
   */
  public RemoteDeletions(
      Map<Integer, Map<Slice, List<Deletion>>> deletionsByShard, boolean raisesIfUnanswered) {
    this.deletionsByShard = deletionsByShard;
    this.raisesIfUnanswered = raisesIfUnanswered;
  }

  /** {@code needsCurrentVersion} is whether the put has a condition that a deletion would fail. */
  Action getAction(
      Slice target,
      Slice label,
      PendingGraph.Element edge,
      boolean needsCurrentVersion,
      ShardState source) {
    int targetShard = source.getShardOf(target);
    if (targetShard == source.getShard() || this == NONE) {
      return Action.KEEP_VERSION;
    }
    if (this == UNREAD) {
      throw new UnreadException();
    }
    Map<Slice, List<Deletion>> deletionsByVertex = deletionsByShard.get(targetShard);
    if (deletionsByVertex == null) {
      return raisesIfUnanswered ? Action.RAISE_VERSION : Action.WAIT;
    }
    Action action = Action.KEEP_VERSION;
    for (Deletion deletion : deletionsByVertex.getOrDefault(target, List.of())) {
      if (deletion.coversHalf(
          EdgeDirection.IN, label, source.getShard(), edge.version, edge.timestampMs)) {
        if (needsCurrentVersion || deletion.coversUpdates()) {
          return Action.WAIT;
        }
        action = Action.RAISE_VERSION;
      }
    }
    return action;
  }
}
