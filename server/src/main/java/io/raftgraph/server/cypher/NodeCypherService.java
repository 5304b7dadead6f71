package io.raftgraph.server.cypher;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.raftgraph.cypher.StatementCompiler;
import io.raftgraph.cypher.budget.Limits;
import io.raftgraph.cypher.error.CypherException;
import io.raftgraph.cypher.error.ErrorKind;
import io.raftgraph.cypher.execution.CompiledStatement;
import io.raftgraph.cypher.graph.IndexedProperty;
import io.raftgraph.cypher.session.CypherService;
import io.raftgraph.cypher.session.CypherSession;
import io.raftgraph.engine.Engine;
import io.raftgraph.engine.runtime.Settings;
import io.raftgraph.graph.schema.CompiledSchema;
import io.raftgraph.protocol.RaftGraphException;
import io.raftgraph.server.api.RequestDispatcher;
import io.raftgraph.server.audit.AuditCaller;
import io.raftgraph.server.audit.AuditLog;
import io.raftgraph.server.config.CypherSettings;
import io.raftgraph.server.config.ServerSettings;
import io.raftgraph.server.cypher.store.IndexCatalog;
import io.raftgraph.server.cypher.store.NativeErrors;
import io.raftgraph.server.loop.ServerLoop;
import io.raftgraph.server.loop.ThreadScheduling;
import io.raftgraph.server.security.Authenticator;
import io.raftgraph.server.security.Principal;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.random.RandomGenerator;
import java.util.random.RandomGeneratorFactory;
import org.jspecify.annotations.Nullable;

/** What all Cypher sessions of a node share. Thread-safe. */
public final class NodeCypherService implements CypherService {
  /** Statements and open transactions take at most this fraction of the heap. */
  private static final int HEAP_DIVISOR = 4;

  private static final int PLAN_CACHE_HEAP_DIVISOR = 32;

  /** A longer statement can take a second to compile, without a point at which it yields. */
  private static final int MAX_INLINE_COMPILE_LENGTH = 2048;

  private static final int SEED_BYTES = 48;

  private final Authenticator authenticator;
  private final List<RequestDispatcher> dispatchers;
  private final AuditLog auditLog;
  private final int loopCount;
  private final Limits defaultLimits;
  private final Duration maxTimeout;

  private record SchemaIndexes(CompiledSchema schema, Set<IndexedProperty> indexes) {}

  private volatile SchemaIndexes schemaIndexes = new SchemaIndexes(CompiledSchema.EMPTY, Set.of());
  private final StatementCompiler compiler =
      new StatementCompiler(Runtime.getRuntime().maxMemory() / PLAN_CACHE_HEAP_DIVISOR);
  private final Executor compileExecutor =
      Executors.newSingleThreadExecutor(
          ThreadScheduling.createLowPriorityBuilder().name("cypher-compiler").factory());
  private final StatementMemory memory =
      new StatementMemory(Runtime.getRuntime().maxMemory() / HEAP_DIVISOR);
  private final StatementScheduler scheduler;

  /** Splits into the generators of keys and request ids. Guarded by itself. */
  private final RandomGenerator.SplittableGenerator random;

  private final AtomicInteger runningCount = new AtomicInteger();
  private final Counter successCounter;
  private final Counter failureCounter;
  private volatile @Nullable Engine engine;
  private volatile int shardCount;
  private volatile boolean isStopping;
  private volatile boolean isExiting;

  public NodeCypherService(
      Settings settings,
      Authenticator authenticator,
      List<RequestDispatcher> dispatchers,
      AuditLog auditLog,
      MeterRegistry registry) {
    this.dispatchers = dispatchers;
    this.auditLog = auditLog;
    this.authenticator = authenticator;
    loopCount = settings.get(ServerSettings.EVENT_LOOPS);
    ThreadScheduling.createCarrierPool();
    scheduler = new StatementScheduler(loopCount);
    maxTimeout = settings.get(CypherSettings.MAX_TIMEOUT);
    // A statement that runs alone must reach its own limit first, so that its error is not retried.
    defaultLimits =
        new Limits(
            settings.get(CypherSettings.TIMEOUT),
            Math.min(settings.get(CypherSettings.MAX_MEMORY), memory.getMaxReservationBytes() / 2),
            settings.get(CypherSettings.MAX_EDGES_EXAMINED),
            settings.get(CypherSettings.MAX_VERTICES_SCANNED));
    byte[] seed = new byte[SEED_BYTES];
    new SecureRandom().nextBytes(seed);
    random =
        RandomGeneratorFactory.<RandomGenerator.SplittableGenerator>of("L128X128MixRandom")
            .create(seed);
    successCounter = registry.counter("raftgraph.cypher.statements", "outcome", "success");
    failureCounter = registry.counter("raftgraph.cypher.statements", "outcome", "failure");
    Gauge.builder("raftgraph.cypher.memory.bytes", memory::getUsedBytes).register(registry);
  }

