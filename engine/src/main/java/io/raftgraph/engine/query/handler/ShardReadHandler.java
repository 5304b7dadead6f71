package io.raftgraph.engine.query.handler;

import io.raftgraph.engine.query.barrier.PendingRead;
import io.raftgraph.engine.query.barrier.ReadBarrier;
import io.raftgraph.engine.query.limit.LargeReadAdmission;
import io.raftgraph.engine.query.limit.QueryLimits;
import io.raftgraph.engine.query.limit.QueryMemory;
import io.raftgraph.engine.query.limit.ReadTimeouts;
import io.raftgraph.engine.query.limit.SliceScheduler;
import io.raftgraph.engine.query.message.ShardReadReply;
import io.raftgraph.engine.query.message.ShardReadRequest;
import io.raftgraph.engine.query.message.ShardReadRequest.FollowerRead;
import io.raftgraph.engine.query.message.ShardReadRequest.LeaderRead;
import io.raftgraph.engine.query.request.ReadOptions;
import io.raftgraph.engine.runtime.Caller;
import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.shard.BookmarkPositions;
import io.raftgraph.engine.shard.Replica;
import io.raftgraph.engine.shard.Replicas;
import io.raftgraph.engine.shard.Waiter;
import io.raftgraph.engine.wire.MessageType;
import io.raftgraph.graph.store.EdgePrefetcher;
import io.raftgraph.graph.store.GraphStore;
import io.raftgraph.graph.store.MissingPages;
import io.raftgraph.graph.traversal.LocalRead;
import io.raftgraph.graph.traversal.ReadPrefetcher;
import io.raftgraph.protocol.Errors;
import io.raftgraph.protocol.RaftGraphException;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;
import io.raftgraph.storage.file.CorruptFileException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Serves the calls of {@code Scatter}: waits until the replica satisfies the requested consistency,
 * and runs a {@link LocalRead} on it.
 */
public final class ShardReadHandler {
  /** After this time a replica that is behind a bookmark lets another replica try. */
  private static final long BOOKMARK_TIMEOUT_NS = TimeUnit.MILLISECONDS.toNanos(250);

  /** After this time a replica that is behind an earlier hop leaves the read to the leader. */
  private static final long EARLIER_HOP_TIMEOUT_NS = TimeUnit.MILLISECONDS.toNanos(20);

  private static final int SHORT_SLICE_DIVISOR = 16;

  /** Admission control bounds the number of smaller replies, and so their memory. */
  private static final int MIN_RESERVED_REPLY_BYTES = 16 << 10;

  /** One attempt of a call, from its arrival to its answer. */
  private final class Task implements Waiter {
    private final Replica replica;
    private final Caller caller;
    private final long deadlineNs;
    private final long maxLagMs;
    private final byte[] request;
    private boolean isLeaderRead;

    private long lagEntries;
    private long lagMs;
    private long appliedIndex;

    private long reservedBytes;

    private LargeReadAdmission.@Nullable Permit permit;

    Task(Replica replica, Caller caller, long deadlineNs, long maxLagMs, WireReader request) {
      this.replica = replica;
      this.caller = caller;
      this.deadlineNs = deadlineNs;
      this.maxLagMs = maxLagMs;
      this.request = request.readRaw(request.remaining());
    }

    void awaitBarrier(long round, long minIndex, long timeoutNs) {
      isLeaderRead = true;
      barrier.addRead(
          new PendingRead(replica.getShard(), round) {
            @Override
            protected void onWaitEnded() {
              if (decidedCount == 1 && views[0] != null) {
                replica.awaitApplied(
                    minIndex,
                    loop.getNowNs() + EARLIER_HOP_TIMEOUT_NS,
                    Waiter.of(Task.this::onReady, Task.this::awaitLeaderRead));
              } else {
                awaitLeaderRead();
              }
            }
          },
          timeoutNs);
    }

    void awaitLeaderRead() {
      isLeaderRead = true;
      replica.awaitLeaderRead(this);
    }

