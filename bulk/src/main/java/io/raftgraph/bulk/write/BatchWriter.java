package io.raftgraph.bulk.write;

import com.google.common.collect.Lists;
import com.google.protobuf.InvalidProtocolBufferException;
import io.raftgraph.bulk.BulkException;
import io.raftgraph.bulk.HistoryCheck;
import io.raftgraph.bulk.conversion.ConversionPipeline;
import io.raftgraph.bulk.conversion.ConvertedRow;
import io.raftgraph.bulk.conversion.ConvertedRow.Accepted;
import io.raftgraph.client.CallType;
import io.raftgraph.client.RaftGraphClient;
import io.raftgraph.client.ResponseHandler;
import io.raftgraph.protocol.RaftGraphException;
import io.raftgraph.protocol.ShardRouting;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.ErrorDetail;
import io.raftgraph.protocol.v1.MutationResult;
import io.raftgraph.protocol.v1.WriteRequest;
import io.raftgraph.protocol.v1.WriteResponse;
import io.raftgraph.server.json.ProtoJson;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicLong;
import org.agrona.collections.LongHashSet;
import org.jspecify.annotations.Nullable;

/**
 * Writes mutations in single-shard requests. Two requests that name one element are never in flight
 * together, so the last row of an element wins despite retries. One thread calls all methods.
 */
final class BatchWriter {
  private static final int MAX_BATCH_ROWS = 2000;
  private static final int MAX_BATCH_BYTES = 256 << 10;
  private static final int MAX_UNSENT_BYTES = 16 << 20;
  private static final int MAX_REQUESTS_PER_SHARD = 6;
  private static final long MAX_IN_FLIGHT_BYTES_PER_NODE = 8 << 20;
  private static final long MAX_IN_FLIGHT_BYTES = 48 << 20;

  private final RaftGraphClient client;
  private final HistoryCheck history;
  private final ImportTotals totals;
  private final RejectsFile rejects;
  private final byte[] requestHeader;
  private final SendWindow window;
  private final @Nullable RowBatch[] unsentBatches;

  /** Oldest first. */
  private final Deque<SentBatch> sentBatches = new ArrayDeque<>();

  private final LongHashSet identities = new LongHashSet(8 * MAX_BATCH_ROWS);
  private long inFlightBytes;

  private record SentBatch(
      RowBatch rows,
      HistoryCheck history,
      CompletableFuture<ImportTotals> outcomes,
      long sendTimeNs,
      AtomicLong latencyNs)
      implements ResponseHandler {
    @Override
    public void onResponse(byte[] bytes, int offset, int length) {
      latencyNs.set(System.nanoTime() - sendTimeNs);
      try {
        ImportTotals counts = new ImportTotals();
        WriteResponse response = WriteResponse.parser().parseFrom(bytes, offset, length);
        history.checkResponse(response);
        for (MutationResult result : response.getResultsList()) {
          counts.addOutcome(result.getOutcome());
        }
        outcomes.complete(counts);
      } catch (InvalidProtocolBufferException | IllegalArgumentException | BulkException e) {
        outcomes.completeExceptionally(e);
      }
    }

    @Override
    public void onError(ErrorDetail error) {
      outcomes.completeExceptionally(new RaftGraphException(error));
    }
  }

  BatchWriter(
      RaftGraphClient client,
      WriteRequest writerFields,
      HistoryCheck history,
      ImportTotals totals,
      RejectsFile rejects) {
    requestHeader =
        ConversionPipeline.REQUEST_OPTIONS.toBuilder()
            .mergeFrom(writerFields)
            .build()
            .toByteArray();
    this.client = client;
    this.history = history;
    this.totals = totals;
    this.rejects = rejects;
    unsentBatches = new RowBatch[client.getTopology().getShardCount()];
    int maxBatchBytes = Math.min(MAX_BATCH_BYTES, MAX_UNSENT_BYTES / unsentBatches.length);
    long maxInFlightBytes =
        Math.min(
            MAX_IN_FLIGHT_BYTES,
            MAX_IN_FLIGHT_BYTES_PER_NODE * client.getTopology().getNodes().size());
    window = new SendWindow(maxInFlightBytes, maxBatchBytes);
  }