  /** Starts to serve. Must precede the start of the loops of {@code newEngine}. */
  public void attachEngine(Engine newEngine) {
    shardCount = newEngine.getNode().getControlLoop().getTopology().getShardCount();
    engine = newEngine;
  }

  /** Refuses further statements and commits, and ends the long statements. */
  public void stopAdmitting() {
    isStopping = true;
  }

  /**
   * Makes the running commits report an unknown outcome. Without a reply, drivers would run their
   * transactions again.
   */
  public void abandonCommits() {
    isExiting = true;
  }

  boolean isExiting() {
    return isExiting;
  }

  /** Returns whether no statement or commit runs, except those that wait for their clients. */
  public boolean isIdle() {
    return runningCount.get() == 0;
  }

  @Override
  public long getMaxMemoryBytes() {
    return defaultLimits.maxMemoryBytes();
  }

  /** Returns an empty reservation, for a listener's own buffers. */
  public StatementMemory.Reservation createReservation() {
    return memory.createReservation();
  }

  @Override
  public CypherSession openSession(@Nullable String token, String clientAddress) {
    AuditCaller connection = new AuditCaller("", "bolt", clientAddress);
    try {
      return openSessionFor(
          authenticator.authenticate(token == null ? null : "Bearer " + token, false), connection);
    } catch (RaftGraphException e) {
      auditLog.recordRefusal(connection, "cypher", e.getDetail());
      throw NativeErrors.convertError(e.getDetail());
    }
  }

  /** Like {@link #openSession}, for a caller that is already authenticated. */
  public CypherSession openSessionFor(Principal principal, AuditCaller connection) {
    int loopIndex =
        Thread.currentThread() instanceof ServerLoop loop
            ? loop.getIndex()
            : ThreadLocalRandom.current().nextInt(loopCount);
    RandomGenerator sessionRandom;
    synchronized (random) {
      sessionRandom = random.split();
    }
    return new NodeSession(
        this,
        principal,
        connection.withPrincipal(principal.getName()),
        loopIndex,
        sessionRandom,
        memory.createReservation());
  }

  Engine requireEngine() {
    Engine attached = engine;
    if (attached == null) {
      throw new CypherException(
          ErrorKind.UNAVAILABLE, "This node is starting or is not yet in a cluster; retry");
    }
    return attached;
  }

  void checkNotStopping() {
    if (isStopping) {
      throw new CypherException(
          ErrorKind.UNAVAILABLE, "This node is stopping; retry on another node");
    }
  }

  RequestDispatcher getDispatcher(int loopIndex) {
    return dispatchers.get(loopIndex);
  }

  AuditLog getAuditLog() {
    return auditLog;
  }

  int getShardCount() {
    return shardCount;
  }

  StatementScheduler getScheduler() {
    return scheduler;
  }

  Limits createLimits(@Nullable Duration timeout) {
    return timeout == null
        ? defaultLimits
        : new Limits(
            Collections.min(List.of(timeout, maxTimeout)),
            defaultLimits.maxMemoryBytes(),
            defaultLimits.maxEdgesExamined(),
            defaultLimits.maxVerticesScanned());
  }

  CompiledStatement compileStatement(String text, StatementRun run) {
    Set<IndexedProperty> indexes = getIndexedProperties();
    StatementCompiler.Entry entry = compiler.findCached(text, indexes);
    if (entry == null) {
      entry =
          text.length() <= MAX_INLINE_COMPILE_LENGTH
              ? compiler.compile(text, indexes)
              : run.awaitResult(
                  CompletableFuture.supplyAsync(
                      () -> compiler.compile(text, indexes), compileExecutor));
    }
    run.reservePlan(entry.bytes());
    return entry.statement();
  }

  @SuppressWarnings("ReferenceEquality")
  private Set<IndexedProperty> getIndexedProperties() {
    CompiledSchema schema = requireEngine().getSchema();
    SchemaIndexes known = schemaIndexes;
    if (known.schema() != schema) {
      known = new SchemaIndexes(schema, IndexCatalog.findIndexedProperties(schema.getMessage()));
      schemaIndexes = known;
    }
    return known.indexes();
  }

  void countRunning(int change) {
    runningCount.addAndGet(change);
  }

  void countOutcome(boolean isSuccess) {
    (isSuccess ? successCounter : failureCounter).increment();
  }
}
