package io.raftgraph.storage.wal;

import io.raftgraph.storage.file.StorageFullException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Group commit for all replicas of a node.
 *
 * <p>Event loops submit references to records through a lock-free queue; encoding and I/O happen on
 * the WAL thread, which runs {@code while (writeBatch()) syncBatch();} after each wake-up. The
 * queue is bounded by Raft's limits on entries that are not yet durable.
 */
public final class WriteAheadLog implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(WriteAheadLog.class);

  /**
   * The sizes and the threads of a WAL.
   *
   * @param reuseIntervalBytes the bytes written between two releases of old files
   * @param wakeWriter causes the WAL thread to run
   * @param halt stops the node
   */
  public record Environment(
      long fileSize,
      long reuseIntervalBytes,
      Executor executor,
      Runnable wakeWriter,
      Consumer<RuntimeException> halt) {}

  record Submission(WalAppender appender, List<WalRecord> records, long position) {}

  private final Environment environment;
  private final WalFilePool pool;
  private final WalFileWriter writer;
  private final Witness witness;
  private final Queue<Submission> submissions = new ConcurrentLinkedQueue<>();
  private final List<WalRecord> batch = new ArrayList<>();
  private final Map<WalAppender, Submission> lastSubmissions = new LinkedHashMap<>();
  private final AtomicLong writtenBytes = new AtomicLong();
  private final AtomicBoolean purgeRequested = new AtomicBoolean();
  private volatile LongConsumer reuseListener = sequence -> {};
  private volatile long reuseThresholdBytes;
  private volatile boolean switchRequested;
  private volatile boolean stalled;
  private volatile boolean stopped;
  private volatile long witnessGeneration;
  private volatile long pendingWriteId;
  private long writeCount;

  /** The witness generation that was set before the last written frame took its records. */
  private long frameGeneration;

  WriteAheadLog(
      Environment environment,
      WalFilePool pool,
      WalFileWriter writer,
      Witness witness,
      long witnessGeneration) {
    this.witnessGeneration = witnessGeneration;
    this.frameGeneration = witnessGeneration;
    this.environment = environment;
    this.pool = pool;
    this.writer = writer;
    this.witness = witness;
    this.reuseThresholdBytes = environment.reuseIntervalBytes();
  }

  /**
   * Sets the listener that is asked, on the WAL thread, to make the frames before a sequence
   * unnecessary and then call {@link #releaseBefore}. There is one request at a time.
   */
  public void setReuseListener(LongConsumer reuseListener) {
    this.reuseListener = reuseListener;
  }

  /**
   * Starts to replace all files with new ones, so that no frame written so far stays on disk. Does
   * not block; any thread.
   */
  public void purgeFiles() {
    purgeRequested.set(true);
    retryPurge();
  }

  /** Starts the purge that could not create its file yet, if any. Does not block; any thread. */
  public void retryPurge() {
    if (purgeRequested.getAndSet(false)) {
      pool.retireFiles(
          isRetired -> {
            if (isRetired) {
              switchRequested = true;
              environment.wakeWriter().run();
            } else {
              purgeRequested.set(true);
            }
          });
    }
  }

  public long getWitnessGeneration() {
    return witnessGeneration;
  }

  /** Stores {@code generation} in the witness once all records submitted so far are durable. */
  public void setWitnessGeneration(long generation) {
    witnessGeneration = generation;
    environment.wakeWriter().run();
  }

  /** Recreates the witness if another program has deleted it. Blocks; any thread. */
  public void restoreWitness() {
    witness.restoreFile();
  }

  void submit(Submission submission) {
    submissions.add(submission);
    if (!stalled) {
      environment.wakeWriter().run();
    }
  }

  /**
   * Writes all submitted records as one frame.
   *
   * @return whether a frame was written, in which case {@link #syncBatch} must be the next call
   */
  public synchronized boolean writeBatch() {
    long generation = witnessGeneration;
    for (Submission submission = submissions.poll();
        submission != null;
        submission = submissions.poll()) {
      batch.addAll(submission.records());
      lastSubmissions.put(submission.appender(), submission);
    }
    // A purge writes a frame, even an empty one, to a new file and releases the earlier files.
    boolean isPurge = switchRequested && reuseThresholdBytes != Long.MAX_VALUE;
    if ((batch.isEmpty() && !isPurge && generation == frameGeneration) || stopped) {
      return false;
    }
    pendingWriteId = ++writeCount;
    try {
      writtenBytes.addAndGet(writer.write(batch, isPurge));
      batch.clear();
      frameGeneration = generation;
      if (isPurge) {
        switchRequested = false;
        reuseThresholdBytes = 0;
      }
      stalled = false;
      return true;
    } catch (StorageFullException e) {
      if (!stalled) {
        LOG.error("The disk is full; the WAL waits for free space");
      }
      stalled = true;
      pendingWriteId = 0;
    } catch (UncheckedIOException e) {
      fail(e);
    }
    return false;
  }

  /** Syncs the written frame, updates the witness, and only then reports durability. */
  public synchronized void syncBatch() {
    if (stopped) {
      return;
    }
    try {
      writer.sync();
      witness.update(writer.getIncarnation(), writer.getLastSequence(), frameGeneration);
    } catch (UncheckedIOException e) {
      fail(e);
      return;
    }
    pendingWriteId = 0;
    lastSubmissions.forEach(
        (appender, submission) -> appender.reportDurable(submission.position()));
    lastSubmissions.clear();
    if (writtenBytes.get() >= reuseThresholdBytes) {
      reuseThresholdBytes = Long.MAX_VALUE;
      reuseListener.accept(writer.getLastSequence());
    }
  }

  /** Completes a request of the reuse listener. Blocks; any thread. */
  public void releaseBefore(long sequence) {
    pool.releaseBefore(sequence);
    // Counting from here excludes the re-appended tails, so they cannot trigger the next request.
    reuseThresholdBytes = writtenBytes.get() + environment.reuseIntervalBytes();
    if (switchRequested) {
      environment.wakeWriter().run();
    }
  }

  /** Returns whether the last write found the disk full. Waking the WAL thread retries it. */
  public boolean isStalled() {
    return stalled;
  }

  /** Returns a unique id of the frame that is being written or synced, or 0. Any thread. */
  public long getPendingWriteId() {
    return pendingWriteId;
  }

  /** Deletes the witness and stops the node, because the disk may have lost data. Any thread. */
  public void fail(RuntimeException cause) {
    if (!stopped) {
      stopped = true;
      witness.invalidate();
      environment.halt().accept(cause);
    }
  }

  @Override
  public synchronized void close() {
    stopped = true;
    writer.close();
    witness.close();
  }
}
