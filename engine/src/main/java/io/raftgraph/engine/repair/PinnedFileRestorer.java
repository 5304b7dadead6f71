package io.raftgraph.engine.repair;

import static java.util.Objects.requireNonNull;

import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.runtime.ShardCall;
import io.raftgraph.engine.shard.AppliedState;
import io.raftgraph.engine.shard.PinnedCheckpoints;
import io.raftgraph.engine.shard.Replica;
import io.raftgraph.engine.shard.RetainedFiles;
import io.raftgraph.engine.shard.Waiter;
import io.raftgraph.engine.wire.MessageType;
import io.raftgraph.storage.ShardLog;
import io.raftgraph.storage.SnapshotFiles;
import io.raftgraph.storage.SnapshotId;
import io.raftgraph.storage.file.FileSystem;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes the superseded snapshot files of one replica equal its {@link PinnedCheckpoints}: deletes
 * the files without a pin, and copies missing ones from peers. Owned by the replica's loop.
 *
 * <p>It touches only files before the latest snapshot, which recovery ignores. After a crash, a
 * copy continues from its partial file.
 */
final class PinnedFileRestorer {
  private static final Logger LOG = LoggerFactory.getLogger(PinnedFileRestorer.class);
  private static final long QUERY_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(3);
  private static final long FAILURE_DELAY_NS = TimeUnit.SECONDS.toNanos(10);

  private final Replica replica;
  private final EngineLoop loop;
  private final FileSystem fileSystem;
  private final Supplier<SourceSet> createSources;

  /** The latest snapshot at the last pass that found no pin before it, or -1. */
  private long cleanedSnapshotIndex = -1;

  private boolean isBusy;
  private long retryAtNs;

  /** {@code createSources} returns an empty set. */
  PinnedFileRestorer(Replica replica, Supplier<SourceSet> createSources) {
    this.replica = replica;
    this.loop = replica.getLoop();
    this.fileSystem = loop.getNode().getPlatform().getFileSystem();
    this.createSources = createSources;
  }

  /** Must be called periodically. */
  void reconcileFiles() {
    if (isBusy) {
      return;
    }
    AppliedState applied = replica.getAppliedState();
    SnapshotId latest = applied.getSnapshotId();
    SortedSet<Long> pinnedIndexes = applied.listSupersededPinIndexes();
    RetainedFiles retained = replica.getRetainedFiles();
    if (retained != null) {
      pinnedIndexes.retainAll(retained.pinnedIndexes());
    }
    if (pinnedIndexes.isEmpty() && cleanedSnapshotIndex == latest.index()) {
      return;
    }
    isBusy = true;
    replica
        .getFileTasks()
        .run(
            () -> deleteUnpinnedFiles(latest, pinnedIndexes),
            missingIndexes -> {
              cleanedSnapshotIndex = pinnedIndexes.isEmpty() ? latest.index() : -1;
              applied.getSettledPinIndexes().retainAll(pinnedIndexes);
              pinnedIndexes.stream()
                  .filter(index -> !missingIndexes.contains(index))
                  .forEach(applied.getSettledPinIndexes()::add);
              restoreNextFile(missingIndexes);
            },
            _ -> isBusy = false);
  }

  /** Returns the {@code pinnedIndexes} without a file. Blocks. */
  private SortedSet<Long> deleteUnpinnedFiles(SnapshotId latest, Set<Long> pinnedIndexes) {
    SnapshotFiles files = replica.getShardLog().getSnapshots();
    files.deleteBefore(latest, pinnedIndexes);
    SortedSet<Long> missingIndexes = new TreeSet<>(pinnedIndexes);
    files.list().forEach(id -> missingIndexes.remove(id.index()));
    if (missingIndexes.isEmpty()) {
      PartialSnapshot.deleteAll(
          fileSystem, ShardLog.getDirectory(replica.getShard()), PartialSnapshot.PINNED_SUFFIX, "");
    }
    return missingIndexes;
  }

  private void restoreNextFile(SortedSet<Long> missingIndexes) {
    if (missingIndexes.isEmpty()
        || replica.isClosed()
        || replica.getRaft().isSuspendedForCapacity()
        || replica.getRaft().isRepairing()
        || loop.getNowNs() < retryAtNs) {
      isBusy = false;
    } else {
      new Attempt(missingIndexes.removeFirst(), () -> restoreNextFile(missingIndexes)).queryPeers();
    }
  }

