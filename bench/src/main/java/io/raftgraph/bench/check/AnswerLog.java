package io.raftgraph.bench.check;

import io.raftgraph.bench.workload.RiskCheck;
import io.raftgraph.bench.workload.Variant;
import java.util.function.IntUnaryOperator;
import org.agrona.collections.IntArrayList;

/**
 * The answers of one run's risk checks, in 100 bytes per check and about 3 per account that is
 * returned with its risk. Each row has one writing thread. Times are positive ticks of the run's
 * clock.
 */
public final class AnswerLog {
  private static final int ANSWER_LENGTH = 2 + AnswerDigest.EVIDENCE_LENGTH;
  private static final int ROW_LENGTH = 1 + RiskCheck.QUERY_COUNT * ANSWER_LENGTH;

  /** Arrays of this size are never copied by the garbage collector. */
  private static final int ROWS_PER_CHUNK = 1 << 20;

  private final int rowCount;
  private final IntUnaryOperator paymentOfRow;
  private final int[][] chunks;
  private final IntSetLog accountSets = new IntSetLog();

  /**
   * By query and row: the address of the answer's lags in {@link #lagSets}, or the negated lag if
   * all its shards have the same. No rows unless reads may lag.
   */
  private final long[][] lagAddresses;

  private final IntSetLog lagSets = new IntSetLog();

  public AnswerLog(int rowCount, IntUnaryOperator paymentOfRow, Variant variant) {
    lagAddresses = new long[RiskCheck.QUERY_COUNT][variant.isRelaxed() ? rowCount : 0];
    this.rowCount = rowCount;
    this.paymentOfRow = paymentOfRow;
    chunks =
        new int[Math.ceilDiv(rowCount, ROWS_PER_CHUNK)]
            [Math.min(rowCount, ROWS_PER_CHUNK) * ROW_LENGTH];
  }

  public void recordAnswer(
      int row, int queryIndex, int sendTick, int receiveTick, AnswerDigest digest) {
    int[] chunk = chunks[row / ROWS_PER_CHUNK];
    int offset = getAnswerOffset(row, queryIndex);
    chunk[getRowOffset(row)] = sendTick;
    chunk[offset] = receiveTick;
    chunk[offset + 1] = digest.hash;
    System.arraycopy(digest.evidence, 0, chunk, offset + 2, AnswerDigest.EVIDENCE_LENGTH);
    if (!digest.accounts.isEmpty()) {
      long address = accountSets.addSet(digest.accounts.toIntArray());
      chunk[offset + 2] = (int) (address >>> Integer.SIZE);
      chunk[offset + 3] = (int) address;
    }
    if (!digest.shardLags.isEmpty()) {
      lagAddresses[queryIndex][row] = addLags(digest.shardLags);
    }
  }

  private long addLags(IntArrayList entries) {
    int firstLagMs = ShardLags.decodeLagMs(entries.getInt(0));
    for (int i = 1; i < entries.size(); i++) {
      if (ShardLags.decodeLagMs(entries.getInt(i)) != firstLagMs) {
        return lagSets.addSet(entries.toIntArray());
      }
    }
    return -firstLagMs;
  }

  /**
   * Returns the sorted {@link AnswerDigest#accounts} of {@code answer}, whose evidence is their
   * address.
   */
  int[] readAccounts(RecordedAnswer answer) {
    return accountSets.readSet(
        ((long) answer.digest.evidence[0] << Integer.SIZE) + answer.digest.evidence[1]);
  }

  int getRowCount() {
    return rowCount;
  }

  int getPayment(int row) {
    return paymentOfRow.applyAsInt(row);
  }

  /** Copies an answer into {@code target}. Returns false if the query was not answered. */
  boolean readAnswer(int row, int queryIndex, RecordedAnswer target) {
    int[] chunk = chunks[row / ROWS_PER_CHUNK];
    int offset = getAnswerOffset(row, queryIndex);
    target.sendTick = chunk[getRowOffset(row)];
    target.receiveTick = chunk[offset];
    target.digest.hash = chunk[offset + 1];
    System.arraycopy(chunk, offset + 2, target.digest.evidence, 0, AnswerDigest.EVIDENCE_LENGTH);
    long lagAddress = lagAddresses[queryIndex].length == 0 ? 0 : lagAddresses[queryIndex][row];
    if (lagAddress > 0) {
      target.lags.setEntries(lagSets.readSet(lagAddress));
    } else {
      target.lags.setUniformLag((int) -lagAddress);
    }
    return target.receiveTick != 0;
  }

  private static int getRowOffset(int row) {
    return row % ROWS_PER_CHUNK * ROW_LENGTH;
  }

  private static int getAnswerOffset(int row, int queryIndex) {
    return getRowOffset(row) + 1 + queryIndex * ANSWER_LENGTH;
  }
}
