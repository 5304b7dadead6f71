package io.raftgraph.engine.lifecycle;

import io.raftgraph.engine.metadata.MetadataStore;
import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.runtime.RequestContext;
import io.raftgraph.engine.runtime.Setting;
import io.raftgraph.engine.shard.LeaderScope;
import io.raftgraph.engine.shard.SystemValueCalls;
import io.raftgraph.graph.mutation.FieldChecks;
import io.raftgraph.graph.state.SystemValue;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.protocol.Limits;
import io.raftgraph.protocol.v1.EdgeTtl;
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

/** TTL policies by edge label, which the metadata group stores, and their endpoints. */
public final class EdgeExpiry {
  static final Setting<Integer> LOOP_RATE =
      Setting.ofCount(
          "expiry.loop.rate",
          5_000,
          "The most edges per second that TTLs delete in the shards that one event loop leads.");

  public static final List<Setting<?>> SETTINGS = List.of(LOOP_RATE);

  private static final String KEY_PREFIX = "edge-ttl/";
  private static final long MIN_TTL_MS = 1000;
  private static final long TIMEOUT_NS = TimeUnit.SECONDS.toNanos(5);

  private EdgeExpiry() {}

  /** Requires {@link Mirrors}. */
  public static void install(EngineLoop loop) {
    ExpiryPacer pacer = new ExpiryPacer(loop);
    var _ = new LeaderScope<>(loop, leader -> ExpirySweep.start(leader, pacer), ExpirySweep::close);
    loop.getEndpoints().register(EdgeTtl.class, (ttl, context) -> setTtl(loop, ttl, context));
    loop.getEndpoints()
        .register(ListEdgeTtlsRequest.class, (_, context) -> listTtls(loop, context));
  }

  /** Returns the policies in this node's cache, which may lag. */
  static List<EdgeTtl> getCachedTtls(EngineLoop loop) {
    return decodeTtls(loop.getServices().get(MetadataStore.class).list(KEY_PREFIX));
  }

  /** Reads the policies linearizably. */
  static void readTtls(
      EngineLoop loop, Consumer<List<EdgeTtl>> onTtls, Consumer<ErrorDetail> onFailure) {
    SystemValueCalls.list(
        loop,
        loop.getTopology().getMetadataShard(),
        KEY_PREFIX,
        loop.getNowNs() + TIMEOUT_NS,
        values -> onTtls.accept(decodeTtls(values)),
        onFailure);
  }

  private static void listTtls(EngineLoop loop, RequestContext context) {
    readTtls(
        loop,
        ttls -> context.respond(ListEdgeTtlsResponse.newBuilder().addAllTtls(ttls).build()),
        context::fail);
  }

  private static void setTtl(EngineLoop loop, EdgeTtl ttl, RequestContext context) {
    FieldChecks.checkRequiredText("label", Slice.of(ttl.getLabel()), Limits.MAX_LABEL_BYTES);
    if (ttl.getTtlMs() != 0 && ttl.getTtlMs() < MIN_TTL_MS) {
      throw FieldChecks.createInvalidError("ttl_ms", "must be 0 or at least " + MIN_TTL_MS);
    }
    byte[] value =
        ttl.getTtlMs() == 0 ? null : new WireWriter().writeLong(ttl.getTtlMs()).toByteArray();
    loop.getServices()
        .get(MetadataStore.class)
        .compareAndSet(
            KEY_PREFIX + ttl.getLabel(),
            SystemValueCalls.ANY_VERSION,
            value,
            () -> context.respond(ttl),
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
