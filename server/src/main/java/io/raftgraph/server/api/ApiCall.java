package io.raftgraph.server.api;

import com.google.protobuf.MessageLite;
import io.raftgraph.engine.admission.ScheduledRequest;
import io.raftgraph.engine.runtime.Endpoints;
import io.raftgraph.engine.runtime.RequestContext;
import io.raftgraph.engine.runtime.RequestStage;
import io.raftgraph.protocol.Errors;
import io.raftgraph.protocol.compact.CompactMessage;
import io.raftgraph.protocol.v1.AccessRole;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.ErrorDetail;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;
import io.raftgraph.server.audit.AuditCaller;
import io.raftgraph.server.json.FieldSelection;
import io.raftgraph.server.security.Principal;
import org.jspecify.annotations.Nullable;

/** One unary request from its arrival to its answer. Subclasses deliver the answer. */
public abstract class ApiCall extends ScheduledRequest
    implements RequestContext, Endpoints.Decoder {
  private static final ErrorDetail UNREAD_RESPONSES =
      Errors.createDetail(
          ErrorCode.OVERLOADED,
          "unread responses exceed the limit of this connection or node; read them, then retry");

  final ApiMethod method;
  final Principal principal;
  private final RequestDispatcher dispatcher;
  long startNs;

  /** The size that admission control holds for this call, or -1 if it was not admitted. */
  int admittedBytes = -1;

  /** The encoded request while it is queued. */
  byte @Nullable [] queuedRequest;

  FieldSelection selection = FieldSelection.ALL;

  /** Null unless the call is in the sample of {@link StageMetrics}. */
  @Nullable StageTimer stageTimer;

  /** Whether the audit log records this call as an action. */
  boolean isAuditedAction;

  private boolean isCompleted;

  protected ApiCall(RequestDispatcher dispatcher, ApiMethod method, Principal principal) {
    this.dispatcher = dispatcher;
    this.method = method;
    this.principal = principal;
  }

  /** Delivers an encoded response. The array is reused after the call. */
  protected abstract void sendResponse(byte[] encodedResponse, int offset, int length);

  /** Returns whether {@link #sendCompact} saves the decoding. */
  protected boolean acceptsCompactResponse() {
    return false;
  }

  /** Like {@link #sendResponse}. */
  protected void sendCompact(CompactMessage response) {
    sendResponse(response.decode(), 0, response.decodedLength());
  }

  protected abstract void sendError(ErrorDetail error);

  /** Returns the budget that the subclass charges for its unsent responses. */
  protected abstract SendBudget getSendBudget();

  /** Returns the origin of the call for the audit log, without its principal. */
  protected AuditCaller describeConnection() {
    return new AuditCaller("", "", "");
  }

  final AuditCaller describeCaller() {
    return describeConnection().withPrincipal(principal.getName());
  }

  /** Returns whether small responses accumulate, so that they must be refused like large ones. */
  protected boolean hasUnreadBacklog() {
    return false;
  }

  /** Returns the error for a response that the client cannot receive, or null if it can. */
  protected @Nullable ErrorDetail findSizeError(int responseBytes) {
    return null;
  }

  /** Returns the fields of the response that the request selected. */
  protected final FieldSelection getSelection() {
    return selection;
  }

  @Override
  protected final void startQueued() {
    dispatcher.startQueuedRequest(this);
  }

  @Override
  protected final void refuseQueued() {
    fail(RequestDispatcher.OVERLOADED);
  }

  @Override
  public final MessageLite decodeRequest(byte[] bytes, int offset, int length) {
    return dispatcher.decodeRequest(method, bytes, offset, length);
  }

  @Override
  public final void beginStage(RequestStage stage) {
    if (stageTimer != null) {
      stageTimer.beginStage(stage, System.nanoTime());
    }
  }

  @Override
  public final void attributeTime(RequestStage stage, long durationNs) {
    if (stageTimer != null) {
      stageTimer.attributeTime(stage, durationNs);
    }
  }

  @Override
  public final String getPrincipal() {
    return principal.getName();
  }

  @Override
  public final void respond(byte[] encodedResponse, int offset, int length) {
    if (selection.isAll() || !method.hasResponseFields()) {
      deliverResponse(encodedResponse, offset, length);
    } else {
      WireWriter selected = new WireWriter(length / 2);
      selection.copyFields(new WireReader(encodedResponse, offset, length), length, selected);
      deliverResponse(selected.array(), 0, selected.size());
    }
  }

  @Override
  public final void respondCompact(CompactMessage response) {
    if (!selection.isAll() && method.hasResponseFields()) {
      respond(response.decode(), 0, response.decodedLength());
    } else if (tryComplete(response.decodedLength())) {
      sendCompact(response);
    }
  }

  private void deliverResponse(byte[] encodedResponse, int offset, int length) {
    if (tryComplete(length)) {
      sendResponse(encodedResponse, offset, length);
    }
  }

  /** Completes this call, and returns whether a response of {@code length} bytes must be sent. */
  private boolean tryComplete(int length) {
    // Only a read has no effect, so only a read can be refused after it has run.
    ErrorDetail refusal = null;
    if (method.role() == AccessRole.ROLE_READ) {
      refusal =
          (length > SendBudget.FREE_BYTES_PER_RESPONSE || hasUnreadBacklog())
                  && getSendBudget().isExhausted()
              ? UNREAD_RESPONSES
              : findSizeError(length);
    }
    if (refusal != null) {
      fail(refusal);
      return false;
    }
    return complete(null);
  }

  @Override
  public final void fail(ErrorDetail error) {
    if (complete(error)) {
      sendError(error);
    }
  }

  private boolean complete(@Nullable ErrorDetail error) {
    if (isCompleted) {
      return false;
    }
    isCompleted = true;
    dispatcher.onCompleted(this, error);
    return true;
  }
}
