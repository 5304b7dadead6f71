package io.raftgraph.engine.lifecycle;

import com.google.protobuf.ByteString;
import io.raftgraph.engine.runtime.Caller;
import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.runtime.RequestContext;
import io.raftgraph.engine.runtime.ShardCall;
import io.raftgraph.engine.shard.LeaderCalls;
import io.raftgraph.engine.shard.Replica;
import io.raftgraph.engine.shard.Replicas;
import io.raftgraph.engine.shard.TaskGuard;
import io.raftgraph.engine.shard.Waiter;
import io.raftgraph.engine.wire.MessageType;
import io.raftgraph.graph.mutation.FieldChecks;
import io.raftgraph.graph.store.EdgeDirection;
import io.raftgraph.graph.store.PropertyReader;
import io.raftgraph.graph.store.RowCursor;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.protocol.Limits;
import io.raftgraph.protocol.v1.ErrorCode;
import io.raftgraph.protocol.v1.KeySelector;
import io.raftgraph.protocol.v1.Property;
import io.raftgraph.protocol.v1.SearchEdgesRequest;
import io.raftgraph.protocol.v1.SearchEdgesResponse;
import io.raftgraph.protocol.wire.MalformedDataException;
import java.util.Arrays;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Serves one {@link SearchEdgesRequest} on the shard's leader, one slice per cycle. The duration of
 * a page depends neither on the size of the shard nor on the number of concurrent pages.
 */
public final class EdgeSearchPage {
  private static final long CALL_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(5);

  /** Well below the time after which a call is sent again. */
  private static final long PAGE_DURATION_NS = TimeUnit.MILLISECONDS.toNanos(200);

  private static final int KEY_SELECTOR_FEATURE_LEVEL = 2;
  private static final int MAX_NAME_COUNT = 1024;
  private static final int ROW_OVERHEAD_BYTES = 64;
  private static final int MAX_SLICE_BYTES = 16 << 10;

  private final Replica leader;
  private final long term;
  private final Caller caller;
  private final Slice label;
  private final Set<Slice> names;
  private final Predicate<Slice> keyFilter;
  private final long endNs;
  private final PropertyReader property = new PropertyReader();
  private final SearchEdgesResponse.Builder response = SearchEdgesResponse.newBuilder();
  private byte[] position;

  private EdgeSearchPage(Replica leader, Caller caller, SearchEdgesRequest request) {
    this.leader = leader;
    this.caller = caller;
    term = leader.getTerm();
    label = Slice.of(request.getLabel());
    names = request.getPropertiesList().stream().map(Slice::of).collect(Collectors.toSet());
    keyFilter = request.hasKeys() ? createKeyFilter(request.getKeys()) : _ -> true;
    position = request.getPosition().toByteArray();
    endNs = leader.getLoop().getNowNs() + PAGE_DURATION_NS;
  }

  public static void install(EngineLoop loop, Replicas replicas) {
    loop.getEndpoints()
        .register(
            SearchEdgesRequest.class, (request, context) -> forwardRequest(loop, request, context));
    LeaderCalls.register(
        replicas,
        MessageType.SEARCH_EDGES,
        (leader, caller, input) -> {
          var page =
              new EdgeSearchPage(leader, caller, input.readMessage(SearchEdgesRequest.parser()));
          leader.awaitLeaderRead(Waiter.of(page::runSlice, caller::redirect));
        });
  }

  private static void forwardRequest(
      EngineLoop loop, SearchEdgesRequest request, RequestContext context) {
    FieldChecks.checkRequiredText("label", Slice.of(request.getLabel()), Limits.MAX_LABEL_BYTES);
    if (request.getPropertiesCount() > MAX_NAME_COUNT) {
      throw FieldChecks.createInvalidError(
          "properties", "must have at most " + MAX_NAME_COUNT + " names");
    }
    if (request.hasKeys() && loop.getTopology().getFeatureLevel() < KEY_SELECTOR_FEATURE_LEVEL) {
      throw FieldChecks.createInvalidError(
          "keys", "needs feature level " + KEY_SELECTOR_FEATURE_LEVEL);
    }
    ShardCall call =
        ShardCall.of(
            output -> output.writeMessage(request),
            reply -> context.respond(reply.readMessage(SearchEdgesResponse.parser())),
            context::fail);
    int shard = loop.getTopology().checkShard(request.getShard());
    loop.getCalls()
        .callLeader(shard, MessageType.SEARCH_EDGES, loop.getNowNs() + CALL_TIMEOUT_NS, call);
  }

  private static Predicate<Slice> createKeyFilter(KeySelector keys) {
    byte[] prefix = keys.getPrefixBytes().toByteArray();
    byte[] excludedPrefix = keys.getExcludedPrefixBytes().toByteArray();
    return key ->
        (keys.hasLength() && key.length() == keys.getLength())
            || (keys.hasPrefix() && hasPrefix(key, prefix) && !hasPrefix(key, excludedPrefix));
  }

  private static boolean hasPrefix(Slice key, byte[] prefix) {
    return key.length() >= prefix.length
        && Arrays.equals(
            key.array(), key.offset(), key.offset() + prefix.length, prefix, 0, prefix.length);
  }

  private void runSlice() {
    if (leader.isLeader() && leader.getTerm() == term) {
      new TaskGuard(leader, "a search for edges").runStep(this::searchSlice, caller);
    } else {
      caller.redirect();
    }
  }

  private void searchSlice() {
    RowCursor row;
    try {
      row =
          new RowCursor(
              leader.getState().getGraph(),
              position,
              list -> list.direction() == EdgeDirection.OUT && list.label().equals(label));
    } catch (MalformedDataException _) {
      caller.fail(ErrorCode.INVALID_ARGUMENT, "position must be the next_position of a response");
      return;
    }
    boolean hasRow = true;
    for (int byteCount = 0; byteCount < MAX_SLICE_BYTES && hasRow && !hasMatch(); ) {
      hasRow = row.next();
      byteCount +=
          ROW_OVERHEAD_BYTES
              + (hasRow && !row.isVertex() && keyFilter.test(row.key()) ? readEdge(row) : 0);
    }
    position = hasRow ? row.getPosition() : new byte[0];
    if (hasRow && !hasMatch() && leader.getLoop().getNowNs() < endNs) {
      leader.getLoop().runNextCycle(this::runSlice);
    } else {
      caller.reply().writeMessage(response.setNextPosition(ByteString.copyFrom(position)).build());
    }
  }

  /** Returns the length of the edge's properties. */
  private int readEdge(RowCursor row) {
    response.setHasEdges(true);
    Slice properties = row.properties();
    for (property.wrap(properties); property.next(); ) {
      if (names.contains(property.name())) {
        response.addProperties(property.encoded().parseMessage(Property.parser()));
      }
    }
    return properties.length();
  }

  private boolean hasMatch() {
    return names.isEmpty() ? response.getHasEdges() : response.getPropertiesCount() > 0;
  }
}
