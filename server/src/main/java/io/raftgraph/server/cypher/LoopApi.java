package io.raftgraph.server.cypher;

import com.google.protobuf.MessageLite;
import io.raftgraph.cypher.budget.Budget;
import io.raftgraph.engine.Engine;
import io.raftgraph.engine.admission.RequestPriority;
import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.graph.schema.CompiledSchema;
import io.raftgraph.protocol.Errors;
import io.raftgraph.protocol.RaftGraphException;
import io.raftgraph.protocol.v1.AccessRole;
import io.raftgraph.protocol.v1.ApplySchemaRequest;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.ErrorDetail;
import io.raftgraph.protocol.v1.WriteRequest;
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
import java.util.function.Supplier;

/**
 * Runs a session's native requests on one loop. Each batch checks the caller's role, so a revoked
 * token also ends a running statement.
 */
record LoopApi(
    Engine engine,
    EngineLoop loop,
    Principal principal,
    AuditLog auditLog,
    AuditCaller caller,
    int shardCount,
    Supplier<StatementRun> run)
    implements NativeApi {
  private static final long BULK_RETRY_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(50);
  private static final long EXIT_POLL_INTERVAL_MS = 100;
  private static final Reply EXIT_REPLY =
      new Reply(
          new byte[0],
          Errors.createDetail(
              ErrorCode.OUTCOME_UNKNOWN,
              "this node is stopping, and node.shutdown_timeout has passed"));

  @Override
  public List<byte[]> readAll(List<? extends MessageLite> requests, Budget budget) {
    StatementRun current = run.get();
    while (true) {
      ErrorDetail error = principal.findRefusal(AccessRole.ROLE_READ);
      List<byte[]> responses = new ArrayList<>(requests.size());
      if (error == null) {
        for (Reply reply :
            current.awaitResult(submitBatch(requests, budget.getLimits().maxMemoryBytes()))) {
          responses.add(reply.response());
          error = error == null ? reply.error() : error;
        }
      }
      if (error == null) {
        return responses;
      }
      // Bulk requests are refused first under load, and running a long statement again costs more.
      if (error.getCode() != ErrorCode.OVERLOADED
          || current.getPriority() != RequestPriority.BULK) {
        throw new RaftGraphException(error);
      }
      sleep(BULK_RETRY_DELAY_NS);
      budget.checkDeadline();
    }
  }

  @Override
  public List<Reply> writeAll(List<WriteRequest> requests) {
    ErrorDetail refusal = principal.findRefusal(AccessRole.ROLE_WRITE);
    run.get().releaseTurn();
    return refusal == null
        ? runWrites(requests)
        : Collections.nCopies(requests.size(), new Reply(new byte[0], refusal));
  }

  @Override
  public Reply applySchema(ApplySchemaRequest request) {
    ErrorDetail refusal = principal.findRefusal(AccessRole.ROLE_ADMIN);
    run.get().releaseTurn();
    return refusal == null
        ? runWrites(List.of(request)).getFirst()
        : new Reply(new byte[0], refusal);
  }

  private List<Reply> runWrites(List<? extends MessageLite> requests) {
    CompletableFuture<List<Reply>> replies = submitBatch(requests, Long.MAX_VALUE);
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

  private CompletableFuture<List<Reply>> submitBatch(
      List<? extends MessageLite> requests, long maxResponseBytes) {
    StatementRun current = run.get();
    return new RequestBatch(
            loop, engine.getRequestScheduler(loop), auditLog, caller, requests, maxResponseBytes)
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
  public CompiledSchema getCachedSchema() {
    return engine.getSchema();
  }
}
