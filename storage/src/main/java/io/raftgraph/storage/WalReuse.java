package io.raftgraph.storage;

import io.raftgraph.storage.file.StorageFullException;
import io.raftgraph.storage.segment.SegmentLog;
import io.raftgraph.storage.wal.WriteAheadLog;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Makes old WAL files reusable: each loop in turn re-appends what only the WAL holds and has its
 * segments synced. Until the last step replaces the control file, recovery replays the old files.
 */
final class WalReuse {
  private final StorageHost host;
  private final WriteAheadLog wal;
  private final List<LoopStorage> loops;
  private final AtomicReference<@Nullable Runnable> stalledStep = new AtomicReference<>();

  WalReuse(StorageHost host, WriteAheadLog wal, List<LoopStorage> loops) {
    this.host = host;
    this.wal = wal;
    this.loops = loops;
  }

  void releaseBefore(long sequence) {
    processLoop(0, sequence);
  }

  private void processLoop(int loopIndex, long sequence) {
    if (loopIndex == loops.size()) {
      runStep(() -> wal.releaseBefore(sequence));
      return;
    }
    LoopStorage loop = loops.get(loopIndex);
    Runnable syncSegments =
        () -> {
          List<SegmentLog> segmentLogs = loop.getSegmentLogs();
          runStep(
              () -> {
                segmentLogs.forEach(SegmentLog::syncUnlessDeleted);
                processLoop(loopIndex + 1, sequence);
              });
        };
    host.runOnLoop(loopIndex, () -> loop.rewriteWalState(syncSegments));
  }

  private void runStep(Runnable step) {
    host.runInBackground(
        () -> {
          try {
            step.run();
          } catch (StorageFullException e) {
            stalledStep.set(step);
          } catch (RuntimeException e) {
            wal.fail(e);
          }
        });
  }

  /** Repeats the step that found the disk full, if any. */
  void retryStalledStep() {
    Runnable step = stalledStep.getAndSet(null);
    if (step != null) {
      runStep(step);
    }
  }
}
