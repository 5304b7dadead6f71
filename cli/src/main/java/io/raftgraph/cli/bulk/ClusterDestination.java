package io.raftgraph.cli.bulk;

import com.google.common.util.concurrent.RateLimiter;
import io.raftgraph.client.RaftGraphClient;
import java.io.IOException;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Paces the rows of an import, writes them, and periodically saves the progress. */
final class ClusterDestination implements ImportDestination {
  private static final long SAVE_INTERVAL_NS = TimeUnit.SECONDS.toNanos(5);

  /** Batches are sent at each save, so frequent saves keep a limited rate free of bursts. */
  private static final long PACED_SAVE_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(100);

  private final BatchWriter writer;
  private final ProgressFile progress;
  private final ImportTotals totals;
  private final RejectsFile rejects;
  private final @Nullable RateLimiter rateLimiter;
  private long lastSaveNs = System.nanoTime();

  ClusterDestination(
      RaftGraphClient client,
      ProgressFile progress,
      ImportTotals totals,
      RejectsFile rejects,
      @Nullable Double rowsPerSecond) {
    this.progress = progress;
    this.totals = totals;
    this.rejects = rejects;
    writer = new BatchWriter(client, totals, rejects);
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
    if (System.nanoTime() - lastSaveNs
        >= (rateLimiter == null ? SAVE_INTERVAL_NS : PACED_SAVE_INTERVAL_NS)) {
      saveProgress();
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

  private void saveProgress() {
    writer.flushRows();
    progress.saveProgress(totals, rejects.syncContent());
    lastSaveNs = System.nanoTime();
  }
}
