package io.raftgraph.engine.write;

import io.raftgraph.engine.mirror.MirrorSender;
import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.runtime.Node;
import io.raftgraph.engine.runtime.Setting;
import io.raftgraph.engine.shard.Replica;
import io.raftgraph.engine.shard.Replicas;
import io.raftgraph.protocol.Limits;
import io.raftgraph.protocol.RaftGraphException;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.raft.Entry;
import java.util.BitSet;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Bounds the uncommitted entries and the outboxes of all leaders of a node. A request of a few
 * bytes can cause megabytes of changes, so it is charged while it is evaluated. Thread-safe.
 *
 * <p>Each leader has a share that is not charged, so small writes never wait for other shards.
 */
public final class ChangeBudget {
  /** A change has several copies on the heap, and a node also follows the leaders of its peers. */
  private static final int HEAP_DIVISOR = 32;

  private static final long MIN_LIMIT_BYTES = 2L * Limits.MAX_CHANGE_BYTES_PER_SHARD;
  private static final long MIN_SHARE_BYTES = 64 << 10;
  private static final int REPLICAS_PER_LEADER = 3;
  private static final long SAMPLE_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(250);
  private static final long UPDATE_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(10);

  static final Setting<Long> LIMIT =
      new Setting<>(
          "write.changes.memory",
          "auto",
          "Uncommitted changes and outboxes of a node's leaders; beyond it large writes get"
              + " OVERLOADED. auto is 1/32 of the heap. Less than 32MiB counts as 32MiB.",
          text ->
              text.equals("auto")
                  ? Runtime.getRuntime().maxMemory() / HEAP_DIVISOR
                  : Setting.parseSize(text));

  private final AtomicLong usedBytes = new AtomicLong();

  /** The same for all replicas, because a change stays on the heap when its leader steps down. */
  private final AtomicLong replicaBytes = new AtomicLong();

  private final long limitBytes;

  public ChangeBudget(Node node) {
    limitBytes = Math.max(MIN_LIMIT_BYTES, node.getConfig().settings().get(LIMIT));
  }

  /** Starts sampling the replicas of {@code loop}. */
  void monitorLoop(EngineLoop loop, Replicas replicas) {
    AtomicLong loopBytes = new AtomicLong();
    loop.scheduleRepeating(
        SAMPLE_INTERVAL_NS,
        () -> {
          long byteCount = replicas.getAll().stream().mapToLong(this::measureExcessBytes).sum();
          replicaBytes.addAndGet(byteCount - loopBytes.getAndSet(byteCount));
        });
  }

  private long measureExcessBytes(Replica replica) {
    long byteCount = replica.getState().getOutboxBytes();
    if (replica.getRaft().lastIndex() > replica.getAppliedIndex()) {
      for (Entry entry : replica.getRaft().listUnappliedEntries()) {
        byteCount += entry.payload().length;
      }
    }
    return Math.max(0, byteCount - getShareBytes(replica));
  }

  private long getShareBytes(Replica replica) {
    return Math.max(MIN_SHARE_BYTES, limitBytes / replica.getState().getShardCount());
  }

  /** The charge of one leader during one term. Owned by its loop. */
  final class Account {
    private final Replica leader;
    private final MirrorSender sender;
    private final long shareBytes;
    private long chargedBytes;
    private boolean isUpdateScheduled;
    private boolean isClosed;

    Account(Replica leader, MirrorSender sender) {
      this.leader = leader;
      this.sender = sender;
      shareBytes = getShareBytes(leader);
    }

    /**
     * Charges what the request that is being evaluated has added so far. The outboxes for other
     * shards than {@code targetShards} leave its share alone, so a failed shard blocks no other.
     *
     * @param stagedBytes the part of the request that is not yet in the open entry
     * @throws RaftGraphException if the caller must roll back the request
     */
    void chargeRequest(BitSet targetShards, int stagedBytes) {
      long pendingBytes = leader.getEvaluator().getPendingBytes() + stagedBytes;
      if (pendingBytes + sender.getBacklogBytes() > shareBytes
          && (setCharge(pendingBytes) > limitBytes
              || replicaBytes.get() / REPLICAS_PER_LEADER > limitBytes)
          && pendingBytes + targetShards.stream().mapToLong(sender::getBacklogBytes).sum()
              > shareBytes) {
        throw new RaftGraphException(
            ErrorCode.OVERLOADED,
            "shard %d: unfinished changes on its node exceed write.changes.memory; retry with backoff"
                .formatted(leader.getShard()));
      }
    }

    /** Releases what has been rolled back, committed or trimmed. */
    void updateCharge() {
      if (!isClosed && chargedBytes > 0) {
        setCharge(leader.getEvaluator().getPendingBytes());
      }
    }

    void close() {
      isClosed = true;
      usedBytes.addAndGet(-chargedBytes);
    }

    /** Returns the charges of the node. */
    private long setCharge(long pendingBytes) {
      long previousBytes = chargedBytes;
      chargedBytes = Math.max(0, pendingBytes + leader.getState().getOutboxBytes() - shareBytes);
      if (chargedBytes > 0 && !isUpdateScheduled) {
        isUpdateScheduled = true;
        leader
            .getLoop()
            .schedule(
                UPDATE_INTERVAL_NS,
                () -> {
                  isUpdateScheduled = false;
                  updateCharge();
                });
      }
      return usedBytes.addAndGet(chargedBytes - previousBytes);
    }
  }
}
