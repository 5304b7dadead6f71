package io.raftgraph.engine.archive;

import com.google.protobuf.ByteString;
import io.raftgraph.engine.archive.proto.RestoreAreaState;
import io.raftgraph.engine.metadata.Placement;
import io.raftgraph.engine.runtime.Settings;
import io.raftgraph.graph.state.ShardState;
import io.raftgraph.graph.state.SystemValueLog;
import io.raftgraph.protocol.RaftGraphException;
import io.raftgraph.protocol.v1.AppendRestoreLogRequest;
import io.raftgraph.protocol.v1.BeginRestoreRequest;
import io.raftgraph.protocol.v1.DescribeRestoreResponse;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.FinishRestoreRequest;
import io.raftgraph.protocol.v1.LogPoint;
import io.raftgraph.protocol.v1.RestoreStepResponse;
import io.raftgraph.protocol.v1.WriteRestoreSnapshotRequest;
import io.raftgraph.storage.NodeStorage;
import io.raftgraph.storage.OrderedTasks;
import io.raftgraph.storage.ShardLog;
import io.raftgraph.storage.file.CorruptFileException;
import io.raftgraph.storage.file.FileSystem;
import io.raftgraph.storage.file.SmallFiles;
import io.raftgraph.storage.wal.WalRecovery;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.BooleanSupplier;
import java.util.function.IntFunction;
import java.util.function.Supplier;

/**
 * The files that a restore or a standby stages on a node that is in no cluster. They are where a
 * replica has them, and {@link NodeStorage#RESTORE_FILE} marks them as staged. Thread-safe; the
 * methods block, and throw {@link RaftGraphException} for an invalid request.
 */
public final class RestoreArea implements AutoCloseable {
  private final FileSystem fileSystem;
  private final Settings settings;
  private final Executor executor;

  /** The write lock guards the following fields. Transfers hold the read lock. */
  private final ReadWriteLock lock = new ReentrantReadWriteLock();

  private final Map<Integer, StagedShard> shards = new TreeMap<>();
  private final Set<Long> replacedSessionIds = new HashSet<>();
  private volatile RestoreAreaState state;
  private long sessionId;
  private boolean isClosed;

  /** Guards {@link #isFounding}, and the change of {@link #state} by which a session begins. */
  private final Object foundingLock = new Object();

  private boolean isFounding;

  /** Set by a failed transfer, after which only a recovery tells what the files hold. */
  private volatile boolean needsRecovery = true;

  /** {@code executor} lets several shards be read at once. */
  public RestoreArea(FileSystem fileSystem, Settings settings, Executor executor) {
    this.fileSystem = fileSystem;
    this.settings = settings;
    this.executor = executor;
    state = RestoreFounding.readState(fileSystem);
  }

  /**
   * Throws unless the staged files are finished for {@code restoredClusterId}, or that is 0 and
   * there are none. Does not block.
   */
  public void checkFounding(long restoredClusterId) {
    RestoreAreaState current = state;
    if (restoredClusterId == 0 && current.getClusterId() != 0) {
      throw new RaftGraphException(
          ErrorCode.CONDITION_FAILED,
          "the node has the files of a standby or of an unfinished restore; complete 'raftgraph restore', or empty its data directory");
    }
    if (restoredClusterId != current.getNewClusterId()) {
      throw new RaftGraphException(
          ErrorCode.CONDITION_FAILED,
          "the node has not finished the restore of restored_cluster_id, or a later run of 'raftgraph restore' has taken it over");
    }
  }

  /**
   * Runs {@code decision} if {@link #checkFounding} passes, and unless it throws, refuses all later
   * sessions. Does not block.
   */
  public void beginFounding(long restoredClusterId, Runnable decision) {
    synchronized (foundingLock) {
      checkFounding(restoredClusterId);
      decision.run();
      isFounding = true;
    }
  }

  /**
   * Runs {@code decision}, unless the node has staged files that a later run has taken over from
   * the restore of {@code restoredClusterId}. If that returns true, refuses all later sessions.
   * Does not block.
   *
   * @return false if {@code decision} has not run
   */
  public boolean tryFounding(long restoredClusterId, BooleanSupplier decision) {
    synchronized (foundingLock) {
      RestoreAreaState current = state;
      if (current.getClusterId() != 0 && current.getNewClusterId() != restoredClusterId) {
        return false;
      }
      isFounding |= decision.getAsBoolean();
      return true;
    }
  }

  public DescribeRestoreResponse describeFiles() {
    return runLocked(
        lock.writeLock(),
        () -> {
          recoverShards();
          DescribeRestoreResponse.Builder response =
              DescribeRestoreResponse.newBuilder()
                  .setClusterId(state.getClusterId())
                  .setChainId(state.getChainId())
                  .setChainNumber(state.getChainNumber())
                  .setRunNumber(state.getRunNumber())
                  .addAllNodes(state.getNodesList());
          shards.values().stream()
              .flatMap(shard -> shard.describeFiles().stream())
              .filter(files -> !hasFoundingEntries(files))
              .forEach(response::addShards);
          return response.build();
        });
  }

