package io.raftgraph.server.cypher.store;

import com.google.protobuf.MessageLite;
import io.raftgraph.cypher.budget.Budget;
import io.raftgraph.cypher.graph.PropertySelection;
import io.raftgraph.cypher.session.TransactionOptions;
import io.raftgraph.protocol.RaftGraphException;
import io.raftgraph.protocol.v1.Consistency;
import io.raftgraph.protocol.v1.GetRequest;
import io.raftgraph.protocol.v1.ScanVerticesRequest;
import io.raftgraph.protocol.v1.TraverseRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Creates and sends the read requests of one transaction, with its consistency. */
final class ReadClient {
  /** Bounds the time for which one batch occupies an event loop. */
  private static final int MAX_BATCH_SIZE = 64;

  /** What a request adds to {@link Budget#getStepCount}. */
  private static final int STEPS_PER_REQUEST = 100;

  private static final int MAX_NAMED_PROPERTIES = 16;

  private final NativeApi api;
  private final Consistency consistency;
  private final @Nullable Long maxLagMs;
  private final Bookmarks bookmarks;

  ReadClient(NativeApi api, TransactionOptions options, Bookmarks bookmarks) {
    this.api = api;
    this.bookmarks = bookmarks;
    // No bookmark covers several histories, but a leader read needs none.
    boolean isFollower = options.followerReads() && bookmarks.haveOneHistory();
    consistency = isFollower ? Consistency.FOLLOWER : Consistency.LEADER;
    maxLagMs = isFollower ? options.maxLagMs() : null;
  }

  GetRequest.Builder createGet() {
    var request = GetRequest.newBuilder().setConsistency(consistency).setBookmark(getBookmark());
    return maxLagMs == null ? request : request.setMaxLagMs(maxLagMs);
  }

  TraverseRequest.Builder createTraversal() {
    var request =
        TraverseRequest.newBuilder().setConsistency(consistency).setBookmark(getBookmark());
    return maxLagMs == null ? request : request.setMaxLagMs(maxLagMs);
  }

  ScanVerticesRequest.Builder createScan() {
    var request =
        ScanVerticesRequest.newBuilder().setConsistency(consistency).setBookmark(getBookmark());
    return maxLagMs == null ? request : request.setMaxLagMs(maxLagMs);
  }

  /**
   * Returns the property names for a request; none selects all. A request with an invalid or
   * undeclared name would be refused, while Cypher reads that property as null.
   */
  Set<String> selectNames(PropertySelection properties) {
    Set<String> names = properties.names();
    return !isSchemaStrict()
            && names.size() <= MAX_NAMED_PROPERTIES
            && names.stream().allMatch(Messages::isStorableLabel)
        ? names
        : Set.of();
  }

  boolean isSchemaStrict() {
    return api.getCachedSchema().isStrict();
  }

  byte[] read(MessageLite request, Budget budget) {
    return readAll(List.of(request), budget).getFirst();
  }

  /** Returns the encoded responses, after checking that {@code budget} has room to decode them. */
  List<byte[]> readAll(List<? extends MessageLite> requests, Budget budget) {
    List<byte[]> responses = new ArrayList<>(requests.size());
    long responseBytes = 0;
    for (int start = 0; start < requests.size(); start += MAX_BATCH_SIZE) {
      var batch = requests.subList(start, Math.min(requests.size(), start + MAX_BATCH_SIZE));
      budget.countSteps((long) STEPS_PER_REQUEST * batch.size());
      try {
        for (byte[] response : api.readAll(batch, budget)) {
          responses.add(response);
          responseBytes += response.length;
        }
      } catch (RaftGraphException e) {
        throw NativeErrors.convertError(e.getDetail());
      }
      budget.checkAllocation(2.0 * responseBytes);
    }
    return responses;
  }

  private String getBookmark() {
    return consistency == Consistency.FOLLOWER ? bookmarks.getMerged() : "";
  }
}
