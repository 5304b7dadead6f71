package io.raftgraph.engine.archive;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import com.google.protobuf.UnsafeByteOperations;
import io.raftgraph.engine.background.BackgroundQueue;
import io.raftgraph.engine.background.BackgroundScheduler;
import io.raftgraph.engine.background.BackgroundScheduler.Priority;
import io.raftgraph.engine.clock.ClusterClock;
import io.raftgraph.engine.repair.LocalSnapshots;
import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.runtime.Node;
import io.raftgraph.engine.runtime.RequestContext;
import io.raftgraph.engine.runtime.Setting;
import io.raftgraph.engine.shard.NodeReplicas;
import io.raftgraph.engine.shard.Replica;
import io.raftgraph.engine.wire.MessageType;
import io.raftgraph.engine.wire.proto.ChunkRequest;
import io.raftgraph.engine.wire.proto.CleanupRequest;
import io.raftgraph.protocol.RaftGraphException;
import io.raftgraph.protocol.v1.ArchiveSource;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.OfferArchiveSnapshotRequest;
import io.raftgraph.protocol.v1.OfferArchiveSnapshotResponse;
import io.raftgraph.protocol.v1.ReadArchiveLogRequest;
import io.raftgraph.protocol.v1.ReadArchiveSnapshotRequest;
import io.raftgraph.protocol.v1.ReadArchiveSnapshotResponse;
import io.raftgraph.raft.Configuration;
import io.raftgraph.storage.file.ChecksummedFileWriter;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * The handlers of {@code ArchiveService}. Their reads wait in queues that yield to live requests.
 */
public final class ArchiveEndpoints {
  public static final Setting<Long> RATE =
      Setting.ofSize(
          "backup.rate",
          "64MiB",
          "The bytes per second of log, and of snapshots, that a node sends to a continuous backup. A busy node sends less.");

  public static final List<Setting<?>> SETTINGS = List.of(RATE);

  public static final int MAX_CHUNK_COUNT = 8;

  /** A request that waits longer is refused, so abandoned ones do not accumulate. */
  private static final long MAX_QUEUE_TIME_NS = TimeUnit.SECONDS.toNanos(2);

  private final Node node;
  private final NodeReplicas replicas;
  private final ClusterClock clock;
  private final BackgroundQueue logQueue;
  private final BackgroundQueue snapshotQueue;

  private ArchiveEndpoints(
      Node node, NodeReplicas replicas, ClusterClock clock, BackgroundScheduler scheduler) {
    this.node = node;
    this.replicas = replicas;
    this.clock = clock;
    long rate = node.getConfig().settings().get(RATE);
    logQueue = scheduler.createQueue(Priority.CATCH_UP, rate);
    snapshotQueue = scheduler.createQueue(Priority.MAINTENANCE, rate);
  }

  public static void install(
      Node node, NodeReplicas replicas, ClusterClock clock, BackgroundScheduler scheduler) {
    ArchiveEndpoints service = new ArchiveEndpoints(node, replicas, clock, scheduler);
    for (EngineLoop loop : node.getLoops()) {
      service.register(
          loop, ReadArchiveLogRequest.class, ReadArchiveLogRequest::getSource, service::readLog);
      service.register(
          loop,
          OfferArchiveSnapshotRequest.class,
          OfferArchiveSnapshotRequest::getSource,
          ArchiveEndpoints::offerSnapshot);
      service.register(
          loop,
          ReadArchiveSnapshotRequest.class,
          ReadArchiveSnapshotRequest::getSource,
          service::readSnapshot);
    }
  }

  private <T extends MessageLite> void register(
      EngineLoop loop,
      Class<T> requestType,
      Function<T, ArchiveSource> getSource,
      BiConsumer<T, SourceCall> handler) {
    loop.getEndpoints()
        .register(
            requestType,
            (request, context) -> {
              ArchiveSource source = getSource.apply(request);
              int metadataShard = loop.getTopology().getMetadataShard();
              if (source.getShard() < 0 || source.getShard() > metadataShard) {
                throw new RaftGraphException(
                    ErrorCode.INVALID_ARGUMENT, "source.shard must be from 0 to " + metadataShard);
              }
              node.getShardLoop(source.getShard())
                  .execute(
                      () ->
                          startCall(source, loop, context, call -> handler.accept(request, call)));
            });
  }

  private void startCall(
      ArchiveSource source,
      EngineLoop clientLoop,
      RequestContext context,
      Consumer<SourceCall> handler) {
    int shard = source.getShard();
    Replica replica = replicas.get(node.getShardLoop(shard)).get(shard);
    if (replica == null) {
      String message =
          "node %d has no open replica of shard %d".formatted(clientLoop.getNodeId(), shard);
      clientLoop.execute(() -> context.fail(ErrorCode.UNAVAILABLE, message));
      return;
    }
    SourceCall call = new SourceCall(source, replica, clientLoop, context);
    if (call.checkReplica()) {
      handler.accept(call);
    }
  }