  /** An interrupted founding leaves entries after the archived ones. */
  private boolean hasFoundingEntries(DescribeRestoreResponse.Shard files) {
    return state.getFinalEntriesList().stream()
        .anyMatch(
            entry ->
                entry.getShard() == files.getShard()
                    && entry.getLastStagedIndex() < files.getLastIndex());
  }

  public DescribeRestoreResponse beginSession(BeginRestoreRequest request) {
    return runLocked(
        lock.writeLock(),
        () -> {
          checkBegin(request);
          requireNoReplicas();
          revokeFounding();
          replacedSessionIds.add(sessionId);
          sessionId = 0;
          boolean isSameChain = request.getChainId() == state.getChainId();
          if (!isSameChain || !request.getShardsList().equals(state.getShardsList())) {
            needsRecovery = true;
            closeShards();
            // Files that are partly deleted must not count as finished, nor as the new chain's.
            writeState(state);
            RestoreFounding.deleteShards(
                fileSystem, isSameChain ? Set.copyOf(request.getShardsList()) : Set.of());
          }
          writeState(
              RestoreAreaState.newBuilder()
                  .setClusterId(request.getClusterId())
                  .setChainId(request.getChainId())
                  .addAllShards(request.getShardsList())
                  .setRunNumber(
                      Math.max(
                          request.getRunNumber(),
                          request.getAssignsRunNumber() ? state.getRunNumber() + 1 : 0))
                  .setChainNumber(request.getChainNumber())
                  .addAllNodes(request.getNodesList())
                  .setRefusesStandby(!request.getIsStandby())
                  .build());
          recoverShards();
          needsRecovery = true;
          shards.values().forEach(StagedShard::startSession);
          needsRecovery = false;
          sessionId = request.getSessionId();
          return describeFiles();
        });
  }

  /**
   * Keeps an earlier run from founding the cluster, and undoes a founding that a crash has ended.
   */
  private void revokeFounding() {
    synchronized (foundingLock) {
      if (isFounding) {
        throw createClosedError();
      }
      state = state.toBuilder().clearNewClusterId().build();
    }
    if (state.getFinalEntriesCount() > 0) {
      // The file must name the final entries until no log has them.
      writeState(state);
      recoverShards();
      for (StagedShard shard : shards.values()) {
        if (shard.describeFiles().filter(this::hasFoundingEntries).isPresent()) {
          shard.deleteFiles();
        }
      }
      WalRecovery.deleteFiles(fileSystem);
      state = state.toBuilder().clearFinalEntries().build();
    }
  }

  private void checkBegin(BeginRestoreRequest request) {
    if (request.getSessionId() == 0
        || request.getClusterId() == 0
        || request.getChainId() == 0
        || request.getShardsCount() > Placement.MAX_SHARD_COUNT + 1
        || request.getShardsList().stream()
            .anyMatch(shard -> shard < 0 || shard > Placement.MAX_SHARD_COUNT)) {
      throw new RaftGraphException(
          ErrorCode.INVALID_ARGUMENT,
          "session_id, cluster_id and chain_id must not be 0, and shards must be from 0 to "
              + Placement.MAX_SHARD_COUNT);
    }
    if (state.getClusterId() != 0 && state.getClusterId() != request.getClusterId()) {
      throw new RaftGraphException(
          ErrorCode.CONDITION_FAILED,
          "the node has files from the archive of another cluster; correct --dir, or empty its data directory");
    }
    if (request.getIsStandby() && state.getRefusesStandby()) {
      throw new RaftGraphException(
          ErrorCode.FENCED, "a restore or a promotion has begun on the node");
    }
    if (replacedSessionIds.contains(request.getSessionId())
        || (!request.getAssignsRunNumber() && request.getRunNumber() < state.getRunNumber())) {
      throw createFencedError();
    }
  }

  public RestoreStepResponse writeSnapshot(WriteRestoreSnapshotRequest request) {
    return runStep(
        lock.readLock(),
        request.getSessionId(),
        () -> getShard(request.getShard()).writeSnapshot(request));
  }

  public RestoreStepResponse appendLog(AppendRestoreLogRequest request) {
    return runStep(
        lock.readLock(),
        request.getSessionId(),
        () ->
            request.getPartsList().forEach(part -> getShard(part.getShard()).appendRecords(part)));
  }

  /** Makes all files durable, and ends the session. */
  public RestoreStepResponse finishFiles(FinishRestoreRequest request) {
    return runStep(
        lock.writeLock(),
        request.getSessionId(),
        () -> {
          if (request.getNewClusterId() == 0
              || shards.keySet().stream().anyMatch(shard -> shard >= request.getEndsCount())) {
            throw new RaftGraphException(
                ErrorCode.INVALID_ARGUMENT,
                "new_cluster_id must not be 0, and ends must have an element for each group");
          }
          writeState(
              state.toBuilder()
                  .setNewClusterId(request.getNewClusterId())
                  .addAllFinalEntries(mapShards(shard -> createFinalEntry(shard, request)))
                  .build());
          replacedSessionIds.add(sessionId);
          sessionId = 0;
        });
  }