    void awaitLagBound(long bookmarkPosition, long bookmarkDeadlineNs) {
      if (!replica.isCurrent()) {
        caller.redirect();
      } else if (replica.getRaft().hasLooseLagBound() || replica.getLagMs() == Long.MAX_VALUE) {
        replica.tightenLagBound(
            bookmarkDeadlineNs, () -> awaitBookmark(bookmarkPosition, bookmarkDeadlineNs));
      } else {
        awaitBookmark(bookmarkPosition, bookmarkDeadlineNs);
      }
    }

    private void awaitBookmark(long position, long bookmarkDeadlineNs) {
      int bookmarkEpoch = BookmarkPositions.getEpoch(position);
      int appliedEpoch = BookmarkPositions.getEpoch(BookmarkPositions.getAppliedPosition(replica));
      if (bookmarkEpoch == appliedEpoch) {
        replica.awaitApplied(BookmarkPositions.getIndex(position), bookmarkDeadlineNs, this);
      } else if (bookmarkEpoch > appliedEpoch) {
        onAborted();
      } else if (BookmarkPositions.isDeciding(position)) {
        caller.fail(
            ErrorCode.INVALID_ARGUMENT,
            "bookmark comes from before an admin force-leader of shard "
                + replica.getShard()
                + ", which may have lost its write; leave it out");
      } else {
        onReady();
      }
    }

    @Override
    public void onReady() {
      if (!isLeaderRead) {
        // After a stall within this cycle, the cached time can precede the request itself.
        loop.refreshClock();
      }
      lagEntries = isLeaderRead ? 0 : replica.getLagEntries();
      lagMs =
          isLeaderRead ? 0 : loop.getSuspensions().addToAgeMs(replica.getLagMs(), loop.getNowNs());
      if (!replica.isCurrent()) {
        caller.redirect();
      } else if (lagMs != Long.MAX_VALUE && Long.compareUnsigned(lagMs, maxLagMs) <= 0) {
        queueRead();
      } else if (replica.isLeader()) {
        awaitLeaderRead();
      } else {
        refuseAsStale(
            maxLagMs == ReadOptions.UNBOUNDED_LAG
                ? "has reached a leader since its start, so lag_ms is unknown"
                : "is within max_lag_ms " + maxLagMs);
      }
    }

    @Override
    public void onAborted() {
      if (isLeaderRead) {
        caller.redirect();
      } else {
        refuseAsStale("has reached the bookmark");
      }
    }

    private void refuseAsStale(String requirement) {
      caller.redirect(
          Errors.createDetail(
              ErrorCode.REPLICA_TOO_STALE,
              "no reachable replica of shard "
                  + replica.getShard()
                  + " "
                  + requirement
                  + "; retry later"));
    }

    private void queueRead() {

      if (readyTasks.isEmpty()) {
        loop.runAtCycleEnd(ShardReadHandler.this::runReadyTasks);
      }
      readyTasks.add(this);
      if (readyTasks.size() == EdgePrefetcher.MAX_LIST_COUNT) {
        runReadyTasks();
      }
    }

    private void beginRead() {
      if (!replica.isCurrent()) {
        releasePermit();
        caller.redirect();
        return;
      }
      appliedIndex = replica.getAppliedIndex();
      LocalRead read = idleRead == null ? new LocalRead() : idleRead;
      try {
        read.begin(request);
      } catch (RaftGraphException e) {
        caller.fail(e.getDetail());
        return;
      } catch (RuntimeException e) {
        failInternally(e);
        return;
      }
      idleRead = null;
      if (isLeaderRead
          && !replica.isLeader()
          && read.lacksPropertyIndex(replica.getState().getGraph())) {
        // This replica would answer by a scan. The leader has probably not restarted.
        caller.redirect();
        closeRead(read);
        return;
      }
      runSlice(read, replica.getState().getGraph(), getFirstSliceCost());
    }

