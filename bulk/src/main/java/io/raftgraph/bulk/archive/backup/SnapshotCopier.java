package io.raftgraph.bulk.archive.backup;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.raftgraph.bulk.archive.ArchiveFormat;
import io.raftgraph.bulk.archive.ChainReader;
import io.raftgraph.bulk.archive.TaskRunner;
import io.raftgraph.bulk.archive.store.ObjectStore;
import io.raftgraph.engine.archive.ArchiveEndpoints;
import io.raftgraph.engine.archive.proto.ArchivedSnapshot;
import io.raftgraph.engine.archive.proto.Chain;
import io.raftgraph.engine.archive.proto.Increment;
import io.raftgraph.protocol.RaftGraphException;
import io.raftgraph.protocol.v1.ArchiveServiceGrpc;
import io.raftgraph.protocol.v1.ArchiveSource;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.LogPoint;
import io.raftgraph.protocol.v1.OfferArchiveSnapshotRequest;
import io.raftgraph.protocol.v1.OfferArchiveSnapshotResponse;
import io.raftgraph.protocol.v1.ReadArchiveSnapshotRequest;
import io.raftgraph.storage.file.ChunkTable;
import io.raftgraph.storage.file.CorruptFileException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;

/**
 * Adds a snapshot of a group to the chain when it has none, when its log has grown by half of the
 * last one, which bounds the replay of a restore, and when that is old, which lets erased data be
 * pruned. Only the first and the last case make the cluster write a checkpoint.
 */
final class SnapshotCopier {
  private static final int MAX_CONCURRENT_COPIES = 4;
  private static final int MAX_ATTEMPT_COUNT = 30;
  private static final int SNAPSHOT_TO_LOG_RATIO = 2;

  private final ClusterSources sources;
  private final ArchiveWriter writer;
  private final TaskRunner tasks;
  private final Archiver.Options options;

  /** By chain id and shard: the lowest index of the checkpoint that is awaited. */
  private final Map<List<Long>, Long> awaitedIndexes = new ConcurrentHashMap<>();

  SnapshotCopier(
      ClusterSources sources, ArchiveWriter writer, TaskRunner tasks, Archiver.Options options) {
    this.sources = sources;
    this.writer = writer;
    this.tasks = tasks;
    this.options = options;
  }

  /** Copies the due snapshots that the cluster has, and returns the error of a group, if any. */
  Optional<RaftGraphException> copySnapshots(LogFollower follower) {
    ChainReader chain = writer.confirmManifest().listChains().getLast();
    if (chain.chain().getId() != follower.getChain().getId()) {
      return Optional.empty();
    }
    List<Integer> shards =
        IntStream.range(0, follower.getLastIncrement().getRangesCount()).boxed().toList();
    return tasks
        .mapItems(shards, MAX_CONCURRENT_COPIES, shard -> copyIfDue(chain, shard, follower))
        .stream()
        .flatMap(Optional::stream)
        .findFirst();
  }

  boolean awaitsSnapshots(Chain chain) {
    return awaitedIndexes.keySet().stream().anyMatch(key -> key.getFirst() == chain.getId());
  }

  private Optional<RaftGraphException> copyIfDue(
      ChainReader chain, int shard, LogFollower follower) {
    Increment increment = follower.getLastIncrement();
    LogPoint end = increment.getRanges(shard).getEnd();
    List<ArchivedSnapshot> snapshots = chain.listSnapshots(shard, Long.MAX_VALUE);
    List<Long> key = List.of(chain.chain().getId(), (long) shard);
    OfferArchiveSnapshotRequest.Builder request =
        OfferArchiveSnapshotRequest.newBuilder()
            .setSource(sources.createSource(chain.chain(), shard));
    if (snapshots.isEmpty() || isOutdated(snapshots.getLast(), end, increment)) {
      request
          .setMinIndex(awaitedIndexes.computeIfAbsent(key, _ -> end.getIndex()))
          .setStartsCheckpoint(true);
    } else if (isOutgrown(snapshots.getLast(), end)) {
      request.setMinIndex(snapshots.getLast().getPosition().getIndex() + 1);
    } else {
      awaitedIndexes.remove(key);
      return Optional.empty();
    }
    if (!snapshots.isEmpty()) {
      request.setMinIndex(
          Math.max(request.getMinIndex(), snapshots.getLast().getPosition().getIndex() + 1));
    }
    String address = sources.listAddresses(shard).getFirst();
    try {
      OfferArchiveSnapshotResponse offer =
          sources.callNode(
              address, ArchiveServiceGrpc.getOfferArchiveSnapshotMethod(), request.build());
      if (offer.hasPosition()) {
        ArchivedSnapshot snapshot =
            copyFile(chain.chain(), request.getSource(), address, offer, increment);
        long lastNumber = follower.getLastIncrement().getNumber();
        writer.updateChain(
            chain.chain().getId(),
            builder ->
                builder
                    .addSnapshots(snapshot)
                    .setMinLastIncrement(Math.max(lastNumber, builder.getMinLastIncrement())));
        awaitedIndexes.remove(key);
      }
      return Optional.empty();
    } catch (RaftGraphException e) {
      return Optional.of(e);
    }
  }

