package io.raftgraph.engine.retention;

import io.raftgraph.engine.metadata.DeletionPolicy;
import io.raftgraph.engine.metadata.MetadataStore;
import io.raftgraph.engine.metadata.SuspendedRetention;
import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.runtime.RequestContext;
import io.raftgraph.engine.runtime.Settings;
import io.raftgraph.engine.shard.Replica;
import io.raftgraph.engine.shard.Replicas;
import io.raftgraph.engine.wire.MessageType;
import io.raftgraph.engine.wire.SystemKeys;
import io.raftgraph.graph.state.SystemValue;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.RetentionPolicy;
import io.raftgraph.protocol.v1.UpdateRetentionRequest;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One loop's view of the cluster's retention policy: the node settings and their live override. */
public final class RetentionPolicies {
  private static final RetentionPolicy SUSPENDED_POLICY =
      RetentionPolicy.newBuilder()
          .setTimeMs(TimeUnit.DAYS.toMillis(36_500))
          .setSizeBytes(RetentionSettings.AUTO)
          .build();

  private final Settings settings;
  private final MetadataStore metadata;
  private final DeletionPolicy storedPolicy;

  RetentionPolicies(EngineLoop loop, Replicas replicas, MetadataStore metadata) {
    storedPolicy =
        new DeletionPolicy(
            loop,
            replicas,
            metadata,
            SystemKeys.RETENTION_POLICY,
            MessageType.INVALIDATE_RETENTION_POLICY);
    settings = loop.getSettings();
    this.metadata = metadata;
    loop.getEndpoints().register(UpdateRetentionRequest.class, this::update);
  }

  /** Returns the policy in this node's cache, which may lag. */
  public RetentionPolicy getPolicy() {
    return resolvePolicy(metadata.get(SystemKeys.RETENTION_POLICY));
  }

  /**
   * Returns the size to which {@code policy} limits a log of {@code logBytes}. A suspension never
   * lowers a limit. The lost history may have had any size, so it sets none until the fullest disk
   * of the shard, on which its share is {@code spareBytes}, is nearly full.
   */
  long selectSizeBytes(RetentionPolicy policy, long autoSizeBytes, long logBytes, long spareBytes) {
    SystemValue stored = metadata.get(SystemKeys.RETENTION_POLICY);
    if (SuspendedRetention.isSuspended(stored)) {
      return spareBytes > logBytes / 16
          ? Long.MAX_VALUE
          : Math.max(autoSizeBytes, applyOverride(decode(stored)).getSizeBytes());
    }
    return policy.getSizeBytes() == RetentionSettings.AUTO ? autoSizeBytes : policy.getSizeBytes();
  }

  /** See {@link DeletionPolicy#confirmValues}. */
  void confirmPolicy(
      Replica leader, Consumer<RetentionPolicy> onConfirmed, Runnable onUnconfirmed) {
    storedPolicy.confirmValues(
        leader,
        values -> onConfirmed.accept(resolvePolicy(values.get(SystemKeys.RETENTION_POLICY))),
        onUnconfirmed);
  }

  private RetentionPolicy resolvePolicy(@Nullable SystemValue stored) {
    return SuspendedRetention.isSuspended(stored)
        ? SUSPENDED_POLICY
        : applyOverride(decode(stored));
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
    storedPolicy.readValues(
        values -> replaceOverride(values.get(SystemKeys.RETENTION_POLICY), request, context),
        context::fail);
  }

  private void replaceOverride(
      @Nullable SystemValue stored, UpdateRetentionRequest request, RequestContext context) {
    if (!request.getReset() && request.getPolicy().equals(RetentionPolicy.getDefaultInstance())) {
      context.respond(resolvePolicy(stored));
      return;
    }
    RetentionPolicy override =
        decode(request.getReset() ? null : stored).toBuilder()
            .mergeFrom(request.getPolicy())
            .build();
    storedPolicy.storeValue(
        SystemKeys.RETENTION_POLICY,
        stored,
        new WireWriter().writeMessage(override).toByteArray(),
        () -> {},
        () -> context.respond(applyOverride(override)),
        context);
  }
}