    private void runSlice(LocalRead read, GraphStore store, int maxCost) {
      try {
        ReadTimeouts.checkDeadline(loop.getNowNs(), deadlineNs);
        if (!read.runSlice(store, maxCost)) {
          MissingPages missingPages = read.getMissingPages();
          if (missingPages != null) {
            awaitPages(read, store, missingPages, maxCost);
            return;
          }
          batchCost += maxCost;

          if (permit == null) {
            permit = admission.tryAcquirePermit(deadlineNs);
            if (permit == null) {
              // The read starts again with its permit, so that it holds no cursor while it waits.
              closeRead(read);
              admission.requestPermit(deadlineNs, request.length, this::onAdmissionDecision);
              return;
            }
          }
          if (permit != null) {
            permit.recordProgress(request.length + read.getMemoryBytes());
          }
          reservedBytes =
              memory.resizeReservation(reservedBytes, request.length + read.getMemoryBytes());
          scheduler.scheduleSlice(
              () -> resumeRead(read, store, SliceScheduler.getContinuationCost(sliceEdgeCount)));
          return;
        }
        // Capped, so that a read that runs alone gets LIMIT_EXCEEDED, which is not retried.
        reserveReplyMemory(Math.min(read.getOutput().size(), maxQueryBytes));
        sendReply(read);
        batchCost += read.getExaminedEdgeCount();
      } catch (RaftGraphException e) {
        caller.fail(e.getDetail());
      } catch (CorruptFileException e) {
        replica.quarantine(e);
        caller.redirect();
      } catch (RuntimeException e) {
        failInternally(e);
      }
      closeRead(read);
    }

    private void awaitPages(LocalRead read, GraphStore store, MissingPages pages, int maxCost) {
      if (replicas.getPageLoader().isOverloaded()) {
        throw new RaftGraphException(
            ErrorCode.OVERLOADED,
            "too many reads wait for the disk, because the data exceeds the memory; retry later");
      }
      reservedBytes =
          memory.resizeReservation(reservedBytes, request.length + read.getMemoryBytes());
      replicas.getPageLoader().loadPages(pages, () -> resumeRead(read, store, maxCost));
    }

    private void onAdmissionDecision(LargeReadAdmission.@Nullable Permit grantedPermit) {
      permit = grantedPermit;
      if (grantedPermit == null) {
        caller.fail(LargeReadAdmission.REFUSAL);
      } else {
        beginRead();
      }
    }

    private void releasePermit() {
      if (permit != null) {
        permit.release();
        permit = null;
      }
    }

    private void failInternally(RuntimeException cause) {
      caller.fail(
          loop.getNode()
              .getFailures()
              .recordFailure("a read of shard " + replica.getShard(), cause));
    }

    private void resumeRead(LocalRead read, GraphStore store, int maxCost) {
      if (replica.isCurrent() && replica.getState().getGraph() == store) {
        runSlice(read, store, maxCost);
      } else {
        caller.redirect();
        closeRead(read);
      }
    }

    private void sendReply(LocalRead read) {
      WireWriter reply = caller.reply();
      new ShardReadReply(
              appliedIndex,
              lagEntries,
              lagMs,
              replica.getAppliedIndex(),
              read.getExaminedEdgeCount(),
              read.hasExceededEdgeLimit())
          .writeTo(reply);
      reply.writeRaw(read.getOutput().array(), 0, read.getOutput().size());
    }

    private void closeRead(LocalRead read) {
      reservedBytes = memory.resizeReservation(reservedBytes, 0);
      releasePermit();
      read.close();
      idleRead = read;
    }
  }

  private final ReadBarrier barrier;
  private final QueryMemory memory;
  private final SliceScheduler scheduler;
  private final int sliceEdgeCount;
  private final int maxQueryBytes;
  private final EngineLoop loop;
  private final Replicas replicas;

  /** Separate from that of running reads, so that a read does not compete with its own reply. */
  private final QueryMemory replyMemory;

  /** The reads that may start. They run in batches, so that their cache misses overlap. */
  private final List<Task> readyTasks = new ArrayList<>();

  /** Admits the long scans. Separate from the coordinators', which wait for them. */
  private final LargeReadAdmission admission;

  private ReadPrefetcher prefetcher = new ReadPrefetcher();

  /** Reused by all reads that finish in one slice. */
  private @Nullable LocalRead idleRead;

  /** The approximate work since the current batch of reads began. */
  private long batchCost;

