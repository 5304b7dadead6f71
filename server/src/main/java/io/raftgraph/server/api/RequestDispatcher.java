package io.raftgraph.server.api;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import com.google.protobuf.MessageLite;
import io.micrometer.core.instrument.MeterRegistry;
import io.raftgraph.engine.admission.RequestPriority;
import io.raftgraph.engine.admission.RequestScheduler;
import io.raftgraph.engine.runtime.Endpoints;
import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.runtime.RequestContext;
import io.raftgraph.engine.runtime.RequestStage;
import io.raftgraph.engine.runtime.Settings;
import io.raftgraph.engine.write.WriteValidation;
import io.raftgraph.protocol.Errors;
import io.raftgraph.protocol.Limits;
import io.raftgraph.protocol.RaftGraphException;
import io.raftgraph.protocol.compact.CompactEncoder;
import io.raftgraph.protocol.compact.CompactMessage;
import io.raftgraph.protocol.v1.AccessRole;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.ErrorDetail;
import io.raftgraph.protocol.v1.MultiReadRequest;
import io.raftgraph.protocol.v1.WriteRequest;
import io.raftgraph.protocol.wire.MalformedDataException;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.server.audit.AuditLog;
import io.raftgraph.server.audit.ErasureDetector;
import io.raftgraph.server.config.ServerSettings;
import io.raftgraph.server.json.FieldSelection;
import io.raftgraph.server.loop.Pacer;
import io.raftgraph.server.loop.ServerLoop;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * For one loop: authorizes, admits and decodes each request, and passes it to the engine. Confined
 * to that loop.
 */
public final class RequestDispatcher {
  /** Leaves room for the timeout that a client appends to a request of the maximum size. */
  private static final int MAX_ENCODED_BYTES = Limits.MAX_REQUEST_BYTES + 1024;

  /** A decoded field takes up to 50 times its encoded size, so tiny fields are limited by count. */
  private static final int MAX_FIELD_COUNT = 2_000_000;

  /** A smaller response has too little repetition. */
  private static final int MIN_COMPACTED_BYTES = 512;

  private static final Logger LOG = LoggerFactory.getLogger(RequestDispatcher.class);

  /** The encoded requests of all loops take at most this fraction of the heap. */
  private static final int HEAP_DIVISOR = 32;

  public static final ErrorDetail OVERLOADED =
      Errors.createDetail(
          ErrorCode.OVERLOADED, "the node has too many requests in progress; retry with backoff");

  final JoinBuffer joinBuffer = new JoinBuffer();

  private final ServerLoop loop;
  private final Endpoints nodeEndpoints;
  private final AuditLog auditLog;
  private final AdmissionControl admission;
  private final RequestMetrics.Recorder recorder;
  private final StageMetrics stages;
  private final Pacer pacer;
  private final CompactEncoder compactEncoder = new CompactEncoder();
  private final WireReader reader = new WireReader();

  /** Null until the first read or write after the start of the engine. */
  private @Nullable RequestScheduler scheduler;

  private volatile boolean isStopping;
  private long nowNs;
  private boolean isEngineClockCurrent;

  /**
   * Creates the dispatcher of {@code loop}.
   *
   * @param nodeEndpoints the thread-safe handlers of {@code NodeService}, which need no engine
   */
  public RequestDispatcher(
      ServerLoop loop,
      Settings settings,
      Endpoints nodeEndpoints,
      AuditLog auditLog,
      RequestMetrics metrics,
      MeterRegistry registry) {
    this.stages = new StageMetrics(registry);
    this.loop = loop;
    this.pacer = loop.getPacer();
    this.nodeEndpoints = nodeEndpoints;
    this.auditLog = auditLog;
    long heapShare =
        Runtime.getRuntime().maxMemory() / HEAP_DIVISOR / settings.get(ServerSettings.EVENT_LOOPS);
    this.admission =
        new AdmissionControl(
            settings.get(ServerSettings.MAX_PENDING_REQUESTS),
            Math.min(
                settings.get(ServerSettings.MAX_PENDING_SIZE),
                Math.max(heapShare, MAX_ENCODED_BYTES * 3L / 2)));
    this.recorder = metrics.createRecorder(admission::getPendingCount);
  }

  /** Refuses all further requests. Thread-safe. */
  public void stopAdmitting() {
    isStopping = true;
  }

