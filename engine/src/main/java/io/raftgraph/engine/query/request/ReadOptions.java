package io.raftgraph.engine.query.request;

import io.raftgraph.engine.runtime.RecoveryPlans;
import io.raftgraph.engine.runtime.Topology;
import io.raftgraph.protocol.Bookmark;
import io.raftgraph.protocol.RaftGraphException;
import io.raftgraph.protocol.v1.Consistency;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.FindPathsRequest;
import io.raftgraph.protocol.v1.GetRequest;
import io.raftgraph.protocol.v1.ScanVerticesRequest;
import io.raftgraph.protocol.v1.SubgraphRequest;
import io.raftgraph.protocol.v1.TraverseRequest;
import org.jspecify.annotations.Nullable;

/**
 * The fields that all read requests share. The numbers are unsigned.
 *
 * @param maxLagMs {@link #UNBOUNDED_LAG} if the request has none
 */
public record ReadOptions(
    Consistency consistency,
    long maxLagMs,
    String bookmark,
    int timeoutMs,
    boolean profile,
    long maxEdgesExamined) {
  public static final long UNBOUNDED_LAG = -1;

  public ReadOptions {
    QueryValidator.require(
        consistency != Consistency.UNRECOGNIZED, "consistency", "must be LEADER or FOLLOWER");
  }

  /** Returns the bookmark, or null if there is none, or throws INVALID_ARGUMENT. */
  public @Nullable Bookmark decodeBookmark(Topology topology) {
    if (bookmark.isEmpty()) {
      return null;
    }
    Bookmark decoded = Bookmark.decode(bookmark);
    if (RecoveryPlans.namesUnknownPlan(topology.getClusterMap(), decoded.historyId())) {
      throw new RaftGraphException(
          ErrorCode.UNAVAILABLE,
          "bookmark is from after an admin force-leader that this node may have missed; retry on another node, or leave it out if that recovery was given up");
    }
    QueryValidator.require(
        decoded.historyId() == topology.getBookmarkHistoryId(),
        "bookmark",
        "comes from another cluster, or from before a restore or an admin force-leader; leave it out");
    return decoded;
  }

  public ReadOptions withTimeout(int newTimeoutMs) {
    return newTimeoutMs == timeoutMs
        ? this
        : new ReadOptions(consistency, maxLagMs, bookmark, newTimeoutMs, profile, maxEdgesExamined);
  }

  public static ReadOptions from(GetRequest request) {
    long maxLagMs = request.hasMaxLagMs() ? request.getMaxLagMs() : UNBOUNDED_LAG;
    return new ReadOptions(
        request.getConsistency(),
        maxLagMs,
        request.getBookmark(),
        request.getTimeoutMs(),
        false,
        0);
  }

  public static ReadOptions from(ScanVerticesRequest request) {
    long maxLagMs = request.hasMaxLagMs() ? request.getMaxLagMs() : UNBOUNDED_LAG;
    return new ReadOptions(
        request.getConsistency(),
        maxLagMs,
        request.getBookmark(),
        request.getTimeoutMs(),
        false,
        0);
  }

  public static ReadOptions from(TraverseRequest request) {
    return new ReadOptions(
        request.getConsistency(),
        request.hasMaxLagMs() ? request.getMaxLagMs() : UNBOUNDED_LAG,
        request.getBookmark(),
        request.getTimeoutMs(),
        request.getProfile(),
        request.getMaxEdgesExamined());
  }

  public static ReadOptions from(FindPathsRequest request) {
    return new ReadOptions(
        request.getConsistency(),
        request.hasMaxLagMs() ? request.getMaxLagMs() : UNBOUNDED_LAG,
        request.getBookmark(),
        request.getTimeoutMs(),
        request.getProfile(),
        request.getMaxEdgesExamined());
  }

  public static ReadOptions from(SubgraphRequest request) {
    return new ReadOptions(
        request.getConsistency(),
        request.hasMaxLagMs() ? request.getMaxLagMs() : UNBOUNDED_LAG,
        request.getBookmark(),
        request.getTimeoutMs(),
        request.getProfile(),
        request.getMaxEdgesExamined());
  }
}