  /** One attempt to obtain the file at {@code index}. */
  private final class Attempt {
    private final long index;
    private final Runnable onFinished;
    private final List<Integer> peers;
    private final List<PinnedFileOffer> offers = new ArrayList<>();
    private int silentPeerCount;

    Attempt(long index, Runnable onFinished) {
      this.index = index;
      this.onFinished = onFinished;
      this.peers = listPeers();
    }

    private List<Integer> listPeers() {
      return Receiver.of(replica).selectPeers(replica.getRaft().configuration().members());
    }

    void queryPeers() {
      for (int peer : peers) {
        loop.getCalls()
            .callNode(
                peer,
                replica.getShard(),
                MessageType.OFFER_PINNED_FILE,
                loop.getNowNs() + QUERY_TIMEOUT_NS,
                ShardCall.of(
                    request -> request.writeVarint(index),
                    reply -> {
                      offers.add(PinnedFileOffer.read(reply));
                      continueIfAnswered();
                    },
                    _ -> {
                      silentPeerCount++;
                      continueIfAnswered();
                    }));
      }
      if (peers.isEmpty()) {
        continueIfAnswered();
      }
    }

    private void continueIfAnswered() {
      if (offers.size() + silentPeerCount < peers.size() || replica.isClosed()) {
        return;
      }
      List<PinnedFileOffer> holders =
          offers.stream().filter(offer -> offer.snapshot() != null).toList();
      if (!holders.isEmpty()) {
        copyFile(holders);
        return;
      }
      if (offers.stream().noneMatch(PinnedFileOffer::isPending)) {
        // The replacement of a failed node must not wait for a file that only that node holds.
        markSettled();
        if (silentPeerCount == 0 && replica.isLeader() && peers.equals(listPeers())) {
          replica.awaitWritable(Waiter.of(this::deleteLostPins, () -> {}));
        }
      }
      onFinished.run();
    }

    private void markSettled() {
      replica.getAppliedState().getSettledPinIndexes().add(index);
    }

    /** The readers get {@code TOKEN_EXPIRED} instead of waiting for the end of their pins. */
    private void deleteLostPins() {
      if (PinnedCheckpoints.deletePins(replica, pinnedIndex -> pinnedIndex == index)) {
        LOG.warn(
            "No replica of shard {} holds the snapshot at index {}; its readers must start again",
            replica.getShard(),
            index);
      }
    }

    private void copyFile(List<PinnedFileOffer> holders) {
      Manifest.SnapshotOffer snapshot = requireNonNull(holders.getFirst().snapshot());
      SourceSet sources = createSources.get();
      for (PinnedFileOffer holder : holders) {
        // A source takes a chunk with another checksum for damage of its own file.
        byte[] table = requireNonNull(holder.snapshot()).table().getEncoded();
        if (Arrays.equals(table, snapshot.table().getEncoded())) {
          sources.addSource(holder.nodeId(), false, 0);
        }
      }
      String path = replica.getShardLog().getSnapshots().getPath(snapshot.getId());
      PartialSnapshot file =
          new PartialSnapshot(fileSystem, path, PartialSnapshot.PINNED_SUFFIX, snapshot);
      SnapshotCopy.Listener listener =
          new SnapshotCopy.Listener() {
            @Override
            public void onCopied() {
              replica.getFileTasks().execute(file::commit, this::onCommitted, this::onLocalFailure);
            }

            private void onCommitted() {
              loop.getMeterRegistry().counter("raftgraph.repair.pinned.snapshots").increment();
              markSettled();
              onFinished.run();
            }

            @Override
            public void onSourcesUnavailable() {
              onFinished.run();
            }

            @Override
            public void onLocalFailure(Exception cause) {
              if (!replica.isClosed()) {
                LOG.warn("Cannot store {}, and will retry: {}", path, cause.getMessage());
              }
              retryAtNs = loop.getNowNs() + FAILURE_DELAY_NS;
              onFinished.run();
            }
          };
      new SnapshotCopy(
              replica.getFileTasks(), sources, MessageType.READ_PINNED_CHUNK, file, listener)
          .start(_ -> {});
    }
  }
}
