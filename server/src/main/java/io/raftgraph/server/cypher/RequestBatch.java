package io.raftgraph.server.cypher;

import com.google.protobuf.MessageLite;
import io.raftgraph.cypher.error.CypherException;
import io.raftgraph.engine.admission.RequestPriority;
import io.raftgraph.engine.admission.RequestScheduler;
import io.raftgraph.engine.admission.ScheduledRequest;
import io.raftgraph.engine.runtime.Endpoints;
import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.runtime.RequestContext;
import io.raftgraph.engine.runtime.SharedRound;
import io.raftgraph.protocol.Errors;
import io.raftgraph.protocol.v1.ApplySchemaRequest;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.ErrorDetail;
import io.raftgraph.protocol.v1.WriteRequest;
import io.raftgraph.server.api.RequestDispatcher;
import io.raftgraph.server.audit.AuditCaller;
import io.raftgraph.server.audit.AuditLog;
import io.raftgraph.server.cypher.store.NativeApi;
import io.raftgraph.server.cypher.store.NativeApi.Reply;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Native requests that are admitted as one, and run concurrently on one loop. A statement's thread
 * creates the batch, and is woken once, after the last reply. In between, the loop owns it.
 */
final class RequestBatch extends ScheduledRequest {
  private static final Logger LOG = LoggerFactory.getLogger(RequestBatch.class);
  private static final byte[] NO_RESPONSE = new byte[0];

  /** The reservation of each running statement covers responses of this size. */
  private static final int FREE_RESPONSE_BYTES = 64 << 10;

  private final EngineLoop loop;
  private final RequestDispatcher dispatcher;
  private final RequestScheduler scheduler;
  private final AuditLog auditLog;
  private final AuditCaller caller;
  private final List<? extends MessageLite> requests;
  private final byte[][] encodedRequests;
  private final int requestBytes;
  private final boolean isWrite;
  private final long maxResponseBytes;
  private final Reply[] replies;
  private final CompletableFuture<List<Reply>> result = new CompletableFuture<>();
  private @Nullable SharedRound sharedRound;
  private BooleanSupplier isAbandoned = () -> false;

  /** Guarded by this. */
  private StatementMemory.@Nullable Reservation responseMemory;

  private boolean isAdmitted;
  private int pendingCount;
  private long responseBytes;

  /** {@code requests} are one or more reads, or one or more writes. */
  RequestBatch(
      EngineLoop loop,
      RequestDispatcher dispatcher,
      RequestScheduler scheduler,
      AuditLog auditLog,
      AuditCaller caller,
      List<? extends MessageLite> requests,
      long maxResponseBytes) {
    this.loop = loop;
    this.dispatcher = dispatcher;
    this.scheduler = scheduler;
    this.auditLog = auditLog;
    this.caller = caller;
    this.requests = requests;
    this.maxResponseBytes = maxResponseBytes;
    isWrite = requests.getFirst() instanceof WriteRequest;
    pendingCount = requests.size();
    replies = new Reply[pendingCount];
    encodedRequests = new byte[pendingCount][];
    Arrays.setAll(encodedRequests, index -> requests.get(index).toByteArray());
    requestBytes = Arrays.stream(encodedRequests).mapToInt(encoded -> encoded.length).sum();
  }

  /** The writes are refused if {@code check} holds when they would start. */
  RequestBatch setAbandonmentCheck(BooleanSupplier check) {
    isAbandoned = check;
    return this;
  }

  RequestBatch setSharedRound(@Nullable SharedRound round) {
    sharedRound = round;
    return this;
  }

  /** Charges the responses to {@code reservation} until {@link #releaseResponses}. */
  synchronized RequestBatch setResponseMemory(StatementMemory.Reservation reservation) {
    responseMemory = reservation;
    return this;
  }

  /** Thread-safe. */
  synchronized void releaseResponses() {
    if (responseMemory != null) {
      responseMemory.resize(0);
      responseMemory = null;
    }
  }

  private synchronized @Nullable ErrorDetail tryReserveResponses() {
    try {
      if (responseMemory != null) {
        responseMemory.resize(responseBytes);
      }
      return null;
    } catch (CypherException e) {
      return Errors.createDetail(ErrorCode.OVERLOADED, String.valueOf(e.getMessage()));
    }
  }

