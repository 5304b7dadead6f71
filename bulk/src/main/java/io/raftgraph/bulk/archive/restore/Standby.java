package io.raftgraph.bulk.archive.restore;

import static java.util.Objects.requireNonNull;

import io.raftgraph.bulk.BulkException;
import io.raftgraph.bulk.archive.Archive;
import io.raftgraph.bulk.archive.ChainReader;
import io.raftgraph.bulk.archive.store.ObjectStore;
import io.raftgraph.engine.archive.proto.Increment;
import io.raftgraph.protocol.RaftGraphException;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.LogPoint;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The steps that keep the staged files of a {@link Restorer} at the end of a growing archive. The
 * caller repeats each step, also after a failure, and may run the two concurrently.
 */
public final class Standby {
  /** A new session catches up faster, because it reads increments concurrently. */
  private static final int MAX_BACKLOG_COUNT = 64;

  private final ObjectStore store;
  private final Restorer restorer;

  /** Keeps a refresh of snapshots out of a new session, which would accept its later parts. */
  private final Object sessionLock = new Object();

  /** What all nodes have; null before the first session. */
  private volatile @Nullable RestorePoint point;

  private volatile boolean needsSession = true;

  public Standby(ObjectStore store, Restorer restorer) {
    this.store = store;
    this.restorer = restorer;
  }

  /** Returns the time before which all nodes have all acknowledged writes; 0 if it is unknown. */
  public long getCompleteTimeMs() {
    RestorePoint current = point;
    return current == null ? 0 : current.timeMs();
  }

  /** Sends the next increment, and returns whether there was one. */
  public boolean copyLogs() {
    if (needsSession) {
      synchronized (sessionLock) {
        Archive archive = Archive.open(store);
        RestorePoint latest = RestorePoint.findLatest(archive);
        runTransfer(archive, () -> restorer.stageFiles(archive, latest, Restorer.Mode.STANDBY));
        point = latest;
        needsSession = false;
      }
      return true;
    }
    RestorePoint current = requireNonNull(point);
    Increment next = current.chain().findIncrement(current.last().getNumber() + 1).orElse(null);
    if (next == null) {
      return false;
    }
    if (!continuesCut(next, current.ends())) {
      // A power loss has dropped the last increment, and the archiver has written another one.
      needsSession = true;
      return true;
    }
    try {
      RestorePoint nextPoint = RestorePoint.fromIncrement(current.chain(), next);
      restorer.createTransfer(nextPoint).copyLogs(current.last());
      point = nextPoint;
      return true;
    } catch (RuntimeException e) {
      needsSession = true;
      throw e;
    }
  }

  /** An object of {@code archive} may be missing because a later manifest has pruned it. */
  private void runTransfer(Archive archive, Runnable transfer) {
    try {
      transfer.run();
    } catch (BulkException e) {
      if (Archive.open(store).manifestNumber() == archive.manifestNumber()) {
        throw e;
      }
      throw new RaftGraphException(
          ErrorCode.UNAVAILABLE, "the archive's manifest has changed meanwhile: " + e.getMessage());
    }
  }

  private static boolean continuesCut(Increment increment, List<LogPoint> cut) {
    return IntStream.range(0, cut.size())
        .allMatch(
            shard ->
                cut.get(shard).getOffset() + increment.getRanges(shard).getRecords().size()
                    == increment.getRanges(shard).getEnd().getOffset());
  }

  /**
   * Sends the archive's new snapshots, which keeps the replay of a promotion short. Also notices a
   * new chain, a position that has been pruned, and a promotion while the archive does not grow.
   */
  public void copySnapshots() {
    synchronized (sessionLock) {
      RestorePoint current = point;
      if (current == null || needsSession) {
        return;
      }
      Archive archive = Archive.open(store);
      RestorePoint latest = RestorePoint.findLatest(archive);
      ChainReader chain = latest.chain();
      if (chain.chain().getId() != current.chain().chain().getId()
          || !chain.isRestorable(current.last())
          || current.last().getNumber() < chain.chain().getFirstIncrement()
          || latest.last().getNumber() - current.last().getNumber() > MAX_BACKLOG_COUNT) {
        needsSession = true;
        return;
      }
      try {
        restorer.checkSessions();
        runTransfer(
            archive,
            restorer.createTransfer(RestorePoint.fromIncrement(chain, current.last()))
                ::refreshSnapshots);
      } catch (RaftGraphException e) {
        needsSession = true;
        throw e;
      }
    }
  }
}
