package io.raftgraph.engine.repair;

import io.raftgraph.engine.shard.PinnedFiles;
import io.raftgraph.storage.SnapshotId;
import io.raftgraph.storage.file.FileSystem;
import io.raftgraph.storage.file.StorageFile;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the files that a peer is copying from one replica, until shortly after its last request. A
 * snapshot is pinned by keeping it open, so a checkpoint may delete it. Thread-safe.
 */
final class TransferPins {
  private static final long DURATION_NS = TimeUnit.SECONDS.toNanos(10);

  /** Covers a restart of the receiver, and a slow link that serves other shards meanwhile. */
  private static final long UNFINISHED_COPY_DURATION_NS = TimeUnit.MINUTES.toNanos(2);

  private record UnfinishedCopy(SnapshotId id, String path, long expiryNs) {}

  private record LogPin(long index, long expiryNs) {}

  private record SnapshotPin(StorageFile file, long expiryNs) {}

  /** The highest position that a node has requested, and when its pins end without a higher one. */
  private record Progress(long index, long chunkOffset, long expiryNs) {
    Progress selectHighest(Progress next) {
      return next.index > index || (next.index == index && next.chunkOffset > chunkOffset)
          ? next
          : this;
    }
  }

  private final FileSystem fileSystem;
  private final PinnedFiles pinnedFiles;
  private final Map<Integer, LogPin> logPinsByNode = new ConcurrentHashMap<>();
  private final Map<Integer, UnfinishedCopy> copiesByNode = new ConcurrentHashMap<>();
  private final Map<Integer, Progress> progressByNode = new ConcurrentHashMap<>();
  private final Map<String, SnapshotPin> snapshotPinsByPath = new ConcurrentHashMap<>();

  TransferPins(FileSystem fileSystem, PinnedFiles pinnedFiles) {
    this.pinnedFiles = pinnedFiles;
    this.fileSystem = fileSystem;
  }

  /** {@code chunkOffset} is the requested offset in the snapshot at {@code firstIndex}, or 0. */
  void pinLog(int nodeId, long firstIndex, long chunkOffset, long nowNs) {
    if (firstIndex == Long.MAX_VALUE) {
      // No later request could exceed this index, and so count as progress.
      logPinsByNode.remove(nodeId);
      progressByNode.remove(nodeId);
      return;
    }
    logPinsByNode.put(nodeId, new LogPin(firstIndex, nowNs + DURATION_NS));
    progressByNode.merge(
        nodeId,
        new Progress(firstIndex, chunkOffset, nowNs + UNFINISHED_COPY_DURATION_NS),
        Progress::selectHighest);
  }

  /**
   * Returns the first pinned index, or {@link Long#MAX_VALUE}. A node that only repeats its
   * requests, as in a crash loop, pins none. Does not block.
   */
  long getPinnedIndex(long nowNs) {
    return progressByNode.entrySet().stream()
        .filter(entry -> entry.getValue().expiryNs() > nowNs)
        .mapToLong(entry -> getRequestedIndex(entry.getKey()))
        .min()
        .orElse(Long.MAX_VALUE);
  }

  private long getRequestedIndex(int nodeId) {
    LogPin pin = logPinsByNode.get(nodeId);
    UnfinishedCopy copy = copiesByNode.get(nodeId);
    return Math.min(
        pin == null ? Long.MAX_VALUE : pin.index(),
        copy == null ? Long.MAX_VALUE : copy.id().index());
  }

  /** Records that {@code nodeId} is copying the pinned snapshot {@code id} at {@code path}. */
  void recordCopy(int nodeId, SnapshotId id, String path, long nowNs) {
    copiesByNode.put(nodeId, new UnfinishedCopy(id, path, nowNs + UNFINISHED_COPY_DURATION_NS));
  }

  void removeCopy(int nodeId) {
    copiesByNode.remove(nodeId);
  }

  /**
   * Returns the snapshot that {@code nodeId} has started to copy, if it follows {@code afterIndex}.
   */
  @Nullable SnapshotId findCopy(int nodeId, long afterIndex) {
    UnfinishedCopy copy =
        copiesByNode.computeIfPresent(
            nodeId, (_, present) -> present.id().index() > afterIndex ? present : null);
    return copy == null ? null : copy.id();
  }

  /** Returns the open file {@code path}, or null if it neither exists nor is pinned. Blocks. */
  synchronized @Nullable StorageFile pinSnapshot(String path, long nowNs) {
    SnapshotPin pin = snapshotPinsByPath.get(path);
    pinnedFiles.pin(path);
    if (pin == null && !fileSystem.exists(path)) {
      pinnedFiles.unpin(path);
      return null;
    }
    StorageFile file = pin != null ? pin.file() : fileSystem.open(path, FileSystem.OpenMode.READ);
    snapshotPinsByPath.put(path, new SnapshotPin(file, nowNs + DURATION_NS));
    return file;
  }

  boolean isEmpty() {
    return logPinsByNode.isEmpty() && copiesByNode.isEmpty() && snapshotPinsByPath.isEmpty();
  }

  /** Blocks, because closing a deleted file frees its blocks. */
  synchronized void releaseExpired(long nowNs) {
    logPinsByNode.values().removeIf(pin -> pin.expiryNs() <= nowNs);
    copiesByNode.values().removeIf(copy -> copy.expiryNs() <= nowNs);
    progressByNode
        .entrySet()
        .removeIf(entry -> getRequestedIndex(entry.getKey()) == Long.MAX_VALUE);
    snapshotPinsByPath.forEach(
        (path, pin) -> {
          if (pin.expiryNs() <= nowNs
              && copiesByNode.values().stream().noneMatch(copy -> copy.path().equals(path))) {
            snapshotPinsByPath.remove(path);
            pin.file().close();
            pinnedFiles.unpin(path);
          }
        });
  }
}
