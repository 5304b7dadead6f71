package io.raftgraph.server.cypher;

import com.google.protobuf.MessageLite;
import io.raftgraph.cypher.budget.Budget;
import io.raftgraph.engine.Engine;
import io.raftgraph.engine.admission.RequestPriority;
import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.wire.proto.ClaimKeyRequest;
import io.raftgraph.graph.schema.CompiledSchema;
import io.raftgraph.protocol.Errors;
import io.raftgraph.protocol.RaftGraphException;
import io.raftgraph.protocol.v1.AccessRole;
import io.raftgraph.protocol.v1.ApplySchemaRequest;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.ErrorDetail;
import io.raftgraph.protocol.v1.WriteRequest;
import io.raftgraph.server.api.RequestDispatcher;
import io.raftgraph.server.audit.AuditCaller;
import io.raftgraph.server.audit.AuditLog;
import io.raftgraph.server.cypher.store.NativeApi;
import io.raftgraph.server.security.Principal;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * Runs a session's native requests on one loop. Each batch checks the caller's role, so a revoked
 * token also ends a running statement.
 */
record LoopApi(
    Engine engine,
    EngineLoop loop,
    RequestDispatcher dispatcher,
    Principal principal,
    AuditLog auditLog,
    AuditCaller caller,
    int shardCount,
    Supplier<StatementRun> run)
    implements NativeApi {
  private static final long EXIT_POLL_INTERVAL_MS = 100;
  private static final Reply EXIT_REPLY =
      new Reply(
          new byte[0],
          Errors.createDetail(
              ErrorCode.OUTCOME_UNKNOWN,
              "this node is stopping, and node.shutdown_timeout has passed"));
  private static final Reply CLAIM_EXIT_REPLY =
      new Reply(
          new byte[0],
          Errors.createDetail(
              ErrorCode.UNAVAILABLE, "this node is stopping; retry on another node"));

  @Override
  public List<byte[]> readAll(List<? extends MessageLite> requests, Budget budget) {
    ErrorDetail refusal = principal.findRefusal(AccessRole.ROLE_READ);
    if (refusal != null) {
      throw new RaftGraphException(refusal);
    }
    List<byte[]> responses = new ArrayList<>(requests.size());
    RequestBatch batch = createBatch(requests, budget.getLimits().maxMemoryBytes());
    List<Reply> replies;
    try {
      replies =
          run.get()
              .awaitResult(submitBatch(batch.setResponseMemory(run.get().createReservation())));
    } finally {
      batch.releaseResponses();
    }
    for (Reply reply : replies) {
      if (reply.error() != null) {
        throw new RaftGraphException(reply.error());
      }
      responses.add(reply.response());
    }
    return responses;
  }

  @Override
  public List<Reply> writeAll(List<WriteRequest> requests) {
    return runWrites(AccessRole.ROLE_WRITE, requests, () -> false);
  }

  @Override
  public List<Reply> beginCommit(List<WriteRequest> requests) {
    return runWrites(AccessRole.ROLE_WRITE, requests, run.get().getBudget()::isCancelled);
  }

  @Override
  public Reply applySchema(ApplySchemaRequest request) {
    return runWrites(AccessRole.ROLE_ADMIN, List.of(request), () -> false).getFirst();
  }

  /** Waits for the reply even after a cancellation. */
  Reply claimKey(ClaimKeyRequest request) {
    Reply reply = runWrites(AccessRole.ROLE_WRITE, List.of(request), () -> false).getFirst();
    return reply.equals(EXIT_REPLY) ? CLAIM_EXIT_REPLY : reply;
  }

  @Override
  public boolean hasBulkPriority() {
    return run.get().getPriority() == RequestPriority.BULK;
  }

  private List<Reply> runWrites(
      AccessRole role, List<? extends MessageLite> requests, BooleanSupplier isAbandoned) {
    ErrorDetail refusal = principal.findRefusal(role);
    run.get().releaseTurn();
    if (refusal != null) {
      return Collections.nCopies(requests.size(), new Reply(new byte[0], refusal));
    }
    CompletableFuture<List<Reply>> replies =
        submitBatch(createBatch(requests, Long.MAX_VALUE).setAbandonmentCheck(isAbandoned));
    while (!replies.isDone() && !isExiting()) {
      try {
        var _ = replies.get(EXIT_POLL_INTERVAL_MS, TimeUnit.MILLISECONDS);
      } catch (InterruptedException | ExecutionException | TimeoutException _) {
        // The budget remembers a cancellation, and getNow throws a failure.
      }
    }
    return replies.getNow(Collections.nCopies(requests.size(), EXIT_REPLY));
  }

  @Override
  public boolean isExiting() {
    return run.get().isNodeExiting();
  }

  private RequestBatch createBatch(List<? extends MessageLite> requests, long maxResponseBytes) {
    return new RequestBatch(
        loop,
        dispatcher,
        engine.getRequestScheduler(loop),
        auditLog,
        caller,
        requests,
        maxResponseBytes);
  }

  private CompletableFuture<List<Reply>> submitBatch(RequestBatch batch) {
    StatementRun current = run.get();
    return batch
        .setSharedRound(current.getSharedRound())
        .submit(current.getPriority(), current.getRank());
  }

  @Override
  public void sleep(long durationNs) {
    run.get().releaseTurn();
    // The budget remembers a cancellation.
    Thread.interrupted();
    LockSupport.parkNanos(durationNs);
  }

  @Override
  public long getMonotonicTimeNs() {
    return System.nanoTime();
  }

  @Override
  public long getClusterTimeMs() {
    return engine.getClock().getSynchronizedTimeMs();
  }

  @Override
  public int getShardCount() {
    return shardCount;
  }

  @Override
  public int getFeatureLevel() {
    return loop.getTopology().getFeatureLevel();
  }

  @Override
  public CompiledSchema getCachedSchema() {
    return engine.getSchema();
  }
}
