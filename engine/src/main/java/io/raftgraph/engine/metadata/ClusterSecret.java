package io.raftgraph.engine.metadata;

import com.google.common.hash.Hashing;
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
import io.raftgraph.protocol.v1.GetImportSecretRequest;
import io.raftgraph.protocol.v1.GetImportSecretResponse;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Serves the secret with which keys are derived from property values, so that a key confirms no
 * guess of them. Its first user creates it in the metadata group, and it never changes. A client
 * gets only the secret of imports, which does not reveal this one.
 */
record ClusterSecret(EngineLoop loop, MetadataStore store) {
  private static final int FEATURE_LEVEL = 2;
  private static final int SECRET_BYTES = 32;
  private static final long TIMEOUT_NS = TimeUnit.SECONDS.toNanos(5);

  void register() {
    loop.getEndpoints()
        .register(
            ClusterSecretRequest.class,
            (request, context) ->
                loadSecret(
                    request.getCandidate()::toByteArray,
                    secret -> sendSecret(secret, context),
                    context));
    loop.getEndpoints()
        .register(
            GetImportSecretRequest.class,
            (_, context) ->
                loadSecret(
                    this::createCandidate, secret -> sendImportSecret(secret, context), context));
  }

  private byte[] createCandidate() {
    byte[] candidate = new byte[SECRET_BYTES];
    loop.getNode().getPlatform().createSecureRandom().nextBytes(candidate);
    return candidate;
  }

  private void loadSecret(
      Supplier<byte[]> candidates, Consumer<byte[]> consumer, RequestContext context) {
    SystemValue cached = store.get(SystemKeys.CLUSTER_SECRET);
    if (cached != null) {
      consumer.accept(cached.bytes());
    } else if (loop.getTopology().getFeatureLevel() < FEATURE_LEVEL) {
      consumer.accept(new byte[0]);
    } else {
      byte[] candidate = candidates.get();
      store.compareAndSet(
          SystemKeys.CLUSTER_SECRET,
          0,
          candidate,
          () -> consumer.accept(candidate),
          error -> {
            if (error.getCode() == ErrorCode.CONDITION_FAILED) {
              readStoredSecret(consumer, context);
            } else {
              sendRefusal(error, context);
            }
          });
    }
  }

  private void readStoredSecret(Consumer<byte[]> consumer, RequestContext context) {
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
            consumer.accept(stored.bytes());
          }
        },
        error -> sendRefusal(error, context));
  }

  private static void sendImportSecret(byte[] secret, RequestContext context) {
    byte[] derived =
        secret.length == 0
            ? secret
            : Hashing.hmacSha256(secret).hashUnencodedChars("import").asBytes();
    context.respond(
        GetImportSecretResponse.newBuilder().setSecret(ByteString.copyFrom(derived)).build());
  }

  private static void sendSecret(byte[] secret, RequestContext context) {
    context.respond(
        ClusterSecretResponse.newBuilder().setSecret(ByteString.copyFrom(secret)).build());
  }

  /** Whatever the outcome of the creation is, the request can be repeated. */
  private static void sendRefusal(ErrorDetail error, RequestContext context) {
    context.fail(
        ErrorCode.UNAVAILABLE,
        "the first MERGE or import without a key needs the metadata group: " + error.getMessage());
  }
}