  /** {@link #flushRows} must separate the rows of different files. */
  void addRow(Accepted row) {
    int shard = getShard(row.vertexHash());
    int batchBytes = window.getRequestBytes();
    RowBatch batch = unsentBatches[shard];
    if (batch == null) {
      batch = new RowBatch(requestHeader, row, batchBytes + batchBytes / 16);
      unsentBatches[shard] = batch;
    }
    batch.addRow(row);
    if (batch.getRowCount() >= MAX_BATCH_ROWS || batch.getRequest().size() >= batchBytes) {
      sendBatch(shard);
    }
  }

  /**
   * Sends every added row, and returns the totals through the last of them. The future fails if a
   * request does; {@link #flushRows} then handles that failure.
   */
  CompletableFuture<ImportTotals> sendRows() {
    sendBatches();
    CompletableFuture<ImportTotals> result =
        CompletableFuture.completedFuture(new ImportTotals().addCounts(totals));
    for (SentBatch sent : sentBatches) {
      result = result.thenCombine(sent.outcomes, ImportTotals::addCounts);
    }
    return result;
  }

  /** Returns once every added row is counted in the totals. */
  void flushRows() {
    sendBatches();
    while (!sentBatches.isEmpty()) {
      awaitResponse(sentBatches.getFirst());
    }
  }

  private void sendBatches() {
    for (int shard = 0; shard < unsentBatches.length; shard++) {
      sendBatch(shard);
    }
  }

  private void sendBatch(int shard) {
    RowBatch batch = unsentBatches[shard];
    if (batch == null) {
      return;
    }
    unsentBatches[shard] = null;
    while (inFlightBytes >= window.getLimitBytes()) {
      awaitResponse(
          sentBatches.stream()
              .filter(sent -> sent.outcomes.isDone())
              .findFirst()
              .orElse(sentBatches.getFirst()));
    }
    List<SentBatch> earlierBatches =
        sentBatches.stream().filter(sent -> getShard(sent.rows.getVertexHash()) == shard).toList();
    identities.clear();
    batch.collectIdentities(identities);
    for (int index = 0; index < earlierBatches.size(); index++) {
      SentBatch earlier = earlierBatches.get(index);
      if (earlier.outcomes.isDone()
          || earlierBatches.size() - index >= MAX_REQUESTS_PER_SHARD
          || earlier.rows.containsAnyIdentity(identities)) {
        awaitResponse(earlier);
      }
    }
    sendRequest(batch);
  }

  private int getShard(long vertexHash) {
    return ShardRouting.getShard(vertexHash, unsentBatches.length);
  }

  private SentBatch sendRequest(RowBatch rows) {
    SentBatch sent =
        new SentBatch(
            rows, history, new CompletableFuture<>(), System.nanoTime(), new AtomicLong());
    sentBatches.add(sent);
    inFlightBytes += rows.getRequest().size();
    client.sendEncoded(CallType.WRITE, rows.getVertexHash(), rows.getRequest(), sent);
    return sent;
  }

  private void awaitResponse(SentBatch sent) {
    sentBatches.remove(sent);
    inFlightBytes -= sent.rows.getRequest().size();
    try {
      totals.addCounts(sent.outcomes.join());
      window.recordResponse(sent.rows.getRequest().size(), sent.latencyNs.get());
    } catch (CompletionException e) {
      if (!(e.getCause() instanceof RaftGraphException error)) {
        throw e.getCause() instanceof BulkException cause ? cause : e;
      }
      if (error.getCode() != ErrorCode.LIMIT_EXCEEDED
          && error.getCode() != ErrorCode.INVALID_ARGUMENT) {
        throw error;
      }
      bisectRefusedRows(sent.rows.decodeRows(), error.getDetail());
    }
  }

  /**
   * Finds the rows that only the stored state makes invalid, such as a merge past the size limit.
   */
  private void bisectRefusedRows(List<Accepted> rows, ErrorDetail error) {
    Accepted row = rows.getFirst();
    if (rows.size() == 1) {
      rejects.addRow(
          new ConvertedRow.Rejected(
              row.file().path().toString(),
              row.line(),
              ConversionPipeline.toReason(error),
              List.of(ProtoJson.toText(row.decodeMutation()))));
      return;
    }
    for (List<Accepted> half : Lists.partition(rows, Math.ceilDiv(rows.size(), 2))) {
      RowBatch batch = new RowBatch(requestHeader, row, 0);
      half.forEach(batch::addRow);
      awaitResponse(sendRequest(batch));
    }
  }
}