  public ShardReadHandler(
      EngineLoop loop,
      ReadBarrier barrier,
      QueryMemory memory,
      SliceScheduler scheduler,
      Replicas replicas) {
    this.loop = loop;
    this.barrier = barrier;
    this.memory = memory;
    this.scheduler = scheduler;
    this.sliceEdgeCount = loop.getSettings().get(QueryLimits.SLICE_EDGES);
    this.maxQueryBytes = QueryLimits.getMaxQueryBytes(loop.getSettings());
    this.replyMemory = new QueryMemory(loop.getSettings().get(QueryLimits.LOOP_MEMORY));
    this.admission = new LargeReadAdmission(loop, loop.getSettings().get(QueryLimits.LOOP_MEMORY));
    this.replicas = replicas;
  }

  public void register() {
    replicas.registerCallHandler(MessageType.SHARD_READ, this::onCall);
    replicas.registerCallHandler(MessageType.BULK_SHARD_READ, this::onCall);
  }

  /** Reserves the memory of a large reply until this cycle's messages are sent. */
  private void reserveReplyMemory(int replyBytes) {
    if (replyBytes >= MIN_RESERVED_REPLY_BYTES) {
      replyMemory.resizeReservation(0, replyBytes);
      loop.runNextCycle(() -> replyMemory.resizeReservation(replyBytes, 0));
    }
  }

  /** A wide hop calls every shard of the loop at once, so full first slices would add up. */
  private int getFirstSliceCost() {
    return batchCost < sliceEdgeCount
        ? sliceEdgeCount
        : Math.ceilDiv(sliceEdgeCount, SHORT_SLICE_DIVISOR);
  }

  private void runReadyTasks() {
    batchCost = 0;
    int begunCount = 0;
    for (int addedCount = 1; addedCount <= readyTasks.size(); addedCount++) {
      if (prefetchLists(readyTasks.get(addedCount - 1), addedCount == readyTasks.size())) {
        while (begunCount < addedCount) {
          readyTasks.get(begunCount++).beginRead();
        }
      }
    }
    readyTasks.clear();
  }

  /** Adds the lists of {@code task} to the batch, and returns whether the batch has ended. */
  private boolean prefetchLists(Task task, boolean isLast) {
    try {
      if (task.replica.isCurrent()) {
        prefetcher.addRequest(task.replica.getState().getGraph(), task.request);
      }
      if (!isLast && !prefetcher.isBatchComplete()) {
        return false;
      }
      prefetcher.loadLists();
    } catch (RuntimeException e) {
      loop.getNode().getFailures().recordFailure("a prefetch", e);
      prefetcher = new ReadPrefetcher();
    }
    return true;
  }

  private void onCall(Replica replica, Caller caller, WireReader request) {
    ShardReadRequest header = ShardReadRequest.readFrom(request);
    long remainingNs = header.remainingNs();
    long deadlineNs = loop.getNowNs() + remainingNs;
    switch (header.requirement()) {
      case LeaderRead read -> {
        long round = barrier.recordCall(read.stamp());
        Task task = new Task(replica, caller, deadlineNs, ReadOptions.UNBOUNDED_LAG, request);
        if (read.usesBarrier()) {
          task.awaitBarrier(round, read.minIndex(), ReadBarrier.getTimeoutNs(remainingNs));
        } else {
          task.awaitLeaderRead();
        }
      }
      case FollowerRead read when replica.isCurrent() -> {
        Task task = new Task(replica, caller, deadlineNs, read.maxLagMs(), request);
        // A quarter of the remaining time leaves enough for the other replicas.
        long bookmarkDeadlineNs = loop.getNowNs() + Math.min(BOOKMARK_TIMEOUT_NS, remainingNs / 4);
        if (read.preferredIndex() > replica.getAppliedIndex()) {
          Runnable next = () -> task.awaitLagBound(read.bookmarkPosition(), bookmarkDeadlineNs);
          replica.awaitApplied(read.preferredIndex(), bookmarkDeadlineNs, Waiter.of(next, next));
        } else {
          task.awaitLagBound(read.bookmarkPosition(), bookmarkDeadlineNs);
        }
      }
      case FollowerRead _ -> caller.redirect();
    }
  }
}
