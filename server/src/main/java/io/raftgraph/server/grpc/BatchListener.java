package io.raftgraph.server.grpc;

import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.Status;
import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.runtime.IndexNodes;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.protocol.RaftGraphException;
import io.raftgraph.protocol.v1.BatchResponse;
import io.raftgraph.protocol.wire.MalformedDataException;
import io.raftgraph.protocol.wire.WireWriter;
import io.raftgraph.server.api.ApiContext;
import io.raftgraph.server.api.SendBudget;
import io.raftgraph.server.loop.ServerLoop;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.agrona.collections.IntArrayList;
import org.jspecify.annotations.Nullable;

/**
 * Serves one {@code GraphService.Batch} stream. Confined to the loop of its connection.
 *
 * <p>A write runs on the loop that owns its first shard, which it has to reach anyway. Reads run
 * where {@link LoopBalancer} finds spare time.
 *
 * <p>The stream stops reading while the client does not read its results, or while other loops have
 * not yet taken the calls that were passed to them.
 */
final class BatchListener extends ServerCall.Listener<byte[]>
    implements DirectMessageReader.Receiver {
  private static final int MAX_UNSENT_BYTES = 4 << 20;

  /** Unsent bytes beyond this are charged to the budget. */
  private static final int READY_THRESHOLD_BYTES = 64 << 10;

  private static final int MAX_QUEUED_BYTES = 8 << 20;
  private static final long QUEUE_POLL_MS = 1;
  private static final int READS_PER_GROUP = 32;
  private static final int[] NO_OFFSETS = {};

  /** An empty call takes two bytes, and its error result about eighty. */
  private static final int MAX_CALLS_PER_MESSAGE = 100_000;

  private final ApiContext api;
  private final ServerCall<byte[], Slice> stream;
  private final ServerLoop loop = ServerLoop.getCurrent();
  private final SendBudget budget;
  private final BatchOptions options;
  private final @Nullable DirectMessageWriter directWriter;
  private final @Nullable DirectMessageReader directReader;
  private final BatchWorker[] workers;
  private final LoopBalancer balancer;
  private final IntArrayList[] writeOffsetsByLoop;
  private final IntArrayList[] readOffsetsByLoop;

  private final AtomicLong queuedBytes = new AtomicLong();
  private final PacedFlusher flusher = new PacedFlusher(this::flushAfterCycle);
  private final CompletableFuture<Boolean> completion = new CompletableFuture<>();
  private WireWriter response = new WireWriter();

  /** The part of the budget held by responses sent since the stream was last ready. */
  private long reservedBytes;

  /** The size of those responses, including the ones that are too small for the budget. */
  private long unsentBytes;

  private int unansweredCount;
  private boolean isMessageRequested;
  private boolean isHalfClosed;

  BatchListener(ApiContext api, ServerCall<byte[], Slice> stream, BatchOptions options) {
    this.api = api;
    this.options = options;
    this.stream = stream;
    this.budget = GrpcConnection.of(stream).createBatchBudget();
    this.directWriter = GrpcConnection.of(stream).createDirectWriter();
    this.directReader =
        options.hasEncoding() ? null : GrpcConnection.of(stream).createDirectReader(this);
    this.workers = new BatchWorker[api.loops().size()];
    this.writeOffsetsByLoop = new IntArrayList[workers.length];
    this.readOffsetsByLoop = new IntArrayList[workers.length];
    this.balancer =
        new LoopBalancer(
            workers.length, loop.getIndex(), loopIndex -> api.loops().get(loopIndex).getSpareNs());
    Arrays.setAll(workers, this::createWorker);
    Arrays.setAll(writeOffsetsByLoop, _ -> new IntArrayList());
    Arrays.setAll(readOffsetsByLoop, _ -> new IntArrayList());
  }

  /**
   * Sends the first response and starts to read. Throws {@link RaftGraphException} if the engine
   * has not started.
   */
  BatchListener open() {
    loop.getEngineLoop();
    stream.setOnReadyThreshold(READY_THRESHOLD_BYTES);
    stream.sendHeaders(new Metadata());
    sendResponse();
    requestMessage();
    return this;
  }

  /** Completes when the stream is cancelled, or its trailers have followed the last response. */
  CompletableFuture<Boolean> getCompletion() {
    return completion;
  }

  /** Ends the stream after the results that it has. Thread-safe. */
  void closeStream() {
    loop.getIoLoop()
        .execute(
            () -> {
              flushResponse();
              // An error code would claim that the unanswered writes were not applied.
              stream.close(
                  Status.UNAVAILABLE.withDescription("this node is stopping"), new Metadata());
            });
  }

  @Override
  public void onMessage(byte[] batch) {
    isMessageRequested = false;
    if (directReader != null) {
      directReader.recordDeliveredMessage(batch);
    }
    receiveMessage(batch);
    requestMessage();
  }

  /** The request for a message stays open, so gRPC delivers one more before the stream stops. */
  @Override
  public boolean acceptsMessage() {
    return isMessageRequested
        && !GuardedCall.isClosed(stream)
        && !completion.isDone()
        && unsentBytes < MAX_UNSENT_BYTES
        && queuedBytes.get() <= MAX_QUEUED_BYTES;
  }

  @Override
  public void receiveMessage(byte[] batch) {
    try {
      assignCalls(batch);
    } catch (MalformedDataException e) {
      stream.close(
          Status.INVALID_ARGUMENT.withDescription("invalid BatchRequest: " + e.getMessage()),
          new Metadata());
      return;
    }
    // This loop is last, so that the others work in parallel with it.
    for (int step = 1; step <= workers.length; step++) {
      int loopIndex = (loop.getIndex() + step) % workers.length;
      startCalls(
          loopIndex,
          batch,
          takeOffsets(writeOffsetsByLoop[loopIndex]),
          takeOffsets(readOffsetsByLoop[loopIndex]));
    }
  }

  @Override
  public void onReady() {
    releaseBudget();
    requestMessage();
  }

  @Override
  public void onComplete() {
    completion.complete(true);
    releaseBudget();
  }

  @Override
  public void onCancel() {
    onComplete();
  }

  @Override
  public void onHalfClose() {
    isHalfClosed = true;
    flushResponse();
  }

  private BatchWorker createWorker(int loopIndex) {
    BatchWorker.ResultSink sink =
        loopIndex == loop.getIndex() ? this::addResults : this::forwardResults;
    return new BatchWorker(
        api.loops().get(loopIndex),
        api.dispatchers().get(loopIndex),
        stream,
        budget,
        options,
        sink);
  }

  private void assignCalls(byte[] batch) {
    EngineLoop engineLoop = loop.getEngineLoop();
    int shardCount = engineLoop.getTopology().getShardCount();
    BatchCallReader reader = new BatchCallReader();
    balancer.update(System.nanoTime());
    reader.seek(batch, 0);
    int readCount = 0;
    int readLoop = 0;
    for (int callCount = 1; reader.readNext(); callCount++) {
      if (callCount > MAX_CALLS_PER_MESSAGE) {
        throw new MalformedDataException("it has more than " + MAX_CALLS_PER_MESSAGE + " calls");
      }
      if (reader.isWrite()) {
        int shard = reader.findShard(shardCount);
        EngineLoop target =
            shard == BatchMethods.NO_SHARD ? engineLoop : engineLoop.getNode().getShardLoop(shard);
        writeOffsetsByLoop[target.getIndex()].addInt(reader.callOffset);
      } else {
        if (readCount++ % READS_PER_GROUP == 0) {
          readLoop = balancer.selectLoop();
        }
        readOffsetsByLoop[readLoop].addInt(reader.callOffset);
      }
    }
  }

  private static int[] takeOffsets(IntArrayList offsets) {
    int[] taken = offsets.isEmpty() ? NO_OFFSETS : offsets.toIntArray();
    offsets.clear();
    return taken;
  }

  private void startCalls(int loopIndex, byte[] batch, int[] writeOffsets, int[] readOffsets) {
    if (writeOffsets.length + readOffsets.length == 0) {
      return;
    }
    unansweredCount += writeOffsets.length + readOffsets.length;
    queuedBytes.addAndGet(batch.length);
    Runnable task = workers[loopIndex].new CallGroup(batch, writeOffsets, readOffsets, queuedBytes);
    if (loopIndex == loop.getIndex()) {
      task.run();
    } else {
      api.loops().get(loopIndex).getIoLoop().execute(task);
    }
  }

  private void requestMessage() {
    if (isMessageRequested
        || GuardedCall.isClosed(stream)
        || completion.isDone()
        || unsentBytes >= MAX_UNSENT_BYTES) {
      return;
    }
    if (queuedBytes.get() > MAX_QUEUED_BYTES) {
      loop.getIoLoop().schedule(this::requestMessage, QUEUE_POLL_MS, TimeUnit.MILLISECONDS);
      return;
    }
    isMessageRequested = true;
    stream.request(1);
  }

  /** Passes results from the calling loop to that of the connection. */
  private void forwardResults(byte[] buffer, int length, int resultCount) {
    byte[] results = Arrays.copyOf(buffer, length);
    loop.getIoLoop().execute(new ForwardedResults(results, resultCount));
  }

  private final class ForwardedResults implements Runnable {
    private final byte[] results;
    private final int resultCount;
    private final int chargedBytes;

    ForwardedResults(byte[] results, int resultCount) {
      this.results = results;
      this.resultCount = resultCount;
      this.chargedBytes = budget.reserve(results.length);
    }

    @Override
    public void run() {
      addResults(results, results.length, resultCount);
      budget.release(chargedBytes);
    }
  }

  private void addResults(byte[] results, int length, int resultCount) {
    if (response.size() > 0 && length > BatchWorker.MAX_SHARED_BYTES) {
      sendResponse();
    }
    flusher.requestFlush();
    response.writeRaw(results, 0, length);
    unansweredCount -= resultCount;
    if (response.size() >= BatchWorker.FLUSH_BYTES) {
      sendResponse();
    }
  }

  private void flushAfterCycle() {
    if (response.size() > 0) {
      Slice encoded = takeResponse();
      if (directWriter == null || GuardedCall.isClosed(stream) || !directWriter.tryWrite(encoded)) {
        queueMessage(encoded);
      }
    }
    flushResponse();
  }

  private void flushResponse() {
    if (response.size() > 0) {
      sendResponse();
    }
    if (isHalfClosed && unansweredCount == 0) {
      stream.close(Status.OK, new Metadata());
    }
  }

  private void sendResponse() {
    queueMessage(takeResponse());
  }

  /** The result is valid until the next result is added. */
  private Slice takeResponse() {
    EngineLoop engineLoop = loop.getEngineLoop();
    response.writeVarintField(
        BatchResponse.CLUSTER_TIME_MS_FIELD_NUMBER,
        loop.getEngine().getClock().getSynchronizedTimeMs());
    response.writeVarintField(
        BatchResponse.ROUTING_VERSION_FIELD_NUMBER, engineLoop.getTopology().getRoutingVersion());
    response.writeVarintField(BatchResponse.ACCEPTS_RANKS_FIELD_NUMBER, 1);
    if (loop.isBusy()) {
      response.writeVarintField(BatchResponse.BUSY_FIELD_NUMBER, 1);
    }
    IndexNodes indexNodes = engineLoop.getNode().getIndexNodes();
    if (indexNodes.getDeclaration() != null) {
      response.writeVarintField(
          BatchResponse.INDEX_READY_FIELD_NUMBER, indexNodes.isOwnIndexAdvertised() ? 1 : 0);
      response.writeVarintField(BatchResponse.INDEX_DECLARED_FIELD_NUMBER, 1);
    }
    Slice encoded = new Slice().wrap(response);
    response = encoded.length() > 2 * BatchWorker.FLUSH_BYTES ? new WireWriter() : response.clear();
    return encoded;
  }

  private void queueMessage(Slice encoded) {
    if (!stream.isCancelled()) {
      int byteCount = encoded.length();
      stream.sendMessage(encoded);
      if (directWriter != null) {
        directWriter.recordQueuedMessage();
      }
      if (!completion.isDone() && !stream.isReady()) {
        reservedBytes += budget.reserve(byteCount);
        unsentBytes += byteCount;
      }
    }
  }

  private void releaseBudget() {
    budget.release(reservedBytes);
    reservedBytes = 0;
    unsentBytes = 0;
  }
}
