package io.raftgraph.server.audit;

import com.google.protobuf.Message;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.MeterRegistry;
import io.raftgraph.engine.runtime.RequestContext;
import io.raftgraph.protocol.Errors;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.ErrorDetail;
import io.raftgraph.protocol.v1.WriteRequest;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Appends records on a thread of its own, with one sync for all that wait. Thread-safe.
 *
 * <p>Invariant: an action starts only after its first record is durable.
 */
public final class AuditLog {
  static final String STARTED = "STARTED";
  static final String OK = "OK";
  static final int MAX_SAMPLES_PER_INTERVAL = 10;

  private static final Logger LOG = LoggerFactory.getLogger(AuditLog.class);
  private static final long SAMPLE_INTERVAL_S = 60;

  /** Keeps a stalled disk from starting an action long after its client has given up. */
  private static final long APPEND_TIMEOUT_S = 5;

  private static final long MAX_QUEUED_BYTES = 16 << 20;
  private static final int RECORD_OVERHEAD_BYTES = 256;

  private record QueuedRecord(AuditRecord record, CompletableFuture<Boolean> isDurable) {}

  /** Has no caller-chosen text, so the number of keys is bounded. */
  private record SampleKey(
      AuditCategory category, String principal, String action, String outcome) {}

  private final Path directory;
  private final long maxBytes;
  private final int nodeId;
  private final Erasures erasures;
  private final ScheduledExecutorService writer =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("audit").daemon().factory());

  private final LongAdder failureCount = new LongAdder();

  // Guarded by this.
  private final Map<SampleKey, Long> countsBySampleKey = new HashMap<>();
  private List<QueuedRecord> queue = new ArrayList<>();
  private long queuedBytes;

  public AuditLog(Path directory, long maxBytes, int nodeId) {
    this.directory = directory;
    this.maxBytes = maxBytes;
    this.nodeId = nodeId;
    erasures = new Erasures(directory);
    var _ =
        writer.scheduleWithFixedDelay(
            this::endSampleInterval, SAMPLE_INTERVAL_S, SAMPLE_INTERVAL_S, TimeUnit.SECONDS);
  }

  /** Counts the records that were dropped, failed, or were not durable within their timeout. */
  public void registerMetrics(MeterRegistry registry) {
    FunctionCounter.builder("raftgraph.audit.failures", failureCount, LongAdder::sum)
        .register(registry);
  }

  /**
   * Records an action, and then passes {@code handler} a context that records the outcome before it
   * completes {@code context}. Both happen on {@code loop}.
   */
  public void runAction(
      AuditCaller caller,
      String action,
      Message request,
      RequestContext context,
      Executor loop,
      Consumer<RequestContext> handler) {
    AuditCategory category =
        request instanceof WriteRequest ? AuditCategory.ERASURES : AuditCategory.ADMIN;
    String callId = UUID.randomUUID().toString();
    Function<String, AuditRecord> createOutcomeRecord =
        outcome ->
            new AuditRecord(category, Instant.now(), callId, caller, action, outcome, null, 0);
    AuditedCall call =
        new AuditedCall(
            context,
            (outcome, onRecorded) ->
                appendRecord(createOutcomeRecord.apply(outcome), loop, _ -> onRecorded.run()));
    appendRecord(
        new AuditRecord(category, Instant.now(), callId, caller, action, STARTED, request, 0),
        loop,
        isDurable -> {
          if (isDurable) {
            handler.accept(call);
          } else {
            // Waiting for this record too would double the delay of a stalled disk.
            var _ = queueRecord(createOutcomeRecord.apply(Errors.AUDIT_REFUSAL.getCode().name()));
            context.fail(Errors.AUDIT_REFUSAL);
          }
        });
  }

  /** Records a call that was refused for its token or its role. Ignores other errors. */
  public void recordRefusal(AuditCaller caller, String action, ErrorDetail error) {
    if (isRefusal(error)) {
      recordSampled(caller, action, error);
    }
  }

  public static boolean isRefusal(@Nullable ErrorDetail error) {
    return error != null
        && (error.getCode() == ErrorCode.UNAUTHENTICATED
            || error.getCode() == ErrorCode.PERMISSION_DENIED);
  }

  /** Records a completed call without its request, or only counts it if it is frequent. */
  public synchronized void recordSampled(
      AuditCaller caller, String action, @Nullable ErrorDetail error) {
    AuditCategory category =
        !isRefusal(error)
            ? AuditCategory.POLLS
            : caller.principal().isEmpty() ? AuditCategory.UNAUTHENTICATED : AuditCategory.DENIED;
    String outcome = error == null ? OK : error.getCode().name();
    SampleKey key = new SampleKey(category, caller.principal(), action, outcome);
    if (countsBySampleKey.merge(key, 1L, Long::sum) <= MAX_SAMPLES_PER_INTERVAL) {
      var _ =
          queueRecord(
              new AuditRecord(category, Instant.now(), "", caller, action, outcome, null, 0));
    }
  }

  synchronized void endSampleInterval() {
    countsBySampleKey.forEach(
        (key, count) -> {
          if (count > MAX_SAMPLES_PER_INTERVAL) {
            var _ =
                queueRecord(
                    new AuditRecord(
                        key.category(),
                        Instant.now(),
                        "",
                        new AuditCaller(key.principal(), "", ""),
                        key.action(),
                        key.outcome(),
                        null,
                        count - MAX_SAMPLES_PER_INTERVAL));
          }
        });
    countsBySampleKey.clear();
  }

  private void appendRecord(AuditRecord record, Executor loop, Consumer<Boolean> onAppended) {
    var _ =
        queueRecord(record)
            .completeOnTimeout(false, APPEND_TIMEOUT_S, TimeUnit.SECONDS)
            .thenAccept(isDurable -> loop.execute(() -> onAppended.accept(isDurable)));
  }

  private synchronized CompletableFuture<Boolean> queueRecord(AuditRecord record) {
    // An outcome is exempt until twice the limit, so that large requests do not displace it.
    if (queuedBytes >= (record.request() == null ? 2 : 1) * MAX_QUEUED_BYTES) {
      failureCount.increment();
      return CompletableFuture.completedFuture(false);
    }
    if (queue.isEmpty()) {
      writer.execute(this::writeQueue);
    }
    queuedBytes += estimateBytes(record.request());
    CompletableFuture<Boolean> result = new CompletableFuture<>();
    queue.add(new QueuedRecord(record, result));
    var _ = result.thenAccept(isDurable -> failureCount.add(isDurable ? 0 : 1));
    return result;
  }

  /** A decoded mutation and its text are many times as large as its encoding. */
  private static long estimateBytes(@Nullable Message request) {
    long partCount = request instanceof WriteRequest write ? 1 + write.getMutationsCount() : 1;
    return partCount * RECORD_OVERHEAD_BYTES + (request == null ? 0 : request.getSerializedSize());
  }

  private synchronized List<QueuedRecord> takeQueue() {
    List<QueuedRecord> taken = queue;
    queue = new ArrayList<>();
    queuedBytes = 0;
    return taken;
  }

  private void writeQueue() {
    Map<AuditCategory, List<QueuedRecord>> recordsByCategory = new EnumMap<>(AuditCategory.class);
    for (QueuedRecord queued : takeQueue()) {
      recordsByCategory
          .computeIfAbsent(queued.record().category(), _ -> new ArrayList<>())
          .add(queued);
    }
    recordsByCategory.forEach(
        (category, records) -> {
          boolean isDurable = writeRecords(category, records);
          records.forEach(queued -> queued.isDurable().complete(isDurable));
        });
  }

  private boolean writeRecords(AuditCategory category, List<QueuedRecord> records) {
    try {
      ByteArrayOutputStream lines = new ByteArrayOutputStream();
      for (QueuedRecord queued : records) {
        queued.record().writeLine(lines, nodeId, erasures);
      }
      String prefix = category.name().toLowerCase(Locale.ROOT);
      new AuditFiles(directory, prefix, category.getMaxBytes(maxBytes))
          .appendLines(lines.toByteArray());
      return true;
    } catch (IOException | RuntimeException e) {
      LOG.error("cannot write the audit log in {}: {}", directory, e.toString());
      return false;
    }
  }
}
