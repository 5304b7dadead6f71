package io.raftgraph.engine.repair;

import io.raftgraph.engine.runtime.Caller;
import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.runtime.Platform;
import io.raftgraph.engine.shard.PinnedFiles;
import io.raftgraph.engine.shard.Replica;
import io.raftgraph.engine.shard.ReplicaListener;
import io.raftgraph.engine.shard.Replicas;
import io.raftgraph.engine.wire.MessageType;
import io.raftgraph.engine.wire.proto.ChunkRequest;
import io.raftgraph.engine.wire.proto.ManifestRequest;
import io.raftgraph.engine.wire.proto.RecordsRequest;
import io.raftgraph.protocol.RaftGraphException;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.raft.HistoryEpochs;
import io.raftgraph.storage.ShardLog;
import io.raftgraph.storage.SnapshotFiles;
import io.raftgraph.storage.SnapshotId;
import io.raftgraph.storage.file.ChunkTable;
import io.raftgraph.storage.file.CorruptFileException;
import io.raftgraph.storage.file.FileSystem;
import io.raftgraph.storage.file.StorageFile;
import io.raftgraph.storage.segment.LogPosition;
import io.raftgraph.storage.segment.SegmentLog;
import io.raftgraph.storage.segment.SegmentRange;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Serves the files of one loop's replicas to their peers.
 *
 * <p>Segments and snapshots hold only committed data, so a replica serves them in any role, also
 * while it recovers or is itself being repaired.
 */
public final class RepairSource implements ReplicaListener {
  /** A request that waits longer is refused, well before it times out. */
  private static final long MAX_QUEUE_TIME_NS = TimeUnit.SECONDS.toNanos(1);

  private final EngineLoop loop;
  private final FileSystem fileSystem;
  private final RepairBudgets budgets;
  private final Scrubber scrubber;
  private final PinnedFiles pinnedFiles;
  private final Map<Integer, TransferPins> pinsByShard = new TreeMap<>();

  RepairSource(
      EngineLoop loop,
      Replicas replicas,
      RepairBudgets budgets,
      Scrubber scrubber,
      PinnedFiles pinnedFiles) {
    this.pinnedFiles = pinnedFiles;
    this.scrubber = scrubber;
    this.loop = loop;
    this.fileSystem = loop.getNode().getPlatform().getFileSystem();
    this.budgets = budgets;
    replicas.registerCallHandler(MessageType.GET_MANIFEST, this::sendManifest);
    replicas.registerCallHandler(MessageType.READ_RECORDS, this::sendRecords);
    replicas.registerCallHandler(MessageType.READ_SNAPSHOT_CHUNK, this::sendSnapshotChunk);
    replicas.registerCallHandler(MessageType.OFFER_PINNED_FILE, this::offerPinnedFile);
    replicas.registerCallHandler(MessageType.READ_PINNED_CHUNK, this::sendPinnedChunk);
    replicas.addListener(this);
    loop.scheduleRepeating(
        TimeUnit.SECONDS.toNanos(1),
        () -> pinsByShard.values().forEach(pins -> releasePins(pins, loop.getNowNs())));
  }

  /**
   * Returns the first index that a transfer from {@code replica} needs, or {@link Long#MAX_VALUE}.
   */
  public long getPinnedIndex(Replica replica) {
    return getPins(replica).getPinnedIndex(loop.getNowNs());
  }

  @Override
  public void onClosed(Replica replica) {
    releasePins(getPins(replica), Long.MAX_VALUE);
  }

  private TransferPins getPins(Replica replica) {
    return pinsByShard.computeIfAbsent(
        replica.getShard(), _ -> new TransferPins(fileSystem, pinnedFiles));
  }

  private void releasePins(TransferPins pins, long nowNs) {
    if (!pins.isEmpty()) {
      loop.getNode()
          .getPlatform()
          .runInBackground(Platform.Pool.BULK, () -> pins.releaseExpired(nowNs));
    }
  }

  /**
   * The term decides, because a rebuild also commits entries that have terms of the previous epoch.
   */
  private static int getEpoch(Replica replica) {
    return HistoryEpochs.getEpoch(replica.getTerm());
  }

  /** Committed entries from before and after a rebuild may conflict. */
  private static void checkEpoch(Replica replica, int requestedEpoch) {
    if (requestedEpoch != getEpoch(replica)) {
      throw new RaftGraphException(ErrorCode.UNAVAILABLE, "the replica has another history");
    }
  }