  /** Reads the clock. Must precede each group of requests that arrived together. */
  public void beginRequests() {
    nowNs = System.nanoTime();
    isEngineClockCurrent = false;
    pacer.reportConcurrency(nowNs, loop.getIndex(), admission.getPendingCount());
  }

  /** Starts a {@code call} that arrived alone. */
  public void dispatchSingle(ApiCall call, byte[] request) {
    beginRequests();
    dispatch(call, request, 0, request.length);
  }

  /**
   * Starts {@code call}, which may complete before this returns. Keeps no reference to {@code
   * bytes}.
   */
  public void dispatch(ApiCall call, byte[] bytes, int offset, int length) {
    call.startNs = nowNs;
    loop.countRequest();
    ErrorDetail refusal = call.method.findRefusal(call.principal);
    if (refusal != null) {
      call.fail(refusal);
    } else if (isStopping) {
      call.fail(ErrorCode.UNAVAILABLE, "this node is stopping; retry on another node");
    } else if (length > MAX_ENCODED_BYTES) {
      call.fail(createSizeError(length + " bytes", Limits.MAX_REQUEST_BYTES));
    } else if (call.method.requestPrototype() instanceof MultiReadRequest) {
      MultiRead.startReads(this, call, new WireReader(bytes, offset, length));
    } else if (!tryAdmitRequest(
        isScheduled(call) ? call.getPriority() : RequestPriority.LIVE, length)) {
      call.fail(OVERLOADED);
    } else {
      call.admittedBytes = length;
      scheduleRequest(call, bytes, offset, length);
    }
  }

  /** Admits a request, at the cost of less urgent queued ones if a limit is reached. */
  public boolean tryAdmitRequest(RequestPriority priority, int length) {
    while (!admission.tryAdmit(length)) {
      if (scheduler == null || !scheduler.tryDisplaceRequest(priority)) {
        return false;
      }
    }
    return true;
  }

  /** Ends the admission of a request that did not come through {@link #dispatch}. */
  public void releaseRequest(int length) {
    admission.release(length);
  }

  /** Routing, status and group heartbeats must work during an overload. */
  private static boolean isScheduled(ApiCall call) {
    return !call.method.isNodeMethod()
        && (call.method.role() == AccessRole.ROLE_READ
            || call.method.role() == AccessRole.ROLE_WRITE);
  }

  private void scheduleRequest(ApiCall call, byte[] bytes, int offset, int length) {
    if (isScheduled(call) && loop.hasEngine()) {
      call.stageTimer = stages.sampleRequest(nowNs);
      EngineLoop engineLoop = activateEngineLoop();
      if (scheduler == null) {
        scheduler = loop.getEngine().getRequestScheduler(engineLoop);
      }
      if (!scheduler.tryStartRequest(call, call.method.role() == AccessRole.ROLE_WRITE)) {
        call.queuedRequest = Arrays.copyOfRange(bytes, offset, offset + length);
        scheduler.queueRequest(call);
        return;
      }
    }
    handleRequest(call, bytes, offset, length);
  }

  void startQueuedRequest(ApiCall call) {
    byte[] request = requireNonNull(call.queuedRequest);
    call.queuedRequest = null;
    handleRequest(call, request, 0, request.length);
  }

  private void handleRequest(ApiCall call, byte[] bytes, int offset, int length) {
    call.beginStage(RequestStage.PLANNING);
    if (call.method.isAdminAction()
        || (call.method.requestPrototype() instanceof WriteRequest
            && ErasureDetector.hasErasure(reader.wrap(bytes, offset, length)))) {
      startAuditedAction(call, Arrays.copyOfRange(bytes, offset, offset + length));
    } else {
      runHandler(call, call, bytes, offset, length);
    }
  }

  private void startAuditedAction(ApiCall call, byte[] request) {
    Message decoded;
    try {
      if (call.method.requestPrototype() instanceof WriteRequest) {
        // The records of refused requests would displace those of erasures.
        WriteValidation.checkRequest(request);
      }
      decoded = (Message) decodeRequest(call.method, request, 0, request.length);
    } catch (RaftGraphException e) {
      call.fail(e.getDetail());
      return;
    }
    call.isAuditedAction = true;
    auditLog.runAction(
        call.describeCaller(),
        decoded instanceof WriteRequest ? "erase" : call.method.name(),
        decoded,
        call,
        this::resumeOnLoop,
        context -> runHandler(call, context, request, 0, request.length));
  }

