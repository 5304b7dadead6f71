package io.raftgraph.bulk;

import io.raftgraph.protocol.Bookmark;
import io.raftgraph.protocol.v1.ClusterMap;
import io.raftgraph.protocol.v1.WriteResponse;

/**
 * Stops a bulk write that spans an {@code admin force-leader}, which may have discarded rows that
 * were already acknowledged.
 *
 * @param map the cluster map at the start of the run
 * @param remedy ends the error message
 */
public record HistoryCheck(ClusterMap map, String remedy) {
  /** Returns the id of the last recovery plan in {@code map}, or 0. */
  public static long getPlanId(ClusterMap map) {
    return map.getRecoveryPlansCount() == 0 ? 0 : map.getRecoveryPlansList().getLast().getId();
  }

  /** Throws if another history than that of {@code map} has sent {@code response}. */
  public void checkResponse(WriteResponse response) {
    if (Bookmark.decode(response.getBookmark()).historyId()
        != map.getHistoryId() + getPlanId(map)) {
      throw createError();
    }
  }

  public BulkException createError() {
    return new BulkException(
        "admin force-leader has rebuilt the cluster, which may have lost the rows that were written before it; "
            + remedy);
  }
}