  private void sendManifest(Replica replica, Caller caller, WireReader body) {
    ManifestRequest request = body.readMessage(ManifestRequest.parser());
    checkEpoch(replica, request.getEpoch());
    int epoch = getEpoch(replica);
    long index = request.getIndex();
    long nowNs = loop.getNowNs();
    boolean isLeader = replica.getRaft().isLeader();
    long nextSequence = replica.getState().getNextSequence();
    SegmentLog log = replica.getLog();
    TransferPins pins = getPins(replica);
    pins.pinLog(caller.getNodeId(), index, 0, nowNs);
    SnapshotId copiedId = pins.findCopy(caller.getNodeId(), index);
    replica
        .getFileTasks()
        .run(
            () -> {
              LogPosition requested = findIntactSuffix(log, index);
              ShardLog shardLog = replica.getShardLog();
              // A later snapshot would make the receiver start again.
              Manifest.SnapshotOffer snapshot =
                  offerSnapshot(shardLog, copiedId, index, pins, nowNs);
              if (snapshot == null) {
                snapshot =
                    offerSnapshot(
                        shardLog, shardLog.getSnapshots().getLatest(), index, pins, nowNs);
              }
              return new Manifest(
                  loop.getNodeId(),
                  isLeader,
                  budgets.getWriteRate(),
                  log.getEnd(),
                  requested,
                  listSegmentStarts(log, index),
                  snapshot,
                  nextSequence,
                  log.hasQuarantinedEntry(index),
                  listTermBoundaries(log, index));
            },
            manifest -> {
              if (getEpoch(replica) == epoch) {
                manifest.write(caller.reply());
              } else {
                caller.redirect();
              }
            },
            _ -> {
              pins.removeCopy(caller.getNodeId());
              scrubber.verifySnapshotNow(replica);
              caller.redirect();
            });
  }

  /**
   * A boundary is known even if the entries before it are damaged, or were skipped by a snapshot.
   */
  private static List<LogPosition> listTermBoundaries(SegmentLog log, long afterIndex) {
    Map<Long, LogPosition> boundariesByTerm = new TreeMap<>();
    Stream.concat(Stream.of(log.getStart()), log.getSegmentRanges().stream().map(SegmentRange::end))
        .filter(boundary -> boundary.index() > afterIndex)
        .forEach(boundary -> boundariesByTerm.put(boundary.term(), boundary));
    return List.copyOf(boundariesByTerm.values());
  }

  /** See {@link Manifest#segmentStarts}. */
  private static List<LogPosition> listSegmentStarts(SegmentLog log, long index) {
    if (index > log.getLastIndex()) {
      return List.of();
    }
    List<LogPosition> corruptStarts =
        log.getCorruptRanges().stream().map(SegmentRange::start).toList();
    List<LogPosition> starts = new ArrayList<>();
    long byteCount = 0;
    for (SegmentRange range : log.getSegmentRanges().reversed()) {
      if (range.start().index() < index) {
        byteCount += range.getSizeBytes();
        if (corruptStarts.contains(range.start())
            || !SegmentRestorer.fitsInStep(starts.size() + 1, byteCount)) {
          break;
        }
        starts.add(range.start());
      }
    }
    return starts;
  }

  private static Manifest.@Nullable SnapshotOffer offerSnapshot(
      ShardLog log, @Nullable SnapshotId id, long afterIndex, TransferPins pins, long nowNs) {
    if (id == null || id.index() <= afterIndex) {
      return null;
    }
    String path = log.getSnapshots().getPath(id);
    StorageFile file = pins.pinSnapshot(path, nowNs);
    LogPosition position = findIntactSuffix(log.getSegments(), id.index());
    return file == null || position == null
        ? null
        : new Manifest.SnapshotOffer(position, ChunkTable.read(path, file));
  }

  /** Returns the position after {@code index} if the log from there has no known damage. */
  private static @Nullable LogPosition findIntactSuffix(SegmentLog log, long index) {
    // An empty segment can have a damaged header, which no read of records uses.
    if (log.getCorruptRanges().stream()
        .anyMatch(range -> range.end().index() > index && range.getSizeBytes() > 0)) {
      return null;
    }
    LogPosition position = log.findPosition(candidate -> candidate.index() <= index);
    return position != null && position.index() == index ? position : null;
  }

  private void sendRecords(Replica replica, Caller caller, WireReader body) {
    RecordsRequest request = body.readMessage(RecordsRequest.parser());
    checkEpoch(replica, request.getEpoch());
    getPins(replica).pinLog(caller.getNodeId(), request.getPinnedIndex(), 0, loop.getNowNs());
    getPins(replica).removeCopy(caller.getNodeId());
    sendContent(
        replica,
        caller,
        request.getMayCompress(),
        request.getMaxBytes() / 2,
        () ->
            replica
                .getLog()
                .readRecords(request.getFromIndex(), request.getToIndex(), request.getMaxBytes()));
  }

