package io.raftgraph.server.cypher.store;

import com.google.protobuf.MessageLite;
import com.google.protobuf.WireFormat;
import io.raftgraph.cypher.budget.Budget;
import io.raftgraph.cypher.graph.PropertySelection;
import io.raftgraph.cypher.session.TransactionOptions;
import io.raftgraph.engine.wire.proto.AwaitMirrorsRequest;
import io.raftgraph.engine.wire.proto.AwaitMirrorsResponse;
import io.raftgraph.engine.wire.proto.ClusterSecretRequest;
import io.raftgraph.protocol.RaftGraphException;
import io.raftgraph.protocol.v1.Consistency;
import io.raftgraph.protocol.v1.GetRequest;
import io.raftgraph.protocol.v1.GetResponse;
import io.raftgraph.protocol.v1.GetSchemaRequest;
import io.raftgraph.protocol.v1.ScanVerticesRequest;
import io.raftgraph.protocol.v1.ShardRead;
import io.raftgraph.protocol.v1.TraverseRequest;
import io.raftgraph.protocol.wire.WireReader;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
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
  private final boolean allowsFollowers;
  private final @Nullable Long maxLagMs;
  private final Bookmarks bookmarks;
  private final RetryPolicy retries;
  private final InHalfWaits inHalves;
  private final Map<Integer, Long> getIndexesByShard = new HashMap<>();
  private final Map<Integer, Long> otherIndexesByShard = new HashMap<>();
  private long lagMs;
  private boolean isWritingStatement;

  ReadClient(
      NativeApi api,
      TransactionOptions options,
      Bookmarks bookmarks,
      RetryPolicy retries,
      InHalfWaits inHalves) {
    this.retries = retries;
    this.inHalves = inHalves;
    this.api = api;
    this.bookmarks = bookmarks;
    // No bookmark covers several histories, but a leader read needs none.
    allowsFollowers = options.followerReads() && bookmarks.haveOneHistory();
    maxLagMs = options.maxLagMs();
  }

  /** A follower read may be older than an earlier read, so a writing statement sends none. */
  void beginStatement(boolean isWriting) {
    isWritingStatement = isWriting;
  }

  boolean isWritingStatement() {
    return isWritingStatement;
  }

  GetRequest.Builder createGet() {
    var request =
        GetRequest.newBuilder().setConsistency(getConsistency()).setBookmark(getBookmark());
    return maxLagMs == null || !readsFollowers() ? request : request.setMaxLagMs(maxLagMs);
  }

  TraverseRequest.Builder createTraversal() {
    var request =
        TraverseRequest.newBuilder().setConsistency(getConsistency()).setBookmark(getBookmark());
    return maxLagMs == null || !readsFollowers() ? request : request.setMaxLagMs(maxLagMs);
  }

  ScanVerticesRequest.Builder createScan() {
    var request =
        ScanVerticesRequest.newBuilder()
            .setConsistency(getConsistency())
            .setBookmark(getBookmark());
    return maxLagMs == null || !readsFollowers() ? request : request.setMaxLagMs(maxLagMs);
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
      awaitMirrors(inHalves.prepareReads(batch), budget);
      List<byte[]> batchResponses = sendBatch(batch, budget);
      for (int index = 0; index < batch.size(); index++) {
        byte[] response = batchResponses.get(index);
        responses.add(response);
        responseBytes += response.length;
        recordShardReads(batch.get(index), response);
      }
      budget.checkAllocation(2.0 * responseBytes);
    }
    return responses;
  }

  /** Does nothing if {@code request} is null. */
  void awaitMirrors(@Nullable AwaitMirrorsRequest request, Budget budget) {
    if (request != null) {
      byte[] response = sendBatch(List.of(request), budget).getFirst();
      String bookmark =
          Messages.parseResponse(response, AwaitMirrorsResponse.parser()).getBookmark();
      if (!bookmark.isEmpty()) {
        bookmarks.add(bookmark);
      }
    }
  }

  boolean readsFollowers() {
    return allowsFollowers && !isWritingStatement;
  }

  /** Returns the highest {@code lag_ms} of the reads since the last call. */
  long takeLagMs() {
    long result = lagMs;
    lagMs = 0;
    return result;
  }

  private List<byte[]> sendBatch(List<? extends MessageLite> batch, Budget budget) {
    while (true) {
      try {
        return api.readAll(batch, budget);
      } catch (RaftGraphException e) {
        retries.awaitRetry(e.getDetail(), budget);
      }
    }
  }

  /**
   * See {@link io.raftgraph.cypher.graph.Graph#takeReadIndexes}. Keys are searched by gets, so only
   * those count in a shard that has any. The traversal index may report an older log index.
   */
  Map<Integer, Long> takeReadIndexes() {
    Map<Integer, Long> result = new HashMap<>(otherIndexesByShard);
    result.putAll(getIndexesByShard);
    getIndexesByShard.clear();
    otherIndexesByShard.clear();
    return result;
  }

  private void recordShardReads(MessageLite request, byte[] response) {
    if (!(readsFollowers() || isWritingStatement)
        || request instanceof GetSchemaRequest
        || request instanceof ClusterSecretRequest) {
      return;
    }
    WireReader input = new WireReader(response);
    while (input.hasRemaining()) {
      int tag = input.readVarint32();
      // The responses of all reads of the graph have this field number.
      if (WireFormat.getTagFieldNumber(tag) == GetResponse.SHARDS_FIELD_NUMBER) {
        ShardRead read = input.readMessage(ShardRead.parser());
        if (isWritingStatement) {
          (request instanceof GetRequest ? getIndexesByShard : otherIndexesByShard)
              .merge(read.getShard(), read.getAppliedIndex(), Math::min);
        } else {
          lagMs = Math.max(lagMs, read.getLagMs() < 0 ? Long.MAX_VALUE : read.getLagMs());
        }
      } else {
        input.skipField(tag);
      }
    }
  }

  private Consistency getConsistency() {
    return readsFollowers() ? Consistency.FOLLOWER : Consistency.LEADER;
  }

  private String getBookmark() {
    return readsFollowers() ? bookmarks.getMerged() : "";
  }
}
