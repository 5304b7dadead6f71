package io.raftgraph.engine.retention;

import io.raftgraph.engine.metadata.MetadataStore;
import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.runtime.RequestContext;
import io.raftgraph.engine.runtime.Settings;
import io.raftgraph.graph.state.SystemValue;
import io.raftgraph.protocol.Errors;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.RetentionPolicy;
import io.raftgraph.protocol.v1.UpdateRetentionRequest;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/** One loop's view of the cluster's retention policy: the node settings and their live override. */
public final class RetentionPolicies {
  private static final String KEY = "retention/policy";

  private final Settings settings;
  private final MetadataStore metadata;

  RetentionPolicies(EngineLoop loop, MetadataStore metadata) {
    settings = loop.getSettings();
    this.metadata = metadata;
    loop.getEndpoints().register(UpdateRetentionRequest.class, this::update);
  }

  public RetentionPolicy getPolicy() {
    return applyOverride(decode(metadata.get(KEY)));
  }

  /** Returns false while an override, which may be longer than the settings, could be unknown. */
  boolean isLoaded() {
    return metadata.isLoaded();
  }

  private RetentionPolicy applyOverride(RetentionPolicy override) {
    return RetentionPolicy.newBuilder()
        .setTimeMs(settings.get(RetentionSettings.TIME).toMillis())
        .setSizeBytes(settings.get(RetentionSettings.SIZE))
        .mergeFrom(override)
        .build();
  }

  private static RetentionPolicy decode(@Nullable SystemValue value) {
    return value == null
        ? RetentionPolicy.getDefaultInstance()
        : new WireReader(value.bytes()).readMessage(RetentionPolicy.parser());
  }

  private void update(UpdateRetentionRequest request, RequestContext context) {
    if (request.getPolicy().getTimeMs() < 0 || request.getPolicy().getSizeBytes() < 0) {
      context.fail(ErrorCode.INVALID_ARGUMENT, "time_ms and size_bytes must be less than 2^63");
      return;
    }
    if (!request.getReset() && request.getPolicy().equals(RetentionPolicy.getDefaultInstance())) {
      context.respond(getPolicy());
      return;
    }
    SystemValue stored = metadata.get(KEY);
    RetentionPolicy override =
        decode(request.getReset() ? null : stored).toBuilder()
            .mergeFrom(request.getPolicy())
            .build();
    metadata.compareAndSet(
        KEY,
        stored == null ? 0 : stored.version(),
        new WireWriter().writeMessage(override).toByteArray(),
        () -> context.respond(applyOverride(override)),
        error ->
            context.fail(
                error.getCode() == ErrorCode.CONDITION_FAILED
                    ? Errors.createDetail(
                        ErrorCode.UNAVAILABLE, "the policy changed concurrently; retry")
                    : error));
  }
}