  private void sendSnapshotChunk(Replica replica, Caller caller, WireReader body) {
    ChunkRequest request = body.readMessage(ChunkRequest.parser());
    SnapshotChunk chunk = SnapshotChunk.fromRequest(request);
    String path = replica.getShardLog().getSnapshots().getPath(chunk.id());
    long nowNs = loop.getNowNs();
    TransferPins pins = getPins(replica);
    pins.pinLog(caller.getNodeId(), chunk.id().index(), chunk.offset(), nowNs);
    sendContent(
        replica,
        caller,
        request.getMayCompress(),
        chunk.length(),
        () -> {
          StorageFile file = pins.pinSnapshot(path, nowNs);
          if (file == null) {
            return PartialSnapshot.readChunk(fileSystem, path, chunk);
          }
          byte[] content = new byte[0];
          try {
            content = chunk.readVerified(file);
            return content;
          } finally {
            if (content.length == 0) {
              pins.removeCopy(caller.getNodeId());
              loop.execute(() -> scrubber.verifySnapshotNow(replica));
            } else {
              pins.recordCopy(caller.getNodeId(), chunk.id(), path, nowNs);
            }
          }
        });
  }

  private void offerPinnedFile(Replica replica, Caller caller, WireReader request) {
    long index = request.readVarint();
    boolean isPending = replica.getAppliedState().getSnapshotId().index() < index;
    SnapshotFiles files = replica.getShardLog().getSnapshots();
    replica
        .getFileTasks()
        .run(
            () -> new PinnedFileOffer(loop.getNodeId(), readOffer(files, index), isPending),
            offer -> offer.write(caller.reply()),
            failure -> {
              if (failure instanceof CorruptFileException) {
                discardDamagedFile(replica, index);
              }
              caller.redirect();
            });
  }

  private Manifest.@Nullable SnapshotOffer readOffer(SnapshotFiles files, long index) {
    SnapshotId id = files.findByIndex(index);
    if (id == null) {
      return null;
    }
    try (StorageFile file = fileSystem.open(files.getPath(id), FileSystem.OpenMode.READ)) {
      return new Manifest.SnapshotOffer(
          new LogPosition(id.index(), id.term(), 0, 0), ChunkTable.read(files.getPath(id), file));
    }
  }

  /** The stream's pin keeps the file, so the transfer needs no {@link TransferPins}. */
  private void sendPinnedChunk(Replica replica, Caller caller, WireReader body) {
    ChunkRequest request = body.readMessage(ChunkRequest.parser());
    SnapshotChunk chunk = SnapshotChunk.fromRequest(request);
    String path = replica.getShardLog().getSnapshots().getPath(chunk.id());
    sendContent(
        replica,
        caller,
        request.getMayCompress(),
        chunk.length(),
        () -> {
          try (StorageFile file = fileSystem.open(path, FileSystem.OpenMode.READ)) {
            byte[] content = chunk.readVerified(file);
            if (content.length == 0) {
              loop.execute(() -> discardDamagedFile(replica, chunk.id().index()));
            }
            return content;
          }
        });
  }

  private void discardDamagedFile(Replica replica, long index) {
    if (index < replica.getAppliedState().getSnapshotId().index()) {
      SnapshotFiles files = replica.getShardLog().getSnapshots();
      Runnable deletion =
          () -> Optional.ofNullable(files.findByIndex(index)).ifPresent(files::delete);
      replica.getFileTasks().execute(deletion, () -> {}, _ -> {});
    } else {
      scrubber.verifySnapshotNow(replica);
    }
  }

  private void sendContent(
      Replica replica,
      Caller caller,
      boolean mayCompress,
      int expectedBytes,
      Callable<byte[]> read) {
    int epoch = getEpoch(replica);
    Runnable send =
        () ->
            replica
                .getFileTasks()
                .run(
                    () -> ChunkReply.of(read.call(), mayCompress),
                    reply -> {
                      if (getEpoch(replica) != epoch) {
                        caller.redirect();
                        return;
                      }
                      int sentBytes = reply.getSentBytes();
                      budgets.addSentBytes(sentBytes);
                      budgets.sending.correctTaskBytes(loop, expectedBytes, sentBytes);
                      loop.getMeterRegistry()
                          .counter("raftgraph.repair.sent.bytes")
                          .increment(sentBytes);
                      if (replica.getRaft().isLeader()) {
                        loop.getMeterRegistry()
                            .counter("raftgraph.repair.leader.sent.bytes")
                            .increment(sentBytes);
                      }
                      reply.write(caller.reply());
                    },
                    _ -> caller.redirect());
    budgets.sending.submitTaskWithTimeout(
        loop,
        expectedBytes,
        send,
        MAX_QUEUE_TIME_NS,
        () -> caller.fail(ErrorCode.OVERLOADED, "the node has spent its repair.rate"));
  }
}
