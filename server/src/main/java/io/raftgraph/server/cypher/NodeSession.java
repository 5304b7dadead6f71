package io.raftgraph.server.cypher;

import static java.util.Objects.requireNonNull;

import io.raftgraph.cypher.budget.Budget;
import io.raftgraph.cypher.error.CypherException;
import io.raftgraph.cypher.error.ErrorKind;
import io.raftgraph.cypher.execution.CompiledStatement;
import io.raftgraph.cypher.execution.Summary;
import io.raftgraph.cypher.session.CypherSession;
import io.raftgraph.cypher.session.ResultConsumer;
import io.raftgraph.cypher.session.StatementSummary;
import io.raftgraph.cypher.session.TransactionOptions;
import io.raftgraph.cypher.transaction.Transaction;
import io.raftgraph.engine.Engine;
import io.raftgraph.engine.clock.ClusterClock;
import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.protocol.v1.AccessRole;
import io.raftgraph.protocol.v1.ErrorDetail;
import io.raftgraph.server.audit.AuditCaller;
import io.raftgraph.server.cypher.store.NativeErrors;
import io.raftgraph.server.cypher.store.NativeGraph;
import io.raftgraph.server.cypher.store.TransactionClaim;
import io.raftgraph.server.security.Principal;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A session whose native requests one event loop coordinates. */
final class NodeSession implements CypherSession {
  private static final Logger LOG = LoggerFactory.getLogger(NodeSession.class);

  private record OpenTransaction(
      TransactionOptions options,
      EngineLoop loop,
      NativeGraph graph,
      Transaction transaction,
      @Nullable TransactionClaim claim) {
    void acquireClaim() {
      if (claim != null) {
        claim.acquire();
      }
    }
  }

  private final NodeCypherService service;
  private final Principal principal;
  private final AuditCaller caller;
  private final int loopIndex;
  private final RandomGenerator random;
  private final StatementMemory.Reservation memory;
  private @Nullable OpenTransaction open;

  /** Whether {@link #open} has begun a writing statement. */
  private boolean isWriting;

  private volatile @Nullable StatementRun currentRun;
  private volatile boolean isCancelled;

  NodeSession(
      NodeCypherService service,
      Principal principal,
      AuditCaller caller,
      int loopIndex,
      RandomGenerator random,
      StatementMemory.Reservation memory) {
    this.service = service;
    this.principal = principal;
    this.caller = caller;
    this.loopIndex = loopIndex;
    this.random = random;
    this.memory = memory;
  }

  @Override
  public String getPrincipal() {
    return principal.getName();
  }

  @Override
  public void checkAccess() {
    requireRole(AccessRole.ROLE_READ);
  }

  @Override
  public void begin(TransactionOptions options) {
    if (open != null) {
      discardTransaction();
      throw new CypherException(ErrorKind.INVALID_REQUEST, "A transaction is already open");
    }
    if (isCancelled) {
      throw Budget.createCancellationError();
    }
    requireRole(AccessRole.ROLE_READ);
    service.checkNotStopping();
    Engine engine = service.requireEngine();
    EngineLoop loop = engine.getNode().getLoops().get(loopIndex);
    LoopApi api =
        new LoopApi(
            engine,
            loop,
            service.getDispatcher(loopIndex),
            principal,
            service.getAuditLog(),
            caller,
            service.getShardCount(),
            () -> requireNonNull(currentRun));
    NativeGraph graph = new NativeGraph(api, options, random);
    isWriting = false;
    open =
        new OpenTransaction(
            options,
            loop,
            graph,
            new Transaction(
                graph, () -> readClusterTime(engine.getClock()), random, options.allowPartial()),
            options.requestId().isEmpty()
                ? null
                : new TransactionClaim(options.requestId(), random.nextInt(), api::claimKey));
  }

  /** Until a majority of the nodes has taken part, the clock may show this node's wall time. */
  private static Instant readClusterTime(ClusterClock clock) {
    return Instant.ofEpochMilli(clock.getSynchronizedTimeMs() == 0 ? 0 : clock.getTimeMs());
  }

  @Override
  public StatementSummary run(
      String text, Map<String, Object> parameters, ResultConsumer consumer) {
    return runGuarded(
        text, (current, run) -> executeStatement(current, run, text, parameters, consumer, false));
  }

  @Override
  public StatementSummary run(
      String text,
      Map<String, Object> parameters,
      TransactionOptions options,
      ResultConsumer consumer) {
    begin(options);
    return runGuarded(
        text, (current, run) -> executeStatement(current, run, text, parameters, consumer, true));
  }

  @Override
  public String commit() {
    return runGuarded("COMMIT", this::commitTransaction);
  }

  @Override
  public void reset() {
    discardTransaction();
    isCancelled = false;
  }