  private void readLog(ReadArchiveLogRequest request, SourceCall call) {
    submitRead(logQueue, 0, call, new LogRead(call, request, clock, logQueue)::start);
  }

  private static void offerSnapshot(OfferArchiveSnapshotRequest request, SourceCall call) {
    Replica replica = call.getReplica();
    if (request.getMinIndex() < 1) {
      call.fail(ErrorCode.INVALID_ARGUMENT, "needs a min_index of at least 1");
      return;
    }
    if (replica.getAppliedState().getSnapshotId().index() < request.getMinIndex()) {
      if (request.getStartsCheckpoint() && request.getMinIndex() <= replica.getAppliedIndex()) {
        requestCheckpoint(replica, request.getMinIndex());
      }
      call.respond(OfferArchiveSnapshotResponse.getDefaultInstance());
      return;
    }
    LocalSnapshots.findOffer(
        replica,
        request.getMinIndex(),
        offer ->
            offer.ifPresentOrElse(
                present ->
                    call.respond(
                        OfferArchiveSnapshotResponse.newBuilder()
                            .setPosition(LogPoints.fromPosition(present.position()))
                            .setChunkTable(ByteString.copyFrom(present.table().getEncoded()))
                            .build()),
                () -> call.failRead("the snapshot was replaced, or the log after it is damaged")),
        error -> call.failRead(error.getMessage()));
  }

  private static void requestCheckpoint(Replica replica, long minIndex) {
    int leaderId = replica.getRaft().leaderId();
    if (leaderId != Configuration.NO_NODE) {
      replica
          .getLoop()
          .getMessenger()
          .sendToShard(leaderId, replica.getShard(), MessageType.CHECKPOINT_REQUEST)
          .writeMessage(
              CleanupRequest.newBuilder().setIndex(minIndex).setTerm(replica.getTerm()).build());
    }
  }

  private void readSnapshot(ReadArchiveSnapshotRequest request, SourceCall call) {
    List<ReadArchiveSnapshotRequest.Chunk> chunks = request.getChunksList();
    if (chunks.isEmpty()
        || chunks.size() > MAX_CHUNK_COUNT
        || request.getPosition().getIndex() < 1
        || !chunks.stream().allMatch(ArchiveEndpoints::isValidChunk)) {
      call.fail(
          ErrorCode.INVALID_ARGUMENT,
          "serves 1 to %d chunks of the chunk table of an offered position"
              .formatted(MAX_CHUNK_COUNT));
      return;
    }
    submitRead(
        snapshotQueue,
        chunks.stream().mapToLong(ReadArchiveSnapshotRequest.Chunk::getLength).sum(),
        call,
        () -> readNextChunk(request, call, ReadArchiveSnapshotResponse.newBuilder()));
  }

  private static boolean isValidChunk(ReadArchiveSnapshotRequest.Chunk chunk) {
    return chunk.getLength() > 0
        && chunk.getLength() <= ChecksummedFileWriter.DEFAULT_CHUNK_SIZE
        && chunk.getOffset() >= 0
        && chunk.getOffset() + chunk.getLength() > 0;
  }

  private static void readNextChunk(
      ReadArchiveSnapshotRequest request,
      SourceCall call,
      ReadArchiveSnapshotResponse.Builder response) {
    if (response.getChunksCount() == request.getChunksCount()) {
      call.respond(response.build());
      return;
    }
    ReadArchiveSnapshotRequest.Chunk chunk = request.getChunks(response.getChunksCount());
    LocalSnapshots.readChunk(
        call.getReplica(),
        ChunkRequest.newBuilder()
            .setSnapshotIndex(request.getPosition().getIndex())
            .setSnapshotTerm(request.getPosition().getTerm())
            .setOffset(chunk.getOffset())
            .setLength(chunk.getLength())
            .setChecksum(chunk.getChecksum())
            .build(),
        content -> {
          if (content.hasRemaining()) {
            readNextChunk(
                request, call, response.addChunks(UnsafeByteOperations.unsafeWrap(content)));
          } else {
            call.failRead("the snapshot was replaced, or is damaged");
          }
        },
        error -> call.failRead(error.getMessage()));
  }

  private static void submitRead(
      BackgroundQueue queue, long byteCount, SourceCall call, Runnable read) {
    queue.submitTaskWithTimeout(
        call.getReplica().getLoop(),
        byteCount,
        read,
        MAX_QUEUE_TIME_NS,
        () -> call.fail(ErrorCode.OVERLOADED, "has spent its share of backup.rate"));
  }
}
