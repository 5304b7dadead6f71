package io.raftgraph.engine.metadata;

import com.google.protobuf.ByteString;
import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.runtime.RequestContext;
import io.raftgraph.engine.shard.SystemValueCalls;
import io.raftgraph.engine.wire.SystemKeys;
import io.raftgraph.engine.wire.proto.ClusterSecretRequest;
import io.raftgraph.engine.wire.proto.ClusterSecretResponse;
import io.raftgraph.graph.state.SystemValue;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.ErrorDetail;
import java.util.concurrent.TimeUnit;

/**
 * Serves the secret with which keys are derived from property values, so that a key confirms no
 * guess of them. Its first user creates it in the metadata group, and it never changes. No client
 * can send this request.
 */
record ClusterSecret(EngineLoop loop, MetadataStore store) {
  private static final int FEATURE_LEVEL = 2;
  private static final long TIMEOUT_NS = TimeUnit.SECONDS.toNanos(5);

  void register() {
    loop.getEndpoints().register(ClusterSecretRequest.class, this::handleRequest);
  }

  private void handleRequest(ClusterSecretRequest request, RequestContext context) {
    SystemValue cached = store.get(SystemKeys.CLUSTER_SECRET);
    if (cached != null) {
      sendSecret(cached.bytes(), context);
    } else if (loop.getTopology().getFeatureLevel() < FEATURE_LEVEL) {
      sendSecret(new byte[0], context);
    } else {
      byte[] candidate = request.getCandidate().toByteArray();
      store.compareAndSet(
          SystemKeys.CLUSTER_SECRET,
          0,
          candidate,
          () -> sendSecret(candidate, context),
          error -> {
            if (error.getCode() == ErrorCode.CONDITION_FAILED) {
              readStoredSecret(context);
            } else {
              sendRefusal(error, context);
            }
          });
    }
  }

  private void readStoredSecret(RequestContext context) {
    SystemValueCalls.list(
        loop,
        loop.getTopology().getMetadataShard(),
        SystemKeys.CLUSTER_SECRET,
        loop.getNowNs() + TIMEOUT_NS,
        values -> {
          SystemValue stored = values.get(SystemKeys.CLUSTER_SECRET);
          if (stored == null) {
            context.fail(ErrorCode.UNAVAILABLE, "the metadata group has been rebuilt; retry");
          } else {
            sendSecret(stored.bytes(), context);
          }
        },
        error -> sendRefusal(error, context));
  }

  private static void sendSecret(byte[] secret, RequestContext context) {
    context.respond(
        ClusterSecretResponse.newBuilder().setSecret(ByteString.copyFrom(secret)).build());
  }

  /** Whatever the outcome of the creation is, the request can be repeated. */
  private static void sendRefusal(ErrorDetail error, RequestContext context) {
    context.fail(
        ErrorCode.UNAVAILABLE,
        "the first MERGE without a key needs the metadata group: " + error.getMessage());
  }
}
