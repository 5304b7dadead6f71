package io.raftgraph.engine.index.feed;

import static java.util.Objects.requireNonNull;

import io.raftgraph.engine.index.coverage.PartCoverage;
import io.raftgraph.engine.index.coverage.ShardQuorum;
import io.raftgraph.engine.index.message.FeedReport;
import io.raftgraph.engine.index.message.PartPosition;
import io.raftgraph.engine.runtime.Topology;
import io.raftgraph.index.PartWriter;
import io.raftgraph.index.TraversalIndex;
import io.raftgraph.raft.Configuration;
import io.raftgraph.raft.HistoryEpochs;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One shard's part of a {@link LiveIndex}. The loop that receives a report applies its entries, so
 * no thread switch delays the reads that wait for it. The monitor is held only for that, and for
 * bounded maintenance. Longer work takes the writer away with {@link #takeWriter}. Thread-safe.
 */
public final class ShardPart {
  private static final int MAINTENANCE_WORK_LIMIT = 1000;

  /** Replaying less takes about a tenth of a second, which is not worth a file. */
  private static final long MIN_CHECKPOINT_LOG_BYTES = 8 << 20;

  /** A byte of the log takes at least this many times as long to apply as one of a file. */
  private static final int REPLAY_COST_FACTOR = 4;

  private final int shard;
  private final TraversalIndex index;
  private final Runnable onVotersChanged;

  /** Every writer that holds memory, including taken and dropped ones. */
  private final List<PartWriter> openWriters = new ArrayList<>();

  private final List<PartWriter> droppedWriters = new ArrayList<>();

  /** Null while the part is being built, and while the writer is taken. */
  private @Nullable PartWriter writer;

  /** The size of the entries that were applied since the last checkpoint began. */
  private long unsavedBytes;

  /** Whether an exception has left the writer with a part of a run, which no reader may see. */
  private boolean isPartlyApplied;

  private ShardQuorum quorum = new ShardQuorum(Configuration.EMPTY);

  /** Null until the part is built, and after it is discarded. */
  private volatile @Nullable PartCoverage state;

  private volatile int leaderNode = Topology.NO_NODE;
  private volatile long floorIndex;

  private final Retransmissions retransmissions = new Retransmissions();

  /** A round that reads have waited for in vain. */
  private volatile long overdueRound;

  ShardPart(int shard, TraversalIndex index, Runnable onVotersChanged) {
    this.shard = shard;
    this.index = index;
    this.onVotersChanged = onVotersChanged;
  }

  public @Nullable PartCoverage getState() {
    return state;
  }

  int getShard() {
    return shard;
  }

  int getLeaderNode() {
    return leaderNode;
  }

  Retransmissions getRetransmissions() {
    return retransmissions;
  }

  /** Returns the highest retention floor that a replica has reported. */
  long getFloorIndex() {
    return floorIndex;
  }

  /** Returns the last round for which a read need not wait for this shard as a whole. */
  long getSettledRound() {
    PartCoverage current = state;
    long round = current == null ? 0 : current.getPartlyCoveredRound();
    return round < overdueRound ? Long.MAX_VALUE : round;
  }

  /** Keeps later reads from waiting for this shard until it has covered {@code round}. */
  void markOverdue(long round) {
    if (getSettledRound() < round) {
      overdueRound = round;
    }
  }

  /**
   * Applies {@code report}, and returns false if only a fetch can bring the part up to date. After
   * an exception, the part must be discarded.
   */
  synchronized boolean applyReport(int nodeId, long round, FeedReport report, RunApplier applier) {
    PartCoverage current = state;
    if (current == null || isPartlyApplied) {
      return true;
    }
    if (HistoryEpochs.getEpoch(report.position.getTerm()) < current.getMinEpoch()) {
      // A loop that has not yet switched to the recovery plan still hears the lost history.
      report.position.clear();
    }
    boolean isPresent = report.position.isPresent();
    PartPosition position = current.getPosition();
    if (isPresent && !report.entries.isEmpty() && writer != null && !index.isFull()) {
      isPartlyApplied = true;
      position = applier.applyRun(report.entries, position, writer);
      isPartlyApplied = false;
      if (position == null) {
        return false;
      }
      unsavedBytes += report.entries.length();
    }
    if (isPresent && report.floorIndex > floorIndex) {
      floorIndex = report.floorIndex;
    }
    retransmissions.recordReport(
        nodeId, round, isPresent && report.isFeed && position.index() < report.appliedIndex);
    useConfiguration(position.configuration());
    quorum.addReport(nodeId, round, report);
    if (leaderNode != quorum.getLeaderNode()) {
      leaderNode = quorum.getLeaderNode();
    }
    if (position.index() != current.getPosition().index()) {
      publishState(current.createSuccessor(position));
    } else if (current.getCoveredRound() < round) {
      quorum.updateCoverage(current);
    }
    return !isPresent || !report.omitsEntries || report.appliedIndex <= position.index();
  }

  /**
   * Returns an empty writer. The caller ends with {@link #installWriter} or {@link #dropWriter}.
   */
  synchronized PartWriter createWriter() {
    PartWriter created = index.createPart(shard);
    openWriters.add(created);
    return created;
  }

  /** Like {@link #createWriter}, for the writer of {@link #getState}, whose position then stays. */
  synchronized PartWriter takeWriter() {
    PartWriter taken = requireNonNull(writer);
    writer = null;
    return taken;
  }

  /** Publishes what {@code source} has applied, which ends at {@code position}. */
  synchronized void installWriter(PartWriter source, PartPosition position, int minEpoch) {
    PartCoverage current = state;
    writer = source;
    if (isPartlyApplied) {
      return;
    }
    useConfiguration(position.configuration());
    publishState(
        current == null ? new PartCoverage(position, minEpoch) : current.createSuccessor(position));
  }

  synchronized void dropWriter(PartWriter dropped) {
    dropped.drop();
    droppedWriters.add(dropped);
  }

  /** Ends all reads of the part. A writer that is taken must be dropped too. */
  synchronized void discard() {
    PartCoverage current = state;
    if (current != null) {
      current.revoke();
    }
    if (writer != null) {
      dropWriter(takeWriter());
    }
    state = null;
    isPartlyApplied = false;
    floorIndex = 0;
    useConfiguration(Configuration.EMPTY);
    onVotersChanged.run();
  }

  synchronized void addUnsavedBytes(long byteCount) {
    unsavedBytes += byteCount;
  }

  synchronized void clearUnsavedBytes() {
    unsavedBytes = 0;
  }

  /** Returns whether a restart would take longer to replay the log than to load the part. */
  synchronized boolean hasLongUnsavedLog() {
    return writer != null
        && unsavedBytes
            > Math.max(MIN_CHECKPOINT_LOG_BYTES, writer.getMemoryBytes() / REPLAY_COST_FACTOR);
  }

  /** Frees some old versions, and returns whether more work remains. */
  synchronized boolean runMaintenance() {
    boolean hasWork = writer != null && !isPartlyApplied && writer.maintain(MAINTENANCE_WORK_LIMIT);
    for (PartWriter dropped : List.copyOf(droppedWriters)) {
      hasWork |= dropped.maintain(MAINTENANCE_WORK_LIMIT);
      if (dropped.isReleased()) {
        droppedWriters.remove(dropped);
        openWriters.remove(dropped);
      }
    }
    return hasWork;
  }

  /** Frees all memory. No other thread may use the part or a writer. */
  synchronized void close() {
    openWriters.forEach(PartWriter::close);
    openWriters.clear();
  }

  private void useConfiguration(Configuration configuration) {
    if (configuration.index() != quorum.getConfiguration().index()) {
      quorum = new ShardQuorum(configuration);
      leaderNode = Topology.NO_NODE;
    }
  }

  private void publishState(PartCoverage next) {
    PartCoverage previous = state;
    quorum.updateCoverage(next);
    requireNonNull(writer).publish(next.getPosition().index(), next);
    state = next;
    if (previous == null
        || previous.getPosition().configuration().index() != quorum.getConfiguration().index()) {
      onVotersChanged.run();
    }
  }
}
