package io.raftgraph.engine.lifecycle;

import com.google.protobuf.TextFormat;
import io.raftgraph.engine.clock.ClusterClock;
import io.raftgraph.engine.metadata.DeletionPolicy;
import io.raftgraph.engine.metadata.MetadataStore;
import io.raftgraph.engine.mirror.Mirrors;
import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.runtime.RequestContext;
import io.raftgraph.engine.runtime.Setting;
import io.raftgraph.engine.shard.LeaderScope;
import io.raftgraph.engine.shard.Replica;
import io.raftgraph.engine.shard.Replicas;
import io.raftgraph.engine.wire.MessageType;
import io.raftgraph.engine.wire.SystemKeys;
import io.raftgraph.graph.mutation.FieldChecks;
import io.raftgraph.graph.state.SystemValue;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.protocol.Errors;
import io.raftgraph.protocol.Limits;
import io.raftgraph.protocol.v1.EdgeTtl;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.ListEdgeTtlsRequest;
import io.raftgraph.protocol.v1.ListEdgeTtlsResponse;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;
import java.util.List;
import java.util.SortedMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** TTL policies by edge label, which the metadata group stores, and their endpoints. */
public final class EdgeExpiry {
  static final Setting<Integer> LOOP_RATE =
      Setting.ofCount(
          "expiry.loop.rate",
          5_000,
          "The most edges per second that TTLs delete in the shards that one event loop leads.");

  public static final List<Setting<?>> SETTINGS = List.of(LOOP_RATE);

  private static final Logger LOG = LoggerFactory.getLogger(EdgeExpiry.class);
  private static final long MIN_TTL_MS = 1000;

  private final EngineLoop loop;
  private final ClusterClock clock;
  private final MetadataStore metadata;
  private final DeletionPolicy policy;

  private EdgeExpiry(
      EngineLoop loop, Replicas replicas, ClusterClock clock, MetadataStore metadata) {
    policy =
        new DeletionPolicy(
            loop, replicas, metadata, SystemKeys.EDGE_TTL_PREFIX, MessageType.INVALIDATE_TTLS);
    this.loop = loop;
    this.clock = clock;
    this.metadata = metadata;
  }

  public static void install(
      EngineLoop loop,
      Replicas replicas,
      ClusterClock clock,
      MetadataStore metadata,
      Mirrors mirrors) {
    EdgeExpiry expiry = new EdgeExpiry(loop, replicas, clock, metadata);
    ExpiryPacer pacer = new ExpiryPacer(loop);
    var _ =
        new LeaderScope<>(
            replicas,
            leader -> ExpirySweep.start(leader, clock, pacer, expiry, mirrors),
            ExpirySweep::close);
    ExpiredEdgeCount.install(replicas);
    loop.getEndpoints().register(EdgeTtl.class, expiry::setTtl);
    loop.getEndpoints()
        .register(ListEdgeTtlsRequest.class, (_, context) -> expiry.listTtls(context));
  }

  /** Returns the policies in this node's cache, which may lag. */
  List<EdgeTtl> getCachedTtls() {
    return decodeTtls(metadata.list(SystemKeys.EDGE_TTL_PREFIX));
  }

  /** See {@link DeletionPolicy#confirmValues}. */
  void confirmTtls(Replica leader, Consumer<List<EdgeTtl>> onConfirmed, Runnable onUnconfirmed) {
    policy.confirmValues(leader, values -> onConfirmed.accept(decodeTtls(values)), onUnconfirmed);
  }

  private void listTtls(RequestContext context) {
    policy.readValues(
        values ->
            context.respond(
                ListEdgeTtlsResponse.newBuilder().addAllTtls(decodeTtls(values)).build()),
        context::fail);
  }

  private void setTtl(EdgeTtl ttl, RequestContext context) {
    FieldChecks.checkRequiredText("label", Slice.of(ttl.getLabel()), Limits.MAX_LABEL_BYTES);
    if (ttl.getTtlMs() != 0 && ttl.getTtlMs() < MIN_TTL_MS) {
      throw FieldChecks.createInvalidError("ttl_ms", "must be 0 or at least " + MIN_TTL_MS);
    }
    policy.readValues(
        values -> {
          SystemValue previous = values.get(SystemKeys.EDGE_TTL_PREFIX + ttl.getLabel());
          long previousTtlMs = decodeTtlMs(previous);
          if (ttl.getTtlMs() == 0
              || ttl.getConfirmDeletes()
              || (previousTtlMs != 0 && previousTtlMs <= ttl.getTtlMs())) {
            storeTtl(previous, ttl, context);
          } else {
            storeTtlUnlessEdgesExceedIt(previous, ttl, context);
          }
        },
        context::fail);
  }

  private void storeTtlUnlessEdgesExceedIt(
      @Nullable SystemValue previous, EdgeTtl ttl, RequestContext context) {
    ExpiredEdgeCount.Listener listener =
        (edgeCount, isExact) -> {
          if (edgeCount == 0) {
            storeTtl(previous, ttl, context);
            return;
          }
          context.fail(
              Errors.createDetail(
                  ErrorCode.CONDITION_FAILED,
                  "ttl_ms %d (%s) would delete %s%d stored %s at once, so the TTL was not set; check its unit and the edges' timestamp_ms, or repeat with confirm_deletes (--confirm-deletes)"
                      .formatted(
                          ttl.getTtlMs(),
                          Setting.formatDuration(ttl.getTtlMs()),
                          isExact ? "" : "at least ",
                          edgeCount,
                          edgeCount == 1 ? "edge" : "edges")));
        };
    new ExpiredEdgeCount(loop, ttl, clock.getTimeMs(), context, listener).start();
  }

  /** A removal is stored as a TTL of 0, so that the version of a key never repeats. */
  private void storeTtl(@Nullable SystemValue previous, EdgeTtl ttl, RequestContext context) {
    Runnable onCommitted =
        () ->
            LOG.info(
                "Set the TTL of edge label '{}': ttl_ms={}, confirm_deletes={}, principal='{}'",
                TextFormat.escapeBytes(ttl.getLabelBytes()),
                ttl.getTtlMs(),
                ttl.getConfirmDeletes(),
                context.getPrincipal());
    policy.storeValue(
        SystemKeys.EDGE_TTL_PREFIX + ttl.getLabel(),
        previous,
        new WireWriter().writeLong(ttl.getTtlMs()).toByteArray(),
        onCommitted,
        () -> context.respond(ttl.toBuilder().clearConfirmDeletes().build()),
        context);
  }

  public static List<EdgeTtl> decodeTtls(SortedMap<String, SystemValue> values) {
    return values.entrySet().stream()
        .map(
            entry ->
                EdgeTtl.newBuilder()
                    .setLabel(entry.getKey().substring(SystemKeys.EDGE_TTL_PREFIX.length()))
                    .setTtlMs(decodeTtlMs(entry.getValue()))
                    .build())
        .filter(ttl -> ttl.getTtlMs() != 0)
        .toList();
  }

  private static long decodeTtlMs(@Nullable SystemValue value) {
    return value == null ? 0 : new WireReader(value.bytes()).readLong();
  }
}
