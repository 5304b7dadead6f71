package io.raftgraph.cli.bulk;

import com.google.common.collect.Lists;
import com.google.protobuf.InvalidProtocolBufferException;
import io.raftgraph.cli.bulk.ConvertedRow.Accepted;
import io.raftgraph.client.CallType;
import io.raftgraph.client.RaftGraphClient;
import io.raftgraph.client.ResponseHandler;
import io.raftgraph.protocol.RaftGraphException;
import io.raftgraph.protocol.ShardRouting;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.ErrorDetail;
import io.raftgraph.protocol.v1.WriteRequest;
import io.raftgraph.protocol.v1.WriteResponse;
import io.raftgraph.protocol.wire.WireWriter;
import io.raftgraph.server.json.ProtoJson;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Writes mutations in single-shard requests. Each shard's mutations are partitioned by element, and
 * a partition has one request in flight, so the last row of an element wins despite retries. One
 * thread calls all methods.
 */
final class BatchWriter {
  private static final int MIN_PARTITION_COUNT = 64;
  private static final int MAX_BATCH_ROWS = 2000;

  /** Bounds the batches being filled, and separately those in flight. */
  private static final int MAX_BUFFERED_BYTES = 16 << 20;

  private final RaftGraphClient client;
  private final ImportTotals totals;
  private final RejectsFile rejects;
  private final int shardCount;
  private final int partitionsPerShard;
  private final List<Partition> partitions;

  private long inFlightBytes;

  private static final class Partition {
    private List<Accepted> batch = new ArrayList<>();
    private int batchBytes;
    private @Nullable SentBatch inFlight;
  }

  private record SentBatch(
      List<Accepted> rows, int sizeBytes, CompletableFuture<WriteResponse> response)
      implements ResponseHandler {
    WireWriter encodeRequest() {
      WireWriter request = new WireWriter(sizeBytes + Integer.BYTES * rows.size());
      for (Accepted row : rows) {
        request.writeDelimitedTag(WriteRequest.MUTATIONS_FIELD_NUMBER).writeBytes(row.mutation());
      }
      return request;
    }

    @Override
    public void onResponse(byte[] bytes, int offset, int length) {
      try {
        response.complete(WriteResponse.parser().parseFrom(bytes, offset, length));
      } catch (InvalidProtocolBufferException e) {
        response.completeExceptionally(e);
      }
    }

    @Override
    public void onError(ErrorDetail error) {
      response.completeExceptionally(new RaftGraphException(error));
    }
  }

  BatchWriter(RaftGraphClient client, ImportTotals totals, RejectsFile rejects) {
    this.client = client;
    this.totals = totals;
    this.rejects = rejects;
    shardCount = client.getTopology().getShardCount();
    partitionsPerShard = Math.ceilDiv(MIN_PARTITION_COUNT, shardCount);
    partitions =
        Stream.generate(Partition::new).limit((long) shardCount * partitionsPerShard).toList();
  }

  void addRow(Accepted row) {
    int shard = ShardRouting.getShard(row.vertexHash(), shardCount);
    Partition partition =
        partitions.get(
            shard * partitionsPerShard + Math.floorMod(row.identityHash(), partitionsPerShard));
    partition.batch.add(row);
    partition.batchBytes += row.mutation().length;
    if (partition.batch.size() >= MAX_BATCH_ROWS
        || partition.batchBytes >= MAX_BUFFERED_BYTES / partitions.size()) {
      sendBatch(partition);
    }
  }

  /** Returns once every added row is counted in the totals. */
  void flushRows() {
    partitions.forEach(this::sendBatch);
    partitions.forEach(this::awaitPartition);
  }

  private void sendBatch(Partition partition) {
    if (partition.batch.isEmpty()) {
      return;
    }
    awaitPartition(partition);
    // Only rows that are larger than a batch can reach this limit.
    if (inFlightBytes > 2 * MAX_BUFFERED_BYTES) {
      partitions.forEach(this::awaitPartition);
    }
    partition.inFlight = sendRequest(partition.batch, partition.batchBytes);
    partition.batch = new ArrayList<>();
    partition.batchBytes = 0;
  }

  /** Copies the rows on another thread, because the calling one also parses the file. */
  private SentBatch sendRequest(List<Accepted> rows, int sizeBytes) {
    SentBatch sent = new SentBatch(rows, sizeBytes, new CompletableFuture<>());
    inFlightBytes += sizeBytes;
    CompletableFuture.runAsync(
            () ->
                client.sendEncoded(
                    CallType.WRITE, rows.getFirst().vertexHash(), sent.encodeRequest(), sent))
        .whenComplete(
            (_, failure) ->
                Optional.ofNullable(failure).ifPresent(sent.response::completeExceptionally));
    return sent;
  }

  private void awaitPartition(Partition partition) {
    if (partition.inFlight != null) {
      awaitResponse(partition.inFlight);
      partition.inFlight = null;
    }
  }

  private void awaitResponse(SentBatch sent) {
    inFlightBytes -= sent.sizeBytes;
    try {
      sent.response
          .join()
          .getResultsList()
          .forEach(result -> totals.addOutcome(result.getOutcome()));
    } catch (CompletionException e) {
      if (!(e.getCause() instanceof RaftGraphException error)) {
        throw e;
      }
      if (error.getCode() != ErrorCode.LIMIT_EXCEEDED
          && error.getCode() != ErrorCode.INVALID_ARGUMENT) {
        throw error;
      }
      bisectRefusedRows(sent.rows, error.getDetail());
    }
  }

  /**
   * Finds the rows that only the stored state makes invalid, such as a merge past the size limit.
   */
  private void bisectRefusedRows(List<Accepted> rows, ErrorDetail error) {
    if (rows.size() > 1) {
      for (List<Accepted> half : Lists.partition(rows, Math.ceilDiv(rows.size(), 2))) {
        awaitResponse(
            sendRequest(half, half.stream().mapToInt(row -> row.mutation().length).sum()));
      }
      return;
    }
    Accepted row = rows.getFirst();
    rejects.addRow(
        new ConvertedRow.Rejected(
            row.file().path().toString(),
            row.line(),
            RejectsFile.toReason(error),
            List.of(ProtoJson.toText(row.decodeMutation()))));
  }
}