  private RestoreAreaState.FinalEntry createFinalEntry(int shard, FinishRestoreRequest request) {
    LogPoint end = request.getEnds(shard);
    SystemValueLog values;
    try {
      values = getShard(shard).finishLog(end, request.getEndsCount() - 1);
    } catch (CorruptFileException e) {
      // The next session receives the shard again.
      getShard(shard).deleteFiles();
      throw new RaftGraphException(
          ErrorCode.CONDITION_FAILED,
          "shard %d has discarded its staged files: %s".formatted(shard, e.getMessage()));
    }
    return RestoreAreaState.FinalEntry.newBuilder()
        .setShard(shard)
        .setLastStagedIndex(end.getIndex())
        .setPayload(
            ByteString.copyFrom(
                FinalEntries.createPayload(values, end.getIndex(), request.getSuspendsTtls())))
        .build();
  }

  /** Returns the state at the end of the staged log of {@code shard}. The caller closes it. */
  public ShardState loadState(int shard, int shardCount) {
    return runLocked(lock.readLock(), () -> getShard(shard).loadState(shardCount));
  }

  /** Waits for the calls in progress, and refuses all later ones. */
  @Override
  public void close() {
    lock.writeLock().lock();
    try {
      isClosed = true;
      closeShards();
    } finally {
      lock.writeLock().unlock();
    }
  }

  private void recoverShards() {
    if (!needsRecovery) {
      return;
    }
    requireNoReplicas();
    closeShards();
    sessionId = 0;
    List<StagedShard> recovered =
        mapShards(shard -> new StagedShard(fileSystem, settings, shard, true));
    for (int index = 0; index < recovered.size(); index++) {
      shards.put(state.getShards(index), recovered.get(index));
    }
    needsRecovery = false;
  }

  /**
   * A node that has lost only its map also waits for a cluster, and its files may be needed. A
   * founder deletes its final entries before a replica runs.
   */
  private void requireNoReplicas() {
    if ((!fileSystem.list("wal").isEmpty() && state.getFinalEntriesCount() == 0)
        || (!fileSystem.exists(NodeStorage.RESTORE_FILE)
            && !fileSystem.list(ShardLog.ROOT_DIRECTORY).isEmpty())) {
      throw new RaftGraphException(
          ErrorCode.CONDITION_FAILED, "the node has run replicas before; empty its data directory");
    }
  }

  /** Throws only after all tasks have ended, so that none outlives the lock. */
  private <T> List<T> mapShards(IntFunction<T> task) {
    OrderedTasks<T> tasks = new OrderedTasks<>(executor);
    state.getShardsList().forEach(shard -> tasks.submit(() -> task.apply(shard)));
    List<T> results = new ArrayList<>();
    RuntimeException failure = null;
    while (tasks.getUnconsumedCount() > 0) {
      try {
        results.add(tasks.takeResult());
      } catch (RuntimeException e) {
        failure = e;
      }
    }
    if (failure != null) {
      throw failure;
    }
    return results;
  }

  private void closeShards() {
    shards.values().forEach(StagedShard::close);
    shards.clear();
  }

  private StagedShard getShard(int shard) {
    StagedShard staged = shards.get(shard);
    if (staged == null) {
      throw new RaftGraphException(
          ErrorCode.INVALID_ARGUMENT, "shard " + shard + " is not one of the session's shards");
    }
    return staged;
  }

  private void writeState(RestoreAreaState newState) {
    SmallFiles.write(fileSystem, NodeStorage.RESTORE_FILE, newState.toByteArray());
    state = newState;
  }

  private RestoreStepResponse runStep(Lock stepLock, long stepSessionId, Runnable step) {
    return runLocked(
        stepLock,
        () -> {
          if (stepSessionId != 0 && replacedSessionIds.contains(stepSessionId)) {
            throw createFencedError();
          }
          if (stepSessionId == 0 || stepSessionId != sessionId || needsRecovery) {
            throw new RaftGraphException(
                ErrorCode.UNAVAILABLE, "the node does not know session_id; call BeginRestore");
          }
          try {
            step.run();
          } catch (UncheckedIOException | CorruptFileException e) {
            needsRecovery = true;
            throw e;
          }
          return RestoreStepResponse.getDefaultInstance();
        });
  }

  private static RaftGraphException createClosedError() {
    return new RaftGraphException(ErrorCode.CONDITION_FAILED, "the node is already in a cluster");
  }

  private static RaftGraphException createFencedError() {
    return new RaftGraphException(
        ErrorCode.FENCED, "a later run of 'raftgraph restore' has taken over the node");
  }

  private <T> T runLocked(Lock heldLock, Supplier<T> action) {
    heldLock.lock();
    try {
      if (isClosed) {
        throw createClosedError();
      }
      return action.get();
    } finally {
      heldLock.unlock();
    }
  }
}