  @Override
  public void cancel() {
    isCancelled = true;
    StatementRun run = currentRun;
    if (run != null) {
      run.cancel();
    }
  }

  private StatementSummary executeStatement(
      OpenTransaction current,
      StatementRun run,
      String text,
      Map<String, Object> parameters,
      ResultConsumer consumer,
      boolean isAutoCommit) {
    CompiledStatement statement = service.compileStatement(text, run);
    if (statement.isWriting() && !statement.isExplain()) {
      requireRole(statement.changesIndexes() ? AccessRole.ROLE_ADMIN : AccessRole.ROLE_WRITE);
      if (current.options().readOnly()) {
        throw new CypherException(
            ErrorKind.READ_ONLY, "A transaction in the read access mode cannot write");
      }
    }
    if (statement.commitsBatches() && !isAutoCommit) {
      throw CypherException.createUnsupported(
          "CALL IN TRANSACTIONS in an explicit transaction", null);
    }
    if (statement.isWriting() && !statement.isExplain()) {
      isWriting = true;
      if (statement.commitsBatches()) {
        current.acquireClaim();
      }
    }
    if (!statement.isWriting()) {
      run.enableSharedRound();
    }
    if (statement.isUnanchored()) {
      run.markUnanchored();
    }
    consumer.acceptColumns(statement.getColumnNames());
    Summary summary =
        statement.execute(
            current.transaction(),
            parameters,
            run.getBudget(),
            values -> {
              if (!consumer.hasDemand()) {
                run.awaitDemand(consumer);
              }
              consumer.acceptRecord(values);
            });
    if (!statement.commitsBatches()) {
      checkAccess();
    }
    return new StatementSummary(
        statement.isWriting(),
        summary.counters(),
        summary.notifications(),
        statement.isExplain() ? statement.describePlan() : List.of(),
        current.options().followerReads() ? current.graph().takeLagMs() : null,
        isAutoCommit ? commitTransaction(current, run) : "");
  }

  private String commitTransaction(OpenTransaction current, StatementRun run) {
    if (isWriting) {
      // Also without mutations, because an earlier attempt's writes may be why there are none.
      current.acquireClaim();
    }
    current.transaction().commit(run.getBudget());
    open = null;
    return current.graph().getBookmark();
  }

  /** Runs {@code action} in the open transaction, which is discarded unless it returns. */
  private <T> T runGuarded(String text, BiFunction<OpenTransaction, StatementRun, T> action) {
    OpenTransaction current = open;
    if (current == null) {
      throw new CypherException(ErrorKind.INVALID_REQUEST, "No transaction is open");
    }
    ErrorKind errorKind = ErrorKind.INTERNAL;
    // Counted before the check, so that a stopping node either refuses this call or waits for it.
    service.countRunning(1);
    try {
      service.checkNotStopping();
      requireRole(AccessRole.ROLE_READ);
      StatementRun run = startRun(text, current);
      T result = action.apply(current, run);
      memory.resize(open == null ? 0 : current.transaction().getBufferedBytes());
      errorKind = null;
      return result;
    } catch (CypherException e) {
      CypherException error =
          isWriting && current.claim() != null && currentRun != null
              ? current.claim().resolveFailure(e)
              : e;
      errorKind = error.getKind();
      throw error;
    } catch (RuntimeException | StackOverflowError e) {
      LOG.error("a Cypher statement failed", e);
      errorKind = isWriting ? ErrorKind.OUTCOME_UNKNOWN : ErrorKind.INTERNAL;
      throw new CypherException(errorKind, "Internal error; see the node's log");
    } finally {
      finishRun(errorKind);
    }
  }

  private StatementRun startRun(String text, OpenTransaction current) {
    StatementRun run =
        new StatementRun(
            service,
            current.loop(),
            principal.getName(),
            text,
            service.createLimits(current.options().timeout()),
            memory,
            current.transaction()::getBufferedBytes,
            this::checkAccess);
    // Published before the check, so that no cancellation is missed.
    currentRun = run;
    if (isCancelled) {
      throw Budget.createCancellationError();
    }
    return run;
  }

  private void finishRun(@Nullable ErrorKind errorKind) {
    StatementRun run = currentRun;
    currentRun = null;
    if (run != null) {
      run.finish(errorKind);
    }
    if (errorKind != null) {
      discardTransaction();
    }
    service.countOutcome(errorKind == null);
    service.countRunning(-1);
  }

  private void discardTransaction() {
    open = null;
    memory.resize(0);
  }

  private void requireRole(AccessRole role) {
    ErrorDetail refusal = principal.findRefusal(role);
    if (refusal != null) {
      service.getAuditLog().recordRefusal(caller, "cypher", refusal);
      throw NativeErrors.convertError(refusal);
    }
  }
}
