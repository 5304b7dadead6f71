package io.raftgraph.engine.shard;

import io.raftgraph.engine.runtime.Caller;
import io.raftgraph.engine.shard.Replicas.ReplicaCallHandler;
import io.raftgraph.engine.wire.MessageType;
import io.raftgraph.protocol.Errors;
import io.raftgraph.protocol.RaftGraphException;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.ErrorDetail;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.storage.file.CorruptFileException;

/** Handles calls that append to a shard's log. */
public final class LeaderCalls {
  private static final int LARGE_ENTRY_BYTES = 256 << 10;

  /** Callers repeat unanswered calls, so a leader that cannot commit would keep ever more. */
  private static final int MAX_DEFERRED_BYTES = 32 << 20;

  private static final int CALL_OVERHEAD_BYTES = 256;

  private record CommitWaiter(Caller caller, Runnable onCommitted) implements Waiter {
    @Override
    public void onReady() {
      onCommitted.run();
    }

    @Override
    public void onAborted() {
      caller.redirectAmbiguous();
    }
  }

  private LeaderCalls() {}

  /**
   * Registers {@code handler} to run on a writable leader; other replicas redirect. It may throw
   * {@link RaftGraphException} to refuse a call that has had no effect.
   */
  public static void register(Replicas replicas, MessageType type, ReplicaCallHandler handler) {
    replicas.registerCallHandler(
        type, (replica, caller, request) -> dispatchCall(handler, replica, caller, request));
  }

  /** Like the other {@code register}, but a call first waits for the pages of {@code probe}. */
  public static void register(
      Replicas replicas, MessageType type, PageGate.Probe probe, ReplicaCallHandler handler) {
    replicas.registerCallHandler(
        type,
        new PageGate(
            probe, (replica, caller, request) -> dispatchCall(handler, replica, caller, request)));
  }

  /** Passes one call to {@code handler}, as described at {@link #register}. */
  public static void dispatchCall(
      ReplicaCallHandler handler, Replica replica, Caller caller, WireReader request) {
    if (replica.isWritable() && !replica.hasWaitingWork()) {
      runHandler(handler, replica, caller, request);
    } else {
      deferCall(handler, replica, caller, request);
    }
  }

  /** Runs {@code onCommitted} when everything evaluated so far is applied. */
  public static void awaitCommit(Replica leader, Caller caller, Runnable onCommitted) {
    leader.awaitCommit(new CommitWaiter(caller, onCommitted));
  }

  /** Bounds the size of entries. Call it between units of work that need not be atomic. */
  public static void proposeLargeEntry(Replica leader) {
    if (leader.getEvaluator().getOpenEntryBytes() >= LARGE_ENTRY_BYTES) {
      leader.proposeOpenEntry();
    }
  }

  /** Returns the error of an attempt that the leader of {@code shard} has no memory to defer. */
  public static ErrorDetail createBacklogError(int shard) {
    return Errors.createDetail(
        ErrorCode.OVERLOADED,
        "shard %d commits too slowly: %d MiB of calls wait for its leader"
            .formatted(shard, MAX_DEFERRED_BYTES >> 20));
  }

  private static void deferCall(
      ReplicaCallHandler handler, Replica replica, Caller caller, WireReader request) {
    if (replica.deferredCallBytes >= MAX_DEFERRED_BYTES) {
      caller.fail(createBacklogError(replica.getShard()));
      return;
    }
    int byteCount = request.remaining() + CALL_OVERHEAD_BYTES;
    WireReader copy = new WireReader(request.readRaw(request.remaining()));
    replica.deferredCallBytes += byteCount;
    replica.awaitWritable(
        Waiter.of(
            () -> {
              replica.deferredCallBytes -= byteCount;
              runHandler(handler, replica, caller, copy);
            },
            () -> {
              replica.deferredCallBytes -= byteCount;
              caller.redirect();
            }));
  }

  private static void runHandler(
      ReplicaCallHandler handler, Replica leader, Caller caller, WireReader request) {
    proposeLargeEntry(leader);
    try {
      handler.onCall(leader, caller, request);
    } catch (RaftGraphException e) {
      caller.fail(e.getDetail());
    } catch (CorruptFileException e) {
      leader.quarantine(e);
      caller.redirectAmbiguous();
    }
  }
}