  private boolean isOutdated(ArchivedSnapshot snapshot, LogPoint end, Increment increment) {
    return end.getIndex() > snapshot.getPosition().getIndex()
        && increment.getCompleteTimeMs() - snapshot.getTimeMs()
            >= options.snapshotInterval().toMillis();
  }

  private boolean isOutgrown(ArchivedSnapshot snapshot, LogPoint end) {
    return end.getIndex() > snapshot.getPosition().getIndex()
        && end.getOffset() - snapshot.getPosition().getOffset()
            > Math.max(options.minLogBytes(), snapshot.getFileLength() / SNAPSHOT_TO_LOG_RATIO);
  }

  private ArchivedSnapshot copyFile(
      Chain chain,
      ArchiveSource source,
      String address,
      OfferArchiveSnapshotResponse offer,
      Increment increment) {
    String path = "of shard " + source.getShard() + " from " + address;
    try {
      ChunkTable table = ChunkTable.decode(path, offer.getChunkTable().toByteArray());
      LogPoint position = offer.getPosition();
      LogPoint end = increment.getRanges(source.getShard()).getEnd();
      ArchivedSnapshot snapshot =
          ArchivedSnapshot.newBuilder()
              .setShard(source.getShard())
              // The offsets of a replica that has lost its segments differ from the chain's.
              .setPosition(position.toBuilder().setOffset(end.getOffset()))
              .setContentLength(table.getContentLength())
              .setFileLength(table.getContentLength() + table.getEncoded().length)
              .setHash(table.getHash())
              .setTimeMs(Math.min(position.getTimeMs(), ChainReader.getTimeMs(increment)))
              .build();
      try (ObjectStore.Upload upload =
          writer.getArchive().store().beginUpload(ArchiveFormat.getSnapshotKey(chain, snapshot))) {
        List<Integer> chunks = IntStream.range(0, table.getChunkCount()).boxed().toList();
        for (List<Integer> batch : Lists.partition(chunks, ArchiveEndpoints.MAX_CHUNK_COUNT)) {
          List<ByteString> contents = readChunks(source, address, position, table, batch);
          for (int index = 0; index < batch.size(); index++) {
            byte[] content = contents.get(index).toByteArray();
            table.verifyChunk(path, batch.get(index), ByteBuffer.wrap(content));
            upload.writeBytes(content);
          }
        }
        upload.writeBytes(table.getEncoded());
        upload.commit();
      }
      return snapshot;
    } catch (CorruptFileException e) {
      throw new RaftGraphException(ErrorCode.UNAVAILABLE, String.valueOf(e.getMessage()));
    }
  }

  /** A busy node refuses a read only after a wait, and keeps the file meanwhile. */
  private List<ByteString> readChunks(
      ArchiveSource source,
      String address,
      LogPoint position,
      ChunkTable table,
      List<Integer> chunks) {
    ReadArchiveSnapshotRequest.Builder request =
        ReadArchiveSnapshotRequest.newBuilder().setSource(source).setPosition(position);
    for (int chunk : chunks) {
      request
          .addChunksBuilder()
          .setOffset(table.getChunkOffset(chunk))
          .setLength(table.getChunkLength(chunk))
          .setChecksum(table.getChunkChecksum(chunk));
    }
    for (int attempt = 1; ; attempt++) {
      try {
        return sources
            .callNode(address, ArchiveServiceGrpc.getReadArchiveSnapshotMethod(), request.build())
            .getChunksList();
      } catch (RaftGraphException e) {
        if (e.getCode() != ErrorCode.OVERLOADED || attempt == MAX_ATTEMPT_COUNT) {
          throw e;
        }
      }
    }
  }
}
