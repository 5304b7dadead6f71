package io.raftgraph.bulk.write;

import com.google.common.util.concurrent.RateLimiter;
import io.raftgraph.bulk.conversion.ConvertedRow;
import io.raftgraph.client.RaftGraphClient;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Paces the rows of an import, writes them, and periodically saves the progress. */
public final class ClusterDestination implements ImportDestination {
  private static final long SAVE_INTERVAL_NS = TimeUnit.SECONDS.toNanos(5);

  /** Batches are sent at each save, so frequent saves keep a limited rate free of bursts. */
  private static final long PACED_SAVE_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(100);

  private static final int ROWS_PER_CLOCK_READ = 64;

  private final BatchWriter writer;
  private final ProgressFile progress;
  private final ImportTotals totals;
  private final RejectsFile rejects;
  private final @Nullable RateLimiter rateLimiter;
  private long addedRowCount;
  private long lastSaveNs = System.nanoTime();
  private @Nullable PendingSave pendingSave;

  /** Progress that can be saved once its requests are answered. Later rows do not wait for that. */
  private record PendingSave(CompletableFuture<ImportTotals> totals, long rejectsBytes) {}

  public ClusterDestination(
      RaftGraphClient client,
      ProgressFile progress,
      ImportTotals totals,
      RejectsFile rejects,
      @Nullable Double rowsPerSecond) {
    this.progress = progress;
    this.totals = totals;
    this.rejects = rejects;
    writer =
        new BatchWriter(
            client, progress.createWriterFields(), progress.getHistoryCheck(), totals, rejects);
    rateLimiter = rowsPerSecond == null ? null : RateLimiter.create(rowsPerSecond);
    // Replaces the progress of an earlier run, whose rejects file this run may truncate.
    progress.saveProgress(totals, rejects.syncContent());
  }

  @Override
  public void addRow(ConvertedRow.Accepted row) {
    if (rateLimiter != null) {
      rateLimiter.acquire();
    }
    writer.addRow(row);
    if (rateLimiter == null && ++addedRowCount % ROWS_PER_CLOCK_READ != 0) {
      return;
    }
    if (pendingSave != null) {
      continueSave(pendingSave);
    } else if (System.nanoTime() - lastSaveNs
        >= (rateLimiter == null ? SAVE_INTERVAL_NS : PACED_SAVE_INTERVAL_NS)) {
      pendingSave = new PendingSave(writer.sendRows(), rejects.syncContent());
      lastSaveNs = System.nanoTime();
    }
  }

  /** Keeps an edge from creating an endpoint whose own row is still in a batch. */
  @Override
  public void finishFile() {
    saveProgress();
  }

  @Override
  public void finishImport() throws IOException {
    progress.deleteFile();
  }

  private void continueSave(PendingSave save) {
    if (!save.totals.isDone()) {
      return;
    }
    if (save.totals.isCompletedExceptionally()) {
      saveProgress();
    } else {
      progress.saveProgress(save.totals.join(), save.rejectsBytes);
      pendingSave = null;
    }
  }

  private void saveProgress() {
    pendingSave = null;
    writer.flushRows();
    progress.saveProgress(totals, rejects.syncContent());
    lastSaveNs = System.nanoTime();
  }
}
