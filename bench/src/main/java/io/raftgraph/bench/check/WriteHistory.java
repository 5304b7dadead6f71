package io.raftgraph.bench.check;

import io.raftgraph.bench.workload.Workload;
import io.raftgraph.protocol.v1.MutationResult;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;

/**
 * The acknowledgements and changes of all payments since the data set was loaded. Times are
 * positive ticks of the current run's clock.
 *
 * <p>Threads record without locks, because each array element has one writer. Read the history only
 * after those threads have stopped.
 */
public final class WriteHistory {
  /** The outcome of a write that the client reported as not applied. */
  static final byte REFUSED = -1;

  private static final int FORMAT_VERSION = 2;

  /** After a restore or a rebuild, a version is its sequence plus a multiple of this. */
  private static final long EPOCH_VERSION_COUNT = 1L << 38;

  private static final int OUT_HALF = 1;
  private static final int IN_HALF = 1 << 16;

  /** The changes of vertices and of out halves. */
  final ChangeLog decidedChanges = new ChangeLog();

  final ChangeLog inHalfChanges = new ChangeLog();

  /** 0 if this process received no acknowledgement in the current run. */
  int[] acknowledgementTicks = new int[0];

  int[] acknowledgedVersions = new int[0];
  byte[] acknowledgedOutcomes = new byte[0];
  private IntUnaryOperator earliestSendTicks = _ -> 0;
  private long clusterChangeCount;

  /** By row of an import: the halves that the stream has delivered. */
  private volatile AtomicIntegerArray importedHalves = new AtomicIntegerArray(0);

  private final int shardCount;

  public WriteHistory(int shardCount) {
    this.shardCount = shardCount;
  }

  int getShardCount() {
    return shardCount;
  }

  /** Returns the number of changes that all shards held at the end of the last recorded run. */
  public long getClusterChangeCount() {
    return clusterChangeCount;
  }

  public void setClusterChangeCount(long clusterChangeCount) {
    this.clusterChangeCount = clusterChangeCount;
  }

  /** Returns the number of the first payment that no run has used. */
  public int getEndPayment() {
    return acknowledgementTicks.length;
  }

  /**
   * Allocates rows for the payments below {@code endPayment}, and discards all times.
   *
   * @param earliestSendTicks maps a payment to a tick before which it cannot have been sent
   */
  public void prepareRun(int endPayment, IntUnaryOperator earliestSendTicks) {
    this.earliestSendTicks = earliestSendTicks;
    decidedChanges.prepareRun(endPayment);
    inHalfChanges.prepareRun(endPayment);
    acknowledgementTicks = new int[endPayment];
    acknowledgedVersions = new int[endPayment];
    acknowledgedOutcomes = new byte[endPayment];
  }

  public void recordAcknowledgement(int payment, MutationResult result, int tick) {
    acknowledgementTicks[payment] = tick;
    acknowledgedVersions[payment] = Math.toIntExact(result.getVersion() % EPOCH_VERSION_COUNT);
    acknowledgedOutcomes[payment] = (byte) result.getOutcomeValue();
  }

  /**
   * Precedes an import of {@code rowCount} edges with ids from {@link
   * Workload#FIRST_IMPORTED_EDGE_ID} on.
   */
  public void expectImportedEdges(int rowCount) {
    importedHalves = new AtomicIntegerArray(rowCount);
  }

  /** Counts the imported edges of which the stream did not deliver each half exactly once. */
  long countWrongImportedEdges() {
    return IntStream.range(0, importedHalves.length())
        .filter(row -> importedHalves.get(row) != OUT_HALF + IN_HALF)
        .count();
  }

  public void recordRefusal(int payment) {
    acknowledgedOutcomes[payment] = REFUSED;
  }

  /** Records the change that {@code change} has just decoded. */
  public void recordChange(ChangeDecoder change, long sequence, int tick, Violations violations) {
    ChangeLog log = change.isInHalf() ? inHalfChanges : decidedChanges;
    int payment = change.getPayment();
    int importedRow = payment - Workload.FIRST_IMPORTED_EDGE_ID;
    if (importedRow >= 0 && importedRow < importedHalves.length()) {
      importedHalves.addAndGet(importedRow, change.isInHalf() ? IN_HALF : OUT_HALF);
    } else if (payment < 0 || payment >= getEndPayment()) {
      violations.addViolation("the change with sequence " + sequence + " belongs to no payment");
    } else if (log.sequences[payment] != 0) {
      violations.addViolation("payment " + payment + " appears in the stream twice");
    } else {
      log.sequences[payment] = Math.toIntExact(sequence);
      log.hashes[payment] = change.getHash();
      log.receiveTicks[payment] = tick;
    }
  }

  /**
   * Returns the earliest tick at which the change of {@code payment} in {@code log} was known to be
   * saved.
   */
  int getSavedTick(ChangeLog log, int payment) {
    int tick = log.receiveTicks[payment];
    return acknowledgementTicks[payment] == 0
        ? tick
        : Math.min(tick, acknowledgementTicks[payment]);
  }

  int getEarliestSendTick(int payment) {
    return earliestSendTicks.applyAsInt(payment);
  }

  /** Saves the changes, so that another process can continue on the same cluster. */
  public void saveFile(Path file) throws IOException {
    try (DataOutputStream output =
        new DataOutputStream(new BufferedOutputStream(Files.newOutputStream(file)))) {
      output.writeInt(FORMAT_VERSION);
      output.writeLong(clusterChangeCount);
      output.writeInt(getEndPayment());
      for (int payment = 0; payment < getEndPayment(); payment++) {
        decidedChanges.writeRow(output, payment);
        inHalfChanges.writeRow(output, payment);
      }
    }
  }

  public void loadFile(Path file) throws IOException {
    try (DataInputStream input =
        new DataInputStream(new BufferedInputStream(Files.newInputStream(file)))) {
      if (input.readInt() != FORMAT_VERSION) {
        throw new IOException(file + " is not a write history of format " + FORMAT_VERSION);
      }
      clusterChangeCount = input.readLong();
      prepareRun(input.readInt(), _ -> 0);
      for (int payment = 0; payment < getEndPayment(); payment++) {
        decidedChanges.readRow(input, payment);
        inHalfChanges.readRow(input, payment);
      }
    }
  }
}