  /** Thread-safe. Completing a call can start queued ones, which need a current clock. */
  private void resumeOnLoop(Runnable task) {
    loop.getIoLoop()
        .execute(
            () -> {
              beginRequests();
              if (loop.hasEngine()) {
                activateEngineLoop();
              }
              task.run();
            });
  }

  private void runHandler(
      ApiCall call, RequestContext context, byte[] bytes, int offset, int length) {
    try {
      if (call.method.hasResponseFields()) {
        call.selection = parseSelection(call.method, bytes, offset, length);
      }
      selectEndpoints(call.method)
          .handleEncoded(
              call.method.requestPrototype().getClass(), bytes, offset, length, call, context);
    } catch (RaftGraphException e) {
      context.fail(e.getDetail());
    } catch (RuntimeException e) {
      LOG.error("the handler of {} failed", call.method.name(), e);
      context.fail(
          call.method.role() == AccessRole.ROLE_READ
              ? ErrorCode.UNAVAILABLE
              : ErrorCode.OUTCOME_UNKNOWN,
          "internal error; see the node's log");
    }
  }

  /** Returns null unless the compact form is shorter. It is valid until the next call. */
  public @Nullable CompactMessage compactResponse(byte[] bytes, int offset, int length) {
    if (length < MIN_COMPACTED_BYTES || length > CompactEncoder.MAX_INPUT_BYTES) {
      return null;
    }
    CompactMessage compact = compactEncoder.encode(bytes, offset, length);
    return compact.getEncodingSize() < length ? compact : null;
  }

  /** Parses a request of {@code method}, and refuses unknown fields. */
  public MessageLite decodeRequest(ApiMethod method, byte[] bytes, int offset, int length) {
    try {
      int fieldCount = method.requestSchema().countFields(reader.wrap(bytes, offset, length));
      if (fieldCount > MAX_FIELD_COUNT) {
        throw new RaftGraphException(createSizeError(fieldCount + " fields", MAX_FIELD_COUNT));
      }
      return method.requestPrototype().getParserForType().parseFrom(bytes, offset, length);
    } catch (MalformedDataException | InvalidProtocolBufferException e) {
      throw new RaftGraphException(createInvalidRequestError(e));
    }
  }

  private FieldSelection parseSelection(ApiMethod method, byte[] bytes, int offset, int length) {
    try {
      return FieldSelection.parseRequest(
          reader.wrap(bytes, offset, length), method.responsePrototype().getDescriptorForType());
    } catch (MalformedDataException e) {
      throw new RaftGraphException(createInvalidRequestError(e));
    }
  }

  static ErrorDetail createInvalidRequestError(Exception cause) {
    return Errors.createDetail(
        ErrorCode.INVALID_ARGUMENT, "invalid request: " + cause.getMessage());
  }

  private Endpoints selectEndpoints(ApiMethod method) {
    return method.isNodeMethod() ? nodeEndpoints : activateEngineLoop().getEndpoints();
  }

  private EngineLoop activateEngineLoop() {
    EngineLoop engineLoop = loop.getEngineLoop();
    if (!isEngineClockCurrent) {
      isEngineClockCurrent = true;
      engineLoop.refreshClock();
    }
    engineLoop.markActive();
    return engineLoop;
  }

  void onCompleted(ApiCall call, @Nullable ErrorDetail error) {
    if (scheduler != null) {
      scheduler.finishRequest(call);
    }
    if (call.admittedBytes >= 0) {
      admission.release(call.admittedBytes);
      recorder.recordLatency(call.method, System.nanoTime() - call.startNs);
    }
    if (!call.isAuditedAction
        && (call.method.role() == AccessRole.ROLE_ADMIN || AuditLog.isRefusal(error))) {
      auditLog.recordSampled(call.describeCaller(), call.method.name(), error);
    }
    if (error != null) {
      recorder.recordError(call.method, error.getCode());
    } else if (call.stageTimer != null) {
      stages.recordStages(
          call.method.role() == AccessRole.ROLE_WRITE,
          call.stageTimer.finishStages(System.nanoTime()));
    }
  }

  private static ErrorDetail createSizeError(String actualSize, int limit) {
    return Errors.createDetail(
        ErrorCode.LIMIT_EXCEEDED,
        "the request has " + actualSize + ", and the limit is " + limit + "; split it");
  }
}
