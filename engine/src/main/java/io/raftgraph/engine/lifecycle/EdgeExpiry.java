package io.raftgraph.engine.lifecycle;

import com.google.protobuf.TextFormat;
import io.raftgraph.engine.clock.ClusterClock;
import io.raftgraph.engine.metadata.MetadataStore;
import io.raftgraph.engine.mirror.Mirrors;
import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.runtime.RequestContext;
import io.raftgraph.engine.runtime.Setting;
import io.raftgraph.engine.shard.LeaderScope;
import io.raftgraph.engine.shard.Replicas;
import io.raftgraph.engine.shard.SystemValueCalls;
import io.raftgraph.graph.mutation.FieldChecks;
import io.raftgraph.graph.state.SystemValue;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.protocol.Errors;
import io.raftgraph.protocol.Limits;
import io.raftgraph.protocol.v1.EdgeTtl;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.ErrorDetail;
import io.raftgraph.protocol.v1.ListEdgeTtlsRequest;
import io.raftgraph.protocol.v1.ListEdgeTtlsResponse;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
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
  private static final String KEY_PREFIX = "edge-ttl/";
  private static final long MIN_TTL_MS = 1000;
  private static final long TIMEOUT_NS = TimeUnit.SECONDS.toNanos(5);

  private final EngineLoop loop;
  private final ClusterClock clock;
  private final MetadataStore metadata;

  private EdgeExpiry(EngineLoop loop, ClusterClock clock, MetadataStore metadata) {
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
    EdgeExpiry expiry = new EdgeExpiry(loop, clock, metadata);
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
    return decodeTtls(metadata.list(KEY_PREFIX));
  }

  /** Reads the policies linearizably. */
  void readTtls(Consumer<List<EdgeTtl>> onTtls, Consumer<ErrorDetail> onFailure) {
    SystemValueCalls.list(
        loop,
        loop.getTopology().getMetadataShard(),
        KEY_PREFIX,
        loop.getNowNs() + TIMEOUT_NS,
        values -> onTtls.accept(decodeTtls(values)),
        onFailure);
  }

  private void listTtls(RequestContext context) {
    readTtls(
        ttls -> context.respond(ListEdgeTtlsResponse.newBuilder().addAllTtls(ttls).build()),
        context::fail);
  }

  private void setTtl(EdgeTtl ttl, RequestContext context) {
    FieldChecks.checkRequiredText("label", Slice.of(ttl.getLabel()), Limits.MAX_LABEL_BYTES);
    if (ttl.getTtlMs() != 0 && ttl.getTtlMs() < MIN_TTL_MS) {
      throw FieldChecks.createInvalidError("ttl_ms", "must be 0 or at least " + MIN_TTL_MS);
    }
    if (ttl.getTtlMs() == 0 || ttl.getConfirmDeletes()) {
      storeTtl(ttl, context);
      return;
    }
    readTtls(
        ttls -> {
          if (ttls.stream()
              .anyMatch(
                  stored ->
                      stored.getLabel().equals(ttl.getLabel())
                          && stored.getTtlMs() <= ttl.getTtlMs())) {
            storeTtl(ttl, context);
          } else {
            storeTtlUnlessEdgesExceedIt(clock.getTimeMs(), ttl, context);
          }
        },
        context::fail);
  }

  private void storeTtlUnlessEdgesExceedIt(long nowMs, EdgeTtl ttl, RequestContext context) {
    ExpiredEdgeCount.Listener listener =
        (edgeCount, isExact) -> {
          if (edgeCount == 0) {
            storeTtl(ttl, context);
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
    new ExpiredEdgeCount(loop, ttl, nowMs, context, listener).start();
  }

  private void storeTtl(EdgeTtl ttl, RequestContext context) {
    Runnable onCommitted =
        () -> {
          LOG.info(
              "Set the TTL of edge label '{}': ttl_ms={}, confirm_deletes={}, principal='{}'",
              TextFormat.escapeBytes(ttl.getLabelBytes()),
              ttl.getTtlMs(),
              ttl.getConfirmDeletes(),
              context.getPrincipal());
          context.respond(ttl.toBuilder().clearConfirmDeletes().build());
        };
    byte[] value =
        ttl.getTtlMs() == 0 ? null : new WireWriter().writeLong(ttl.getTtlMs()).toByteArray();
    metadata.compareAndSet(
        KEY_PREFIX + ttl.getLabel(),
        SystemValueCalls.ANY_VERSION,
        value,
        onCommitted,
        context::fail);
  }

  private static List<EdgeTtl> decodeTtls(SortedMap<String, SystemValue> values) {
    List<EdgeTtl> ttls = new ArrayList<>();
    values.forEach(
        (key, value) ->
            ttls.add(
                EdgeTtl.newBuilder()
                    .setLabel(key.substring(KEY_PREFIX.length()))
                    .setTtlMs(new WireReader(value.bytes()).readLong())
                    .build()));
    return ttls;
  }
}
