package io.raftgraph.engine.runtime;

import com.google.protobuf.MessageLite;
import io.raftgraph.protocol.RaftGraphException;
import io.raftgraph.protocol.v1.ErrorCode;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** One loop's handlers of unary client requests, by the class of the request message. */
public final class Endpoints {
  /**
   * Decodes a request itself, and must refuse unknown fields. It may throw {@link
   * RaftGraphException}. {@code bytes} is valid only during the call.
   */
  @FunctionalInterface
  public interface EncodedHandler {
    void handleRequest(byte[] bytes, int offset, int length, RequestContext context);
  }

  /**
   * Like {@link EncodedHandler}, but it may return false to have the request decoded and passed to
   * {@link #handle} at once.
   */
  @FunctionalInterface
  public interface Shortcut {
    boolean tryHandleRequest(byte[] bytes, int offset, int length, RequestContext context);
  }

  private final Map<Class<?>, BiConsumer<MessageLite, RequestContext>> handlers = new HashMap<>();
  private final Map<Class<?>, Shortcut> shortcuts = new HashMap<>();

  /** Registers a handler for which the server need not create generated messages. */
  public void registerEncoded(Class<? extends MessageLite> requestType, EncodedHandler handler) {
    registerShortcut(
        requestType,
        (bytes, offset, length, context) -> {
          handler.handleRequest(bytes, offset, length, context);
          return true;
        });
    register(
        requestType,
        (request, context) -> {
          byte[] encoded = request.toByteArray();
          handler.handleRequest(encoded, 0, encoded.length, context);
        });
  }

  public void registerShortcut(Class<? extends MessageLite> requestType, Shortcut shortcut) {
    shortcuts.put(requestType, shortcut);
  }

  public @Nullable Shortcut findShortcut(Class<?> requestType) {
    return shortcuts.get(requestType);
  }

  /**
   * Registers {@code handler}, which may throw {@link RaftGraphException} instead of completing the
   * request.
   */
  public <T extends MessageLite> void register(
      Class<T> requestType, BiConsumer<T, RequestContext> handler) {
    handlers.put(
        requestType, (request, context) -> handler.accept(requestType.cast(request), context));
  }

  /** Handles {@code request} on the loop's thread. {@link EngineLoop#runCycle} must follow. */
  public void handle(MessageLite request, RequestContext context) {
    BiConsumer<MessageLite, RequestContext> handler = handlers.get(request.getClass());
    if (handler == null) {
      context.fail(
          ErrorCode.INVALID_ARGUMENT,
          "this node does not serve " + request.getClass().getSimpleName());
      return;
    }
    try {
      handler.accept(request, context);
    } catch (RaftGraphException e) {
      context.fail(e.getDetail());
    }
  }
}
