package io.raftgraph.engine.repair;

import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.shard.Replica;
import io.raftgraph.engine.wire.MessageType;
import io.raftgraph.engine.wire.proto.RecordsRequest;
import io.raftgraph.raft.HistoryEpochs;
import io.raftgraph.storage.segment.EncodedRecords;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Fetches a range of the committed log from several sources at once and hands it out in order.
 *
 * <p>Requests name entries, not file offsets, so a source serves them wherever its segments are
 * cut, and also from its open segment. Each record carries its own checksum. Owned by one loop.
 */
final class RecordTransfer<T> {
  private static final int MAX_CHUNK_SIZE = 4 << 20;

  /** Consumes the records in order. */
  interface Sink<T> {
    /** Returns the array for the records of one reply. */
    default byte[] allocateArray(int minLength) {
      return new byte[minLength];
    }

    /** Returns the function that a background thread applies to the records of one request. */
    Function<EncodedRecords, T> createDecoder();

    /** Runs one of the callbacks in a later task. */
    void accept(T decoded, Runnable onConsumed, Runnable onFailure);
  }

  private record Reply<T>(EncodedRecords records, T decoded) {}

  private final SourceSet sources;
  private final int epoch;
  private final long lastIndex;
  private final int chunkSize;
  private final Sink<T> sink;
  private final Consumer<Boolean> onFinished;
  private final Map<Long, Reply<T>> receivedByFirstIndex = new HashMap<>();

  /** The first and last index of each range that is not yet requested. */
  private final TreeMap<Long, Long> missingRanges = new TreeMap<>();

  private long nextIndex;
  private long recordSizeEstimate;

  /**
   * What a request reserves. A reply ends with its segment, and a refund does not advance the
   * requests that already wait.
   */
  private int replySizeEstimate;

  private int inFlightCount;
  private boolean isConsuming;
  private boolean hasFailed;
  private boolean isFinished;

  /** {@code onFinished} is told, while the sink is idle, whether the whole range was consumed. */
  RecordTransfer(
      Replica replica,
      SourceSet sources,
      long firstIndex,
      long lastIndex,
      Sink<T> sink,
      Consumer<Boolean> onFinished) {
    this.sources = sources;
    this.epoch = HistoryEpochs.getEpoch(replica.getTerm());
    this.nextIndex = firstIndex;
    this.lastIndex = lastIndex;
    this.chunkSize = getChunkSize(replica.getLoop());
    this.sink = sink;
    this.onFinished = onFinished;
  }

  static int getChunkSize(EngineLoop loop) {
    return Math.clamp(loop.getSettings().get(RepairSettings.CHUNK_SIZE), 1, MAX_CHUNK_SIZE);
  }

  void start(long expectedBytes) {
    if (nextIndex <= lastIndex) {
      missingRanges.put(nextIndex, lastIndex);
      replySizeEstimate = (int) Math.min(chunkSize, expectedBytes);
      recordSizeEstimate = Math.max(1, expectedBytes / (lastIndex - nextIndex + 1));
    }
    continueTransfer();
  }

  private void abort() {
    hasFailed = true;
    finishConsuming();
  }

  private void finishConsuming() {
    isConsuming = false;
    continueTransfer();
  }

  private void continueTransfer() {
    if (isFinished) {
      return;
    }
    if (!isConsuming && (hasFailed || nextIndex > lastIndex)) {
      isFinished = true;
      onFinished.accept(!hasFailed);
      return;
    }
    Reply<T> reply = isConsuming ? null : receivedByFirstIndex.remove(nextIndex);
    if (reply != null) {
      isConsuming = true;
      nextIndex += reply.records().getCount();
      sink.accept(reply.decoded(), this::finishConsuming, this::abort);
    }
    // The rest of a short reply is requested even with a full window, which would otherwise wait
    // for it.
    while (!hasFailed
        && !missingRanges.isEmpty()
        && (inFlightCount + receivedByFirstIndex.size() < SourceSet.WINDOW_SIZE
            || missingRanges.firstKey() == nextIndex)) {
      requestNextRange();
    }
  }

  private void requestNextRange() {
    Map.Entry<Long, Long> range = missingRanges.pollFirstEntry();
    long fromIndex = range.getKey();
    long toIndex = Math.min(range.getValue(), fromIndex + chunkSize / recordSizeEstimate);
    if (toIndex < range.getValue()) {
      missingRanges.put(toIndex + 1, range.getValue());
    }
    inFlightCount++;
    Function<EncodedRecords, T> decoder = sink.createDecoder();
    sources.fetch(
        new SourceSet.Request<Reply<T>>(
            MessageType.READ_RECORDS,
            replySizeEstimate,
            mayCompress ->
                RecordsRequest.newBuilder()
                    .setEpoch(epoch)
                    .setPinnedIndex(nextIndex)
                    .setFromIndex(fromIndex)
                    .setToIndex(toIndex)
                    .setMaxBytes(2 * chunkSize)
                    .setMayCompress(mayCompress)
                    .build(),
            sink::allocateArray,
            content -> {
              EncodedRecords records = EncodedRecords.verify("of a peer", content, fromIndex);
              return new Reply<>(records, decoder.apply(records));
            },
            reply -> onReply(toIndex, reply),
            () -> {
              hasFailed = true;
              continueTransfer();
            }));
  }

  private void onReply(long toIndex, Reply<T> reply) {
    EncodedRecords records = reply.records();
    int replySize = records.getSizeBytes();
    replySizeEstimate = (replySizeEstimate + replySize) / 2;
    recordSizeEstimate = (recordSizeEstimate + replySize / records.getCount()) / 2;
    long followingIndex = records.getFirstIndex() + records.getCount();
    if (followingIndex <= toIndex) {
      missingRanges.put(followingIndex, toIndex);
    }
    inFlightCount--;
    receivedByFirstIndex.put(records.getFirstIndex(), reply);
    continueTransfer();
  }
}