  /** Cancelling the returned future cancels the reads. */
  CompletableFuture<List<Reply>> submit(RequestPriority priority, int rank) {
    setPriority(priority, rank);
    loop.execute(
        () -> {
          loop.markActive();
          isAdmitted = dispatcher.tryAdmitRequest(priority, requestBytes);
          if (!isAdmitted) {
            refuseQueued();
          } else if (scheduler.tryStartRequest(this, isWrite)) {
            startQueued();
          } else {
            scheduler.queueRequest(this);
          }
        });
    return result;
  }

  @Override
  protected void startQueued() {
    if (isWrite) {
      // A driver's repeat has other request ids, so a late commit would be applied as well.
      Endpoints.deferCommand(loop, new StartCheck(), this::runHandlers);
    } else {
      runHandlers();
    }
  }

  private void runHandlers() {
    for (int index = 0; index < replies.length; index++) {
      Call call = new Call(index);
      if (requests.get(index) instanceof ApplySchemaRequest request) {
        auditLog.runAction(
            caller,
            "apply_schema",
            request,
            call,
            loop,
            context -> runHandler(call.index, context));
      } else {
        runHandler(index, call);
      }
    }
  }

  private void runHandler(int index, RequestContext context) {
    MessageLite request = requests.get(index);
    byte[] encoded = encodedRequests[index];
    try {
      loop.getEndpoints()
          .handleEncoded(
              request.getClass(), encoded, 0, encoded.length, (_, _, _) -> request, context);
    } catch (RuntimeException e) {
      LOG.error("the handler of {} failed", request.getClass().getSimpleName(), e);
      context.fail(
          isWrite ? ErrorCode.OUTCOME_UNKNOWN : ErrorCode.INTERNAL,
          "internal error; see the node's log");
    }
  }

  @Override
  protected void refuseQueued() {
    refuseAll(RequestDispatcher.OVERLOADED);
  }

  private void refuseAll(ErrorDetail error) {
    for (int index = 0; index < replies.length; index++) {
      recordReply(index, new Reply(NO_RESPONSE, error));
    }
  }

  private void recordReply(int index, Reply reply) {
    if (replies[index] == null) {
      replies[index] = reply;
      if (--pendingCount == 0) {
        scheduler.finishRequest(this);
        if (isAdmitted) {
          dispatcher.releaseRequest(requestBytes);
        }
        result.complete(Arrays.asList(replies));
      }
    }
  }

  /** Stands for all writes before they start, so that all or none of them are refused. */
  private final class StartCheck implements RequestContext {
    @Override
    public String getPrincipal() {
      return caller.principal();
    }

    @Override
    public boolean isCancelled() {
      return isAbandoned.getAsBoolean();
    }

    @Override
    public void respond(byte[] encodedResponse, int offset, int length) {
      throw new IllegalStateException("only a write of the batch can get a response");
    }

    @Override
    public void fail(ErrorDetail error) {
      refuseAll(error);
    }
  }

  private final class Call implements RequestContext {
    private final int index;

    Call(int index) {
      this.index = index;
    }

    @Override
    public String getPrincipal() {
      return caller.principal();
    }

    @Override
    public int getMaxWriteBytes() {
      return NativeApi.MAX_WRITE_BYTES;
    }

    @Override
    public @Nullable SharedRound getSharedRound() {
      return sharedRound;
    }

    @Override
    public boolean isCancelled() {
      return result.isCancelled();
    }

    @Override
    public void respond(byte[] encodedResponse, int offset, int length) {
      responseBytes += length;
      if (responseBytes > maxResponseBytes) {
        fail(
            Errors.createDetail(
                ErrorCode.LIMIT_EXCEEDED,
                "The statement exceeded its limit of " + maxResponseBytes + " bytes of memory"));
        return;
      }
      ErrorDetail refusal = responseBytes > FREE_RESPONSE_BYTES ? tryReserveResponses() : null;
      if (refusal != null) {
        fail(refusal);
      } else {
        recordReply(
            index, new Reply(Arrays.copyOfRange(encodedResponse, offset, offset + length), null));
      }
    }

    @Override
    public void fail(ErrorDetail error) {
      recordReply(index, new Reply(NO_RESPONSE, error));
    }
  }
}
