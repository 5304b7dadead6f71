package io.raftgraph.engine.runtime;

import com.google.protobuf.MessageLite;
import io.raftgraph.protocol.Errors;
import io.raftgraph.protocol.RaftGraphException;
import io.raftgraph.protocol.v1.ApplySchemaRequest;
import io.raftgraph.protocol.v1.CreateCredentialRequest;
import io.raftgraph.protocol.v1.DeleteGroupRequest;
import io.raftgraph.protocol.v1.EdgeTtl;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.FinalizeUpgradeRequest;
import io.raftgraph.protocol.v1.ForceLeaderRequest;
import io.raftgraph.protocol.v1.LeaveGroupRequest;
import io.raftgraph.protocol.v1.MembershipChange;
import io.raftgraph.protocol.v1.ResetGroupRequest;
import io.raftgraph.protocol.v1.RevokeCredentialRequest;
import io.raftgraph.protocol.v1.StatusRequest;
import io.raftgraph.protocol.v1.UpdateGroupRequest;
import io.raftgraph.protocol.v1.UpdateRetentionRequest;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** One loop's handlers of unary client requests, by the class of the request message. */
public final class Endpoints {
  /** Parses a request, and refuses unknown fields with {@link RaftGraphException}. */
  @FunctionalInterface
  public interface Decoder {
    MessageLite decodeRequest(byte[] bytes, int offset, int length);
  }

  /**
   * Must refuse unknown fields unless it calls {@code decoder}. It may throw {@link
   * RaftGraphException} instead of completing the request. {@code bytes} is valid only during the
   * call.
   */
  @FunctionalInterface
  public interface EncodedHandler {
    void handleRequest(
        byte[] bytes, int offset, int length, Decoder decoder, RequestContext context);
  }

  /** The requests whose late copy can undo a later request, since they carry no precondition. */
  private static final Set<Class<?>> UNCONDITIONAL_COMMANDS =
      Set.of(
          ApplySchemaRequest.class,
          CreateCredentialRequest.class,
          DeleteGroupRequest.class,
          EdgeTtl.class,
          FinalizeUpgradeRequest.class,
          ForceLeaderRequest.class,
          LeaveGroupRequest.class,
          MembershipChange.class,
          ResetGroupRequest.class,
          UpdateGroupRequest.class,
          RevokeCredentialRequest.class,
          UpdateRetentionRequest.class);

  private final Map<Class<?>, EncodedHandler> handlers = new HashMap<>();
  private final @Nullable EngineLoop loop;

  /** Creates endpoints that belong to no loop. */
  public Endpoints() {
    this(null);
  }

  Endpoints(@Nullable EngineLoop loop) {
    this.loop = loop;
  }

  /** Returns whether a late copy of a request of {@code requestType} can undo a later request. */
  public static boolean isUnconditionalCommand(Class<?> requestType) {
    return UNCONDITIONAL_COMMANDS.contains(requestType);
  }

  /** Registers a handler that can avoid creating generated messages. */
  public void registerEncoded(Class<? extends MessageLite> requestType, EncodedHandler handler) {
    handlers.put(requestType, handler);
  }

  /**
   * Registers {@code handler}, which may throw {@link RaftGraphException} instead of completing the
   * request.
   */
  public <T extends MessageLite> void register(
      Class<T> requestType, BiConsumer<T, RequestContext> handler) {
    registerEncoded(
        requestType,
        (bytes, offset, length, decoder, context) ->
            handler.accept(
                requestType.cast(decoder.decodeRequest(bytes, offset, length)), context));
  }

  /** Replaces the registered handler of {@code requestType} by the result of {@code wrapper}. */
  public void wrapHandler(Class<?> requestType, UnaryOperator<EncodedHandler> wrapper) {
    handlers.put(requestType, wrapper.apply(Objects.requireNonNull(handlers.get(requestType))));
  }

  /** Handles {@code request} on the loop's thread. {@link EngineLoop#runCycle} must follow. */
  public void handle(MessageLite request, RequestContext context) {
    byte[] encoded = request.toByteArray();
    handleEncoded(request.getClass(), encoded, 0, encoded.length, (_, _, _) -> request, context);
  }

  /** Like {@link #handle}, for an encoded request. */
  public void handleEncoded(
      Class<?> requestType,
      byte[] bytes,
      int offset,
      int length,
      Decoder decoder,
      RequestContext context) {
    EncodedHandler handler = handlers.get(requestType);

    if (handler == null) {
      context.fail(
          ErrorCode.INVALID_ARGUMENT, "this node does not serve " + requestType.getSimpleName());
      return;
    }
    if (loop != null && loop.getNode().isFenced() && requestType != StatusRequest.class) {
      // A final error, such as for an unknown bookmark, would keep the client from trying another
      // node.
      context.fail(
          ErrorCode.UNAVAILABLE,
          "node %d is fenced: admin force-leader has continued the cluster without it; see its log"
              .formatted(loop.getNodeId()));
      return;
    }
    if (loop != null && UNCONDITIONAL_COMMANDS.contains(requestType)) {
      byte[] copy = Arrays.copyOfRange(bytes, offset, offset + length);
      deferCommand(loop, context, () -> runHandler(handler, copy, 0, length, decoder, context));
    } else {
      runHandler(handler, bytes, offset, length, decoder, context);
    }
  }

  /**
   * Runs {@code command} two cycles later, or fails {@code context} if its client may have
   * abandoned the request.
   */
  public static void deferCommand(EngineLoop loop, RequestContext context, Runnable command) {
    Runnable runCommand =
        () -> {
          if (loop.hasRecentStall()) {
            context.fail(Errors.STALL_REFUSAL);
          } else if (context.mayBeCancelled()) {
            context.fail(
                ErrorCode.UNAVAILABLE,
                "the client has closed its side of the connection, so the request was not applied; keep it open");
          } else if (loop.getNode().getClusterTimeMs() > context.getDeadlineTimeMs()) {
            context.fail(
                ErrorCode.UNAVAILABLE,
                "the request arrived after its raftgraph-deadline-time-ms and was not applied; retry");
          } else {
            command.run();
          }
        };
    // Two more polls deliver a cancellation that follows the request in its socket.
    loop.runNextCycle(() -> loop.runNextCycle(runCommand));
  }

  private static void runHandler(
      EncodedHandler handler,
      byte[] bytes,
      int offset,
      int length,
      Decoder decoder,
      RequestContext context) {
    try {
      handler.handleRequest(bytes, offset, length, decoder, context);
    } catch (RaftGraphException e) {
      context.fail(e.getDetail());
    }
  }
}
