package io.raftgraph.engine.query;

import com.google.protobuf.MessageLite;
import io.raftgraph.engine.runtime.Endpoints;
import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.protocol.RaftGraphException;

/** Registers the endpoints of reads. */
final class GuardedEndpoints {
  private GuardedEndpoints() {}

  /**
   * Registers {@code handler}, so that an exception before its execution starts fails only that
   * request.
   */
  static void register(
      EngineLoop loop, Class<? extends MessageLite> requestType, Endpoints.EncodedHandler handler) {
    loop.getEndpoints()
        .registerEncoded(
            requestType,
            (bytes, offset, length, decoder, context) -> {
              try {
                handler.handleRequest(bytes, offset, length, decoder, context);
              } catch (RaftGraphException e) {
                context.fail(e.getDetail());
              } catch (RuntimeException e) {
                context.fail(
                    loop.getNode().getFailures().recordFailure("the planning of a read", e));
              }
            });
  }
}
