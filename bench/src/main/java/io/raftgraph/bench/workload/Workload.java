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

  /** Edges that an import adds during a run have ids from this one on, above every payment. */
  public static final int FIRST_IMPORTED_EDGE_ID = 1 << 30;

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

  private static final long MAX_WINDOW_EXTENSION_MS = Duration.ofMinutes(1).toMillis();

  /** These blocks have 100 transfers. The first has one hop of each of three rings. */
  private static final int BLOCKS_PER_RING = 5;

  /** The distance between two hops of a ring. */
  private static final int RING_LAG_BLOCKS = 10 * BLOCKS_PER_RING;

  private static final int RING_OPENING_SLOT = FIRST_TRANSFER_SLOT + 1;
  private static final int RING_MIDDLE_SLOT = FIRST_TRANSFER_SLOT + 2;
  private static final int RING_CLOSING_SLOT = FIRST_TRANSFER_SLOT + 3;

  private final DataSet dataSet;
  private final boolean isProduction;
  private final int paymentsPerEpoch;
  private final int paidEdgeCount;
  private final long inverseDeletionStride;
  private final SeededHash slotOffsets;
  private final SeededHash cards;
  private final SeededHash accounts;
  private final SeededHash targets;
  private final SeededHash lateness;
  private final SeededHash cycleSearches;
  private final SeededHash hotVertices;
  private final SeededHash windowExtensions;

  public Workload(DataSet dataSet) {
    this.dataSet = dataSet;
    isProduction = dataSet.getVariant().isProduction();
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
    hotVertices = new SeededHash(seed, "hot vertex");
    windowExtensions = new SeededHash(seed, "window extension");
  }

  public DataSet getDataSet() {
    return dataSet;
  }

  public PaymentWrite getWrite(int payment) {
    int block = payment / BLOCK_SIZE;
    int slot = getSlot(payment);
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
          getAccount(payment),
          (int) targets.getBounded(payment, isProduction ? RiskQuery.RISK_LEVEL_COUNT : 100));
    }
    return new PaymentWrite.EdgeDeletion(getDeletedEdge(payment, block, slot));
  }

  /** The check reads the card and the account that the payment's write names. */
  public RiskCheck getRiskCheck(int payment) {
    long endMs = isProduction ? getTimestampMs(payment) + 1 : Long.MAX_VALUE;
    return new RiskCheck(
        getCard(payment),
        getAccount(payment),
        (isProduction
                ? endMs - windowExtensions.getBounded(payment, MAX_WINDOW_EXTENSION_MS)
                : getClockMs(payment))
            - WINDOW_MS,
        endMs,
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
    int target =
        findPreviousRingHop(payment) != NO_PAYMENT && getSlot(payment) == RING_CLOSING_SLOT
            ? getAccount(getPayment(payment / BLOCK_SIZE - 2 * RING_LAG_BLOCKS, RING_OPENING_SLOT))
            : drawVertex(label.getTargetLabel(), targets, payment);
    return new GeneratedEdge(label, source, target, payment, getTimestampMs(payment));
  }

  private int getCard(int payment) {
    return drawVertex(VertexLabel.CARD, cards, payment);
  }

  private int getAccount(int payment) {
    int previousHop = findPreviousRingHop(payment);
    return previousHop == NO_PAYMENT
        ? drawVertex(VertexLabel.ACCOUNT, accounts, payment)
        : drawVertex(VertexLabel.ACCOUNT, targets, previousHop);
  }

  /** Returns the transfer that {@code payment} passes on in a ring, or {@link #NO_PAYMENT}. */
  private int findPreviousRingHop(int payment) {
    int block = payment / BLOCK_SIZE;
    if (!isProduction || block % BLOCKS_PER_RING != 0) {
      return NO_PAYMENT;
    }
    int slot = getSlot(payment);
    int openingBlock = block - (slot - RING_OPENING_SLOT) * RING_LAG_BLOCKS;
    boolean hasThreeHops = openingBlock / BLOCKS_PER_RING % 2 == 1;
    if (openingBlock < 0
        || !(slot == RING_CLOSING_SLOT || (slot == RING_MIDDLE_SLOT && hasThreeHops))) {
      return NO_PAYMENT;
    }
    return slot == RING_CLOSING_SLOT && hasThreeHops
        ? getPayment(block - RING_LAG_BLOCKS, RING_MIDDLE_SLOT)
        : getPayment(openingBlock, RING_OPENING_SLOT);
  }

  /**
   * Traffic follows degree, except that the hottest ranks move with each epoch: among themselves,
   * or in {@link Variant#PRODUCTION} over all vertices.
   */
  private int drawVertex(VertexLabel label, SeededHash hash, int payment) {
    int rank = dataSet.getRank(label, hash.getDouble(payment));
    int hotRankCount = Math.min(HOT_RANK_COUNT, dataSet.getVertexCount(label));
    int epoch = payment / paymentsPerEpoch;
    if (isProduction && rank < hotRankCount) {
      return (int)
          hotVertices.getBounded(
              (long) epoch * HOT_RANK_COUNT + rank, dataSet.getVertexCount(label));
    }
    return rank < hotRankCount ? (rank + epoch * HOT_RANK_SHIFT) % hotRankCount : rank;
  }

  private long getTimestampMs(int payment) {
    double fraction = lateness.getDouble(payment) / LATE_SHARE;
    return getClockMs(payment) - (fraction < 1 ? 1 + (long) (fraction * MAX_LATENESS_MS) : 0);
  }

  private static long getClockMs(int payment) {
    return DataSet.END_TIME_MS + payment / PAYMENTS_PER_MS;
  }

  private int getSlot(int payment) {
    return (payment % BLOCK_SIZE * SLOT_STRIDE + getSlotOffset(payment / BLOCK_SIZE)) % BLOCK_SIZE;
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
