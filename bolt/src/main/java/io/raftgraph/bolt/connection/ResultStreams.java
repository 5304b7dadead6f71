package io.raftgraph.bolt.connection;

import io.raftgraph.bolt.codec.BoltFailure;
import io.raftgraph.bolt.codec.MemoryPool;
import io.raftgraph.bolt.codec.MemoryReservation;
import io.raftgraph.bolt.codec.Request;
import io.raftgraph.cypher.error.CypherException;
import io.raftgraph.cypher.error.ErrorKind;
import io.raftgraph.cypher.session.ResultConsumer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The open results of a connection. A statement runs ahead of its client by {@link #WINDOW_BYTES},
 * so most end before their {@code RUN} is answered. A larger one serves {@code PULL} and {@code
 * DISCARD} while it waits for demand. If the client starts another statement instead, the rest is
 * buffered, because a transaction runs one statement at a time. Owned by the connection's thread.
 */
final class ResultStreams {
  static final int WINDOW_BYTES = 256 << 10;
  static final int MAX_BUFFERED_BYTES = 32 << 20;
  static final int MAX_OPEN_RESULTS = 256;
  private static final int BYTES_PER_RECORD = 32;

  private final RequestReader reader;
  private final Outbox outbox;
  private final MemoryPool pool;
  private final MemoryReservation memory;
  private final Duration idleTimeout;
  private final long maxRecordBytes;
  private final Runnable accessCheck;
  private final Map<Long, Result> resultsByQueryId = new HashMap<>();
  private long lastQueryId = -1;

  /** The request that is being served; between calls, it waits for the running statement. */
  private @Nullable Fetch fetch;

  /** {@code accessCheck} precedes each record, and throws if the client may no longer read. */
  ResultStreams(RequestReader reader, BoltContext context, Runnable accessCheck) {
    this.maxRecordBytes = context.cypher().getMaxMemoryBytes();
    this.accessCheck = accessCheck;
    this.reader = reader;
    this.outbox = reader.outbox();
    this.pool = context.memory();
    this.memory = new MemoryReservation(pool);
    this.idleTimeout = context.idleTimeout();
  }

  static BoltFailure createIdleFailure(Duration idleTimeout) {
    return new BoltFailure(
        ErrorKind.TIMED_OUT.getStatusCode(),
        "The client sent nothing for %d s (node.connection_idle_timeout), so its open transaction and unread records were discarded"
            .formatted(idleTimeout.toSeconds()));
  }

  /** Answers a {@code RUN}. {@code statement} returns the metadata that follows its last record. */
  void runStatement(Function<ResultConsumer, Map<String, Object>> statement) {
    if (resultsByQueryId.size() == MAX_OPEN_RESULTS) {
      throw new BoltFailure(
          BoltFailure.INVALID_ARGUMENT,
          "The transaction has " + MAX_OPEN_RESULTS + " unread results; consume them first");
    }
    Result result = new Result(++lastQueryId);
    resultsByQueryId.put(result.queryId, result);
    try {
      result.summary = statement.apply(result);
    } catch (CypherException e) {
      // Any other kind says more, such as that earlier batches were applied.
      throw result.failure != null && e.getKind() == ErrorKind.CANCELLED ? result.failure : e;
    }
    result.answerRun();
    serveFetch();
  }

  void startFetch(Request.Fetch request) {
    Result result =
        resultsByQueryId.get(
            request.queryId() == Request.Fetch.LAST_QUERY ? lastQueryId : request.queryId());
    if (result == null) {
      throw BoltFailure.createViolation("No result is open for qid " + request.queryId());
    }
    fetch = new Fetch(result, request.isDiscard(), request.recordCount());
    serveFetch();
  }

  boolean hasOpenResults() {
    return !resultsByQueryId.isEmpty();
  }

  /** Returns the metadata that would follow the last statement's records, if those are unread. */
  @Nullable Map<String, Object> findUnsentSummary() {
    Result result = resultsByQueryId.get(lastQueryId);
    return result == null ? null : result.summary;
  }

  void discardResults() {
    resultsByQueryId.clear();
    fetch = null;
    lastQueryId = -1;
    memory.releaseAll();
  }

  private void serveFetch() {
    Fetch current = fetch;
    if (current == null) {
      return;
    }
    Result result = current.result;
    while (current.remainingCount > 0 && !result.records.isEmpty()) {
      byte[] record = result.records.remove();
      current.remainingCount--;
      if (!current.isDiscard) {
        accessCheck.run();
        outbox.sendMessage(record);
      }
      result.resizeBuffer(-record.length - BYTES_PER_RECORD);
    }
    if (result.records.isEmpty() && result.summary != null) {
      fetch = null;
      resultsByQueryId.remove(result.queryId);
      outbox.sendSuccess(result.summary);
    } else if (current.remainingCount == 0) {
      fetch = null;
      outbox.sendSuccess(Map.of("has_more", true));
    }
  }

  private static final class Fetch {
    final Result result;
    final boolean isDiscard;
    long remainingCount;

    Fetch(Result result, boolean isDiscard, long remainingCount) {
      this.result = result;
      this.isDiscard = isDiscard;
      this.remainingCount = remainingCount;
    }
  }

  private final class Result implements ResultConsumer {
    final long queryId;
    final ArrayDeque<byte[]> records = new ArrayDeque<>();
    private final long startNs = System.nanoTime();
    private List<String> columns = List.of();
    private long bufferedBytes;
    private boolean isRunAnswered;

    /** Whether the client's next request needs the statement to end first. */
    private boolean mustRunToEnd;

    /** Null while the statement runs. */
    @Nullable Map<String, Object> summary;

    /** Why this consumer aborted its statement. */
    @Nullable BoltFailure failure;

    Result(long queryId) {
      this.queryId = queryId;
    }

    @Override
    public void acceptColumns(List<String> names) {
      columns = names;
    }

    @Override
    public void acceptRecord(List<Object> values) {
      long earlierBytes = bufferedBytes;
      byte[] record = Outbox.encodeRecord(values, bytes -> reserveRecord(earlierBytes, bytes));
      reserveRecord(earlierBytes, record.length);
      records.add(record);
      // One record has a limit of its own.
      if (memory.getByteCount() - record.length > MAX_BUFFERED_BYTES) {
        throw abortStatement(
            new BoltFailure(
                BoltFailure.INVALID_ARGUMENT,
                "The transaction's unread results exceed %d bytes; consume each before the next statement"
                    .formatted(MAX_BUFFERED_BYTES)));
      }
    }

    /** Grows the buffer to {@code earlierBytes} and one record of {@code recordBytes}. */
    private void reserveRecord(long earlierBytes, long recordBytes) {
      if (recordBytes > maxRecordBytes) {
        throw new CypherException(
            ErrorKind.LIMIT_EXCEEDED,
            "A record exceeds the limit of %d bytes; return its parts as separate rows"
                .formatted(maxRecordBytes));
      }
      if (!resizeBuffer(earlierBytes + recordBytes + BYTES_PER_RECORD - bufferedBytes)) {
        throw abortStatement(BoltFailure.createOutOfMemory());
      }
    }

    @Override
    public boolean hasDemand() {
      return bufferedBytes < WINDOW_BYTES || mustRunToEnd;
    }

    @Override
    public void awaitDemand() throws InterruptedException {
      try {
        serveUntilDemand();
      } catch (BoltFailure e) {
        throw abortStatement(e);
      }
    }

    /** A statement accepts only a {@link CypherException} from its consumer. */
    private CypherException abortStatement(BoltFailure cause) {
      failure = cause;
      return new CypherException(ErrorKind.CANCELLED, String.valueOf(cause.getMessage()));
    }

    private void serveUntilDemand() throws InterruptedException {
      checkInterruption();
      answerRun();
      serveFetch();
      while (!hasDemand()) {
        Inbox.Entry entry = reader.awaitEntry(idleTimeout.toNanos());
        checkInterruption();
        if (entry == null) {
          throw createIdleFailure(idleTimeout);
        }
        mustRunToEnd = entry.getTag() != Request.PULL_TAG && entry.getTag() != Request.DISCARD_TAG;
        if (!mustRunToEnd) {
          startFetch(takeFetch(entry));
        }
      }
    }

    boolean resizeBuffer(long deltaBytes) {
      bufferedBytes += deltaBytes;
      return memory.addBytes(deltaBytes);
    }

    void answerRun() {
      if (!isRunAnswered) {
        isRunAnswered = true;
        long elapsedMs = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNs);
        outbox.sendSuccess(Map.of("fields", columns, "qid", queryId, "t_first", elapsedMs));
      }
    }

    private void checkInterruption() {
      if (reader.inbox().isInterrupted()) {
        throw new BoltFailure(ErrorKind.CANCELLED.getStatusCode(), "The statement was cancelled");
      }
    }

    private Request.Fetch takeFetch(Inbox.Entry entry) {
      MemoryReservation decodedMemory = new MemoryReservation(pool);
      try {
        return (Request.Fetch) reader.takeRequest(entry, decodedMemory);
      } finally {
        decodedMemory.releaseAll();
      }
    }
  }
}
