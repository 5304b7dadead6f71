package io.raftgraph.bench.workload;

import java.math.BigInteger;
import java.time.Duration;

/**
 * The endless sequence of payments, numbered from 0. Thread-safe.
 *
 * <p>Each block of 100 payments has exactly the specified mix: a permutation assigns each payment a
 * slot, and the slot selects the kind of write. Timestamps follow a virtual clock of 50,000
 * payments a second, so the payments are the same at every rate.
 */
public final class Workload {
  public static final int NO_PAYMENT = -1;

  private static final int BLOCK_SIZE = 100;
  private static final int SLOT_STRIDE = 37;
  private static final int INVERSE_SLOT_STRIDE = 73;
  private static final int FIRST_TRANSFER_SLOT = 55;
  private static final int FIRST_DEVICE_USE_SLOT = 75;
  private static final int FIRST_RISK_UPDATE_SLOT = 90;
  private static final int FIRST_PAID_DELETION_SLOT = 97;
  private static final int TRANSFER_DELETION_SLOT = 99;

  /** A block deletes a transfer of the block that is this much older. */
  private static final int DELETION_LAG_BLOCKS = 20;

  /** A prime above every edge count, so that multiplying by it permutes the edge numbers. */
  private static final long DELETION_STRIDE = 2_654_435_761L;

  private static final int PAYMENTS_PER_MS = 50;
  private static final double LATE_SHARE = 0.05;
  private static final long MAX_LATENESS_MS = Duration.ofHours(1).toMillis();
  private static final long WINDOW_MS = Duration.ofDays(1).toMillis();
  private static final int HOT_RANK_COUNT = 1024;
  private static final int HOT_RANK_SHIFT = 37;

  private final DataSet dataSet;
  private final int paymentsPerEpoch;
  private final int paidEdgeCount;
  private final long inverseDeletionStride;
  private final SeededHash slotOffsets;
  private final SeededHash cards;
  private final SeededHash accounts;
  private final SeededHash targets;
  private final SeededHash lateness;
  private final SeededHash cycleSearches;

  public Workload(DataSet dataSet) {
    this.dataSet = dataSet;
    paymentsPerEpoch = (int) (10e6 * dataSet.getScale());
    paidEdgeCount = dataSet.getEdgeCount(EdgeLabel.PAID);
    inverseDeletionStride =
        BigInteger.valueOf(DELETION_STRIDE)
            .modInverse(BigInteger.valueOf(paidEdgeCount))
            .longValue();
    long seed = dataSet.getSeed();
    slotOffsets = new SeededHash(seed, "slot offset");
    cards = new SeededHash(seed, "card");
    accounts = new SeededHash(seed, "account");
    targets = new SeededHash(seed, "target");
    lateness = new SeededHash(seed, "lateness");
    cycleSearches = new SeededHash(seed, "cycle search");
  }

  public DataSet getDataSet() {
    return dataSet;
  }

  public PaymentWrite getWrite(int payment) {
    int block = payment / BLOCK_SIZE;
    int slot = (payment % BLOCK_SIZE * SLOT_STRIDE + getSlotOffset(block)) % BLOCK_SIZE;
    if (slot < FIRST_TRANSFER_SLOT) {
      return new PaymentWrite.NewEdge(createEdge(EdgeLabel.PAID, getCard(payment), payment));
    }
    if (slot < FIRST_DEVICE_USE_SLOT) {
      return new PaymentWrite.NewEdge(createTransfer(payment));
    }
    if (slot < FIRST_RISK_UPDATE_SLOT) {
      return createDeviceUse(payment);
    }
    if (slot < FIRST_PAID_DELETION_SLOT) {
      return new PaymentWrite.RiskUpdate(
          getAccount(payment), (int) targets.getBounded(payment, 100));
    }
    return new PaymentWrite.EdgeDeletion(getDeletedEdge(payment, block, slot));
  }

  /** The check reads the card and the account that the payment's write names. */
  public RiskCheck getRiskCheck(int payment) {
    return new RiskCheck(
        getCard(payment),
        getAccount(payment),
        getClockMs(payment) - WINDOW_MS,
        cycleSearches.getBounded(payment, 5) == 0);
  }

