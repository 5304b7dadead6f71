package io.raftgraph.bolt.connection;

import static java.util.Objects.requireNonNull;

import io.raftgraph.bolt.codec.BoltFailure;
import io.raftgraph.bolt.codec.MemoryReservation;
import io.raftgraph.bolt.codec.Request;
import io.raftgraph.bolt.codec.Request.NotificationFilter;
import io.raftgraph.cypher.error.CypherException;
import io.raftgraph.cypher.error.ErrorKind;
import io.raftgraph.cypher.session.CypherSession;
import io.raftgraph.cypher.session.StatementSummary;
import io.raftgraph.cypher.session.TransactionOptions;
import java.time.Duration;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The state machine of one connection. It runs on the connection's thread; only {@link
 * #cancelStatement}, {@link #isAuthenticated} and {@link #hasOpenWork} are thread-safe.
 *
 * <p>The protocol's streaming states are {@link ResultStreams#hasOpenResults}, and its interrupted
 * state is {@link Inbox#isInterrupted}.
 */
final class BoltSession implements Runnable {
  /** Drivers give up on a node that is silent for this long. Keep-alives cover long requests. */
  static final Duration RECEIVE_TIMEOUT = Duration.ofSeconds(10);

  /** Drivers test their connectivity on this database. It is a read-only alias of the real one. */
  private static final String SYSTEM_DATABASE = "system";

  /** The Java driver verifies a token with this command, which the language does not have. */
  private static final String AUTHENTICATION_PROBE = "SHOW DEFAULT DATABASE";

  private static final Logger LOG = LoggerFactory.getLogger(BoltSession.class);

  private enum State {
    /** Accepts {@code HELLO}, which in Bolt 5.0 also authenticates. */
    NEGOTIATING,
    /** Accepts {@code LOGON}. Any failure up to here closes the connection. */
    AUTHENTICATING,
    READY,
    /** From {@code BEGIN} to {@code COMMIT} or {@code ROLLBACK}. */
    IN_TRANSACTION,
    /** Ignores everything up to {@code RESET}. */
    FAILED,
    CLOSED
  }

  private final BoltContext context;
  private final int minorVersion;
  private final String connectionId;
  private final Function<@Nullable String, CypherSession> sessionOpener;
  private final RequestReader reader;
  private final Outbox outbox;
  private final ResultStreams results;
  private final MemoryReservation requestMemory;

  private volatile State state = State.NEGOTIATING;
  private volatile @Nullable CypherSession session;
  private volatile boolean hasOpenWork;
  private @Nullable String token;
  private NotificationFilter connectionFilter = new NotificationFilter(null, null);
  private NotificationFilter transactionFilter = connectionFilter;

  /** Whether the last statement has committed writes, although its result may still be open. */
  private boolean hasAutoCommitted;

  /** A failure that occurred between two requests, and answers the next one. */
  private @Nullable BoltFailure deferredFailure;

  /**
   * Answers a {@code PULL} or {@code DISCARD} that has crossed a {@code RESET}, if that discarded
   * the outcome of a statement that may have written. Null again from the next transaction on.
   */
  private @Nullable Consumer<Request.Fetch> lateFetchHandler;

  BoltSession(
      BoltContext context,
      int minorVersion,
      String connectionId,
      Function<@Nullable String, CypherSession> sessionOpener,
      RequestReader reader) {
    this.context = context;
    this.minorVersion = minorVersion;
    this.connectionId = connectionId;
    this.sessionOpener = sessionOpener;
    this.reader = reader;
    this.outbox = reader.outbox();
    this.results = new ResultStreams(reader, context, () -> requireNonNull(session).checkAccess());
    this.requestMemory = new MemoryReservation(context.memory());
  }

  @Override
  public void run() {
    try {
      while (state != State.CLOSED && !reader.inbox().isClosed()) {
        serveNextRequest();
      }
    } finally {
      discardTransaction();
      outbox.flushAndClose();
    }
  }

  void cancelStatement() {
    CypherSession current = session;
    if (current != null) {
      current.cancel();
    }
  }

  boolean isAuthenticated() {
    return session != null;
  }

  /** Returns whether a transaction or a result is open. */
  boolean hasOpenWork() {
    return hasOpenWork;
  }

  private void serveNextRequest() {
    try {
      boolean hasDeadline = hasOpenWork || !isAuthenticated();
      Inbox.Entry entry =
          reader.awaitEntry(hasDeadline ? context.idleTimeout().toNanos() : Long.MAX_VALUE);
      if (entry == null) {
        throw ResultStreams.createIdleFailure(context.idleTimeout());
      }
      if (isAuthenticated() && mustSkipRequest(entry.getTag())) {
        skipRequest();
      } else {
        handleRequest(reader.takeRequest(entry, requestMemory));
      }
    } catch (InterruptedException _) {
      // A cancellation that came after its statement had ended. Its RESET is in the inbox.
    } catch (BoltFailure e) {
      failRequest(e, e.getCode().equals(BoltFailure.PROTOCOL_VIOLATION));
    } catch (CypherException e) {
      failRequest(new BoltFailure(e.getKind().getStatusCode(), "" + e.getMessage()), false);
    } catch (RuntimeException | StackOverflowError e) {
      LOG.error("Bolt connection {} failed", connectionId, e);
      failRequest(new BoltFailure(ErrorKind.INTERNAL.getStatusCode(), e.toString()), false);
    } finally {
      requestMemory.releaseAll();
      hasOpenWork = state == State.IN_TRANSACTION || results.hasOpenResults();
    }
  }

  private boolean mustSkipRequest(int tag) {
    // A driver treats the connection as that of the next principal, whatever the response.
    if (tag == Request.RESET_TAG || tag == Request.LOGOFF_TAG) {
      return false;
    }
    // IGNORED would make the driver report an error for a statement that is committed.
    boolean fetchesOutcome =
        (tag == Request.PULL_TAG || tag == Request.DISCARD_TAG)
            && (hasCommittedResult() || lateFetchHandler != null);
    return state == State.FAILED || (reader.inbox().isInterrupted() && !fetchesOutcome);
  }

  private boolean hasCommittedResult() {
    return hasAutoCommitted && results.hasOpenResults();
  }

  /** Must precede the {@code RESET} that discards the outcome. */
  private void retainOutcome() {
    BoltFailure failure = deferredFailure;
    Map<String, Object> summary = hasAutoCommitted ? results.findUnsentSummary() : null;
    if (failure != null) {
      lateFetchHandler = _ -> failRequest(failure, false);
    } else if (summary != null) {
      lateFetchHandler =
          fetch -> {
            if (!fetch.isDiscard()) {
              throw BoltFailure.createAfterCommit("The connection was reset");
            }
            outbox.sendSuccess(summary);
          };
    }
  }

  private void skipRequest() {
    reader.inbox().removeEntry();
    if (deferredFailure != null) {
      outbox.sendFailure(deferredFailure);
      deferredFailure = null;
    } else {
      outbox.sendIgnored();
    }
  }

  private void failRequest(BoltFailure cause, boolean isFatal) {
    BoltFailure failure =
        hasCommittedResult() ? BoltFailure.createAfterCommit(cause.getMessage()) : cause;
    discardTransaction();
    if (outbox.isResponseDue()) {
      outbox.sendFailure(failure);
    } else {
      deferredFailure = failure;
    }
    state = isFatal || !isAuthenticated() ? State.CLOSED : State.FAILED;
  }

  private void handleRequest(Request request) {
    switch (request) {
      case Request.Hello hello -> greetClient(hello);
      case Request.Logon logon -> {
        requireState(State.AUTHENTICATING, "LOGON");
        authenticate(logon.token());
        outbox.sendSuccess(Map.of());
      }
      case Request.Begin begin -> {
        requireState(State.READY, "BEGIN");
        requireNonNull(session).begin(applyOptions(begin.options()));
        state = State.IN_TRANSACTION;
        outbox.sendSuccess(Map.of());
      }
      case Request.Run run -> runStatement(run);
      case Request.Fetch fetch when lateFetchHandler != null -> lateFetchHandler.accept(fetch);
      case Request.Fetch fetch -> results.startFetch(fetch);
      case Request.Route route -> {
        requireState(State.READY, "ROUTE");
        String database = resolveDatabase(route.options());
        outbox.sendSuccess(
            ResponseMetadata.describeRoutes(database, context.addressSource().apply(token)));
      }
      case Request.Simple simple -> handleSimpleRequest(simple);
    }
  }

  private void handleSimpleRequest(Request.Simple request) {
    switch (request) {
      case GOODBYE -> state = State.CLOSED;
      case RESET -> {
        if (!isAuthenticated()) {
          throw BoltFailure.createViolation("RESET is not allowed before authentication");
        }
        retainOutcome();
        deferredFailure = null;
        discardTransaction();
        endTransaction(Map.of());
      }
      case COMMIT -> {
        requireState(State.IN_TRANSACTION, "COMMIT");
        results.discardResults();
        endTransaction(ResponseMetadata.describeBookmark(requireNonNull(session).commit()));
      }
      case ROLLBACK -> {
        requireState(State.IN_TRANSACTION, "ROLLBACK");
        discardTransaction();
        endTransaction(Map.of());
      }
      case LOGOFF -> {
        if (isAuthenticated() && (state == State.FAILED || reader.inbox().isInterrupted())) {
          discardTransaction();
          deferredFailure = null;
        } else {
          requireState(State.READY, "LOGOFF");
        }
        lateFetchHandler = null;
        session = null;
        token = null;
        state = State.AUTHENTICATING;
        outbox.sendSuccess(Map.of());
      }
      case TELEMETRY -> {
        requireState(State.READY, "TELEMETRY");
        outbox.sendSuccess(Map.of());
      }
    }
  }

  private void greetClient(Request.Hello hello) {
    requireState(State.NEGOTIATING, "HELLO");
    connectionFilter = hello.notifications();
    state = State.AUTHENTICATING;
    if (minorVersion == 0) {
      authenticate(hello.token());
    }
    outbox.sendSuccess(
        Map.of(
            "server", context.agent(),
            "connection_id", connectionId,
            "hints", Map.of("connection.recv_timeout_seconds", RECEIVE_TIMEOUT.toSeconds())));
  }

  private void authenticate(@Nullable String newToken) {
    session = sessionOpener.apply(newToken);
    token = newToken;
    state = State.READY;
  }

  private void runStatement(Request.Run run) {
    boolean isAutoCommit = state != State.IN_TRANSACTION;
    if (isAutoCommit) {
      requireState(State.READY, "RUN");
    }
    CypherSession current = requireNonNull(session);
    TransactionOptions options = isAutoCommit ? applyOptions(run.options()) : null;
    String text =
        run.statement().equals(AUTHENTICATION_PROBE) ? "RETURN 'neo4j' AS name" : run.statement();
    hasOpenWork = true;
    hasAutoCommitted = false;
    results.runStatement(
        consumer -> {
          StatementSummary summary =
              options == null
                  ? current.run(text, run.parameters(), consumer)
                  : current.run(text, run.parameters(), options, consumer);
          hasAutoCommitted = isAutoCommit && summary.isWriting() && summary.plan().isEmpty();
          return ResponseMetadata.describeSummary(summary, transactionFilter);
        });
  }

  private TransactionOptions applyOptions(Request.Options options) {
    lateFetchHandler = null;
    boolean isReadOnly = resolveDatabase(options).equals(SYSTEM_DATABASE) || options.isReadOnly();
    transactionFilter = options.notifications().withDefaults(connectionFilter);
    return TransactionOptions.parseMetadata(
        options.metadata(), options.timeout(), options.bookmarks(), isReadOnly);
  }

  private static String resolveDatabase(Request.Options options) {
    if (options.impersonatedUser() != null) {
      throw new BoltFailure(
          ErrorKind.PERMISSION_DENIED.getStatusCode(), "Impersonation is not supported");
    }
    String name = options.database();
    if (SYSTEM_DATABASE.equalsIgnoreCase(name)) {
      return SYSTEM_DATABASE;
    }
    if (name != null && !name.isEmpty() && !name.equalsIgnoreCase(ResponseMetadata.DATABASE)) {
      throw new BoltFailure(
          "Neo.ClientError.Database.DatabaseNotFound",
          "The database %s does not exist; the only one is '%s'"
              .formatted(CypherException.quote(name), ResponseMetadata.DATABASE));
    }
    return ResponseMetadata.DATABASE;
  }

  private void endTransaction(Map<String, Object> metadata) {
    state = State.READY;
    outbox.sendSuccess(metadata);
  }

  private void discardTransaction() {
    results.discardResults();
    CypherSession current = session;
    if (current != null) {
      current.reset();
    }
  }

  private void requireState(State expected, String messageName) {
    if (state != expected) {
      throw BoltFailure.createViolation(messageName + " is not allowed in the state " + state);
    }
    if (state == State.READY && results.hasOpenResults()) {
      throw BoltFailure.createViolation(messageName + " is not allowed while a result is open");
    }
  }
}
