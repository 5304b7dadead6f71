package io.raftgraph.engine.repair;

import com.google.protobuf.MessageLite;
import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.runtime.ShardCall;
import io.raftgraph.engine.shard.Replica;
import io.raftgraph.engine.wire.MessageType;
import io.raftgraph.engine.wire.proto.ChunkRequest;
import io.raftgraph.engine.wire.proto.ManifestRequest;
import io.raftgraph.protocol.v1.ErrorDetail;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.raft.HistoryEpochs;
import io.raftgraph.storage.file.ChunkTable;
import io.raftgraph.storage.segment.LogPosition;
import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Reads a local replica's snapshot through its {@link RepairSource}, which keeps the file, verifies
 * each chunk and yields to live writes. The node's own id names the receiver.
 */
public final class LocalSnapshots {
  private static final long CALL_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(5);

  /** A snapshot of the state at {@code position}. */
  public record Offer(LogPosition position, ChunkTable table) {}

  private LocalSnapshots() {}

  /** Finds a snapshot whose index is at least {@code minIndex}. */
  public static void findOffer(
      Replica replica,
      long minIndex,
      Consumer<Optional<Offer>> onResult,
      Consumer<ErrorDetail> onFailure) {
    callSource(
        replica,
        MessageType.GET_MANIFEST,
        ManifestRequest.newBuilder()
            .setEpoch(HistoryEpochs.getEpoch(replica.getTerm()))
            .setIndex(minIndex - 1)
            .build(),
        reply ->
            onResult.accept(
                Optional.ofNullable(Manifest.read(reply).snapshot())
                    .map(offer -> new Offer(offer.position(), offer.table()))),
        onFailure);
  }

  /** {@code onContent} receives no bytes if the replica has no intact copy of the chunk. */
  public static void readChunk(
      Replica replica,
      ChunkRequest request,
      Consumer<ByteBuffer> onContent,
      Consumer<ErrorDetail> onFailure) {
    callSource(
        replica,
        MessageType.READ_SNAPSHOT_CHUNK,
        request,
        reply -> onContent.accept(ChunkReply.read(reply, byte[]::new).decodeContent()),
        onFailure);
  }

  private static void callSource(
      Replica replica,
      MessageType type,
      MessageLite request,
      Consumer<WireReader> onReply,
      Consumer<ErrorDetail> onFailure) {
    EngineLoop loop = replica.getLoop();
    loop.getCalls()
        .callNode(
            loop.getNodeId(),
            replica.getShard(),
            type,
            loop.getNowNs() + CALL_TIMEOUT_NS,
            ShardCall.of(output -> output.writeMessage(request), onReply, onFailure));
  }
}