  /** Returns the only payment that can delete the edge {@code edgeId}, or {@link #NO_PAYMENT}. */
  public int findDeletingPayment(int edgeId) {
    if (edgeId >= 0) {
      return getPayment(edgeId / BLOCK_SIZE + DELETION_LAG_BLOCKS, TRANSFER_DELETION_SLOT);
    }
    int deletion = (int) (~edgeId * inverseDeletionStride % paidEdgeCount);
    return getPayment(deletion / 2, FIRST_PAID_DELETION_SLOT + deletion % 2);
  }

  /** Two of three deletions remove a payment of the data set, and the third a recent transfer. */
  private GeneratedEdge getDeletedEdge(int payment, int block, int slot) {
    if (slot == TRANSFER_DELETION_SLOT && block >= DELETION_LAG_BLOCKS) {
      return createTransfer(getPayment(block - DELETION_LAG_BLOCKS, FIRST_TRANSFER_SLOT));
    }
    int deletion = 2 * block + slot - FIRST_PAID_DELETION_SLOT;
    if (slot != TRANSFER_DELETION_SLOT && deletion < paidEdgeCount) {
      return dataSet.getEdge(EdgeLabel.PAID, (int) (deletion * DELETION_STRIDE % paidEdgeCount));
    }
    // No edge is available. This one never exists, because `payment` creates none.
    return createTransfer(payment);
  }

  private PaymentWrite createDeviceUse(int payment) {
    int account = getAccount(payment);
    int edgeNumber =
        dataSet.getFirstEdge(EdgeLabel.USED, account)
            + (int) targets.getBounded(payment, dataSet.getDegree(EdgeLabel.USED, account));
    int device = dataSet.getTarget(EdgeLabel.USED, edgeNumber);
    return new PaymentWrite.DeviceUse(
        new GeneratedEdge(EdgeLabel.USED, account, device, ~edgeNumber, getTimestampMs(payment)));
  }

  private GeneratedEdge createTransfer(int payment) {
    return createEdge(EdgeLabel.TRANSFER, getAccount(payment), payment);
  }

  private GeneratedEdge createEdge(EdgeLabel label, int source, int payment) {
    int target = drawVertex(label.getTargetLabel(), targets, payment);
    return new GeneratedEdge(label, source, target, payment, getTimestampMs(payment));
  }

  private int getCard(int payment) {
    return drawVertex(VertexLabel.CARD, cards, payment);
  }

  private int getAccount(int payment) {
    return drawVertex(VertexLabel.ACCOUNT, accounts, payment);
  }

  /** Traffic follows degree, except that the hottest ranks rotate with each epoch. */
  private int drawVertex(VertexLabel label, SeededHash hash, int payment) {
    int rank = dataSet.getRank(label, hash.getDouble(payment));
    int hotRankCount = Math.min(HOT_RANK_COUNT, dataSet.getVertexCount(label));
    int epoch = payment / paymentsPerEpoch;
    return rank < hotRankCount ? (rank + epoch * HOT_RANK_SHIFT) % hotRankCount : rank;
  }

  private long getTimestampMs(int payment) {
    double fraction = lateness.getDouble(payment) / LATE_SHARE;
    return getClockMs(payment) - (fraction < 1 ? 1 + (long) (fraction * MAX_LATENESS_MS) : 0);
  }

  private static long getClockMs(int payment) {
    return DataSet.END_TIME_MS + payment / PAYMENTS_PER_MS;
  }

  private int getSlotOffset(int block) {
    return (int) slotOffsets.getBounded(block, BLOCK_SIZE);
  }

  private int getPayment(int block, int slot) {
    long payment =
        (long) block * BLOCK_SIZE
            + Math.floorMod((slot - getSlotOffset(block)) * INVERSE_SLOT_STRIDE, BLOCK_SIZE);
    return payment > Integer.MAX_VALUE ? NO_PAYMENT : (int) payment;
  }
}
