package io.raftgraph.engine.query;

import com.google.protobuf.Internal;
import com.google.protobuf.Message;
import com.google.protobuf.WireFormat;
import io.raftgraph.engine.query.execution.QueryPlan;
import io.raftgraph.engine.query.index.PlannedRead;
import io.raftgraph.engine.query.index.PreparedQuery;
import io.raftgraph.engine.query.index.ReadDispatcher;
import io.raftgraph.engine.query.request.StepValidator;
import io.raftgraph.engine.runtime.Endpoints;
import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.engine.runtime.RequestContext;
import io.raftgraph.graph.store.Slice;
import io.raftgraph.graph.traversal.TimeWindow;
import io.raftgraph.protocol.v1.Step;
import io.raftgraph.protocol.v1.TraverseRequest;
import io.raftgraph.protocol.v1.VertexId;
import io.raftgraph.protocol.wire.MalformedDataException;
import io.raftgraph.protocol.wire.WireReader;
import io.raftgraph.protocol.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Starts one loop's requests of one type. Applications repeat a few requests with changing start
 * vertices, windows and timeouts. So it caches plans by the other bytes, and does not decode such a
 * request again.
 */
final class PlanCache<T extends Message> implements Endpoints.EncodedHandler {

  private static final int CACHE_SLOT_COUNT = 256;
  private static final int MAX_KEY_BYTES = 512;
  private static final int START_TAG =
      (TraverseRequest.START_FIELD_NUMBER << 3) | WireFormat.WIRETYPE_LENGTH_DELIMITED;
  private static final int TIMEOUT_TAG = TraverseRequest.TIMEOUT_MS_FIELD_NUMBER << 3;

  private static final int STEP_TAG =
      (TraverseRequest.STEPS_FIELD_NUMBER << 3) | WireFormat.WIRETYPE_LENGTH_DELIMITED;
  private static final int FROM_TAG = Step.FROM_MS_FIELD_NUMBER << 3;
  private static final int TO_TAG = Step.TO_MS_FIELD_NUMBER << 3;

  private record CacheEntry(Slice key, PreparedQuery query) {}

  private final EngineLoop loop;
  private final ReadDispatcher dispatcher;
  private final Class<T> requestType;
  private final Function<T, QueryPlan> planner;
  private final int typeNumber;
  private final @Nullable CacheEntry[] cache = new CacheEntry[CACHE_SLOT_COUNT];
  private final WireReader input = new WireReader();
  private final WireReader stepInput = new WireReader();
  private final WireWriter keyBuffer = new WireWriter();

  // The parts of the last encoded request.
  private final Slice encodedRequest = new Slice();
  private final Slice start = new Slice();
  private final Slice key = new Slice();
  private final List<TimeWindow> windows = new ArrayList<>();
  private boolean hasWindow;
  private int timeoutMs;

  private PlanCache(
      EngineLoop loop,
      ReadDispatcher dispatcher,
      Class<T> requestType,
      Function<T, QueryPlan> planner) {
    this.loop = loop;
    this.dispatcher = dispatcher;
    this.requestType = requestType;
    this.planner = planner;
    this.typeNumber = dispatcher.addRequestType(Internal.getDefaultInstance(requestType), this);
  }

  /**
   * Serves {@code requestType}, which must number {@code start}, its step and {@code timeout_ms} as
   * a traversal does.
   */
  static <T extends Message> void register(
      EngineLoop loop,
      ReadDispatcher dispatcher,
      Class<T> requestType,
      Function<T, QueryPlan> planner) {
    GuardedEndpoints.register(
        loop, requestType, new PlanCache<>(loop, dispatcher, requestType, planner));
  }

  @Override
  public void handleRequest(
      byte[] bytes, int offset, int length, Endpoints.Decoder decoder, RequestContext context) {
    encodedRequest.wrap(bytes, offset, length);
    boolean hasKey = splitRequest(input.wrap(bytes, offset, length));
    CacheEntry entry = hasKey ? cache[getSlot()] : null;
    if (entry != null && entry.key.equals(key)) {
      dispatcher.startRead(
          new PlannedRead(
              entry.query,
              entry.query.getShardPlan().getOptions().withTimeout(timeoutMs),
              List.of(start.copy()),
              hasWindow ? List.copyOf(windows) : List.of(),
              context,
              loop.getNowNs()),
          typeNumber,
          encodedRequest);
    } else {
      startNewPlan(
          planner.apply(requestType.cast(decoder.decodeRequest(bytes, offset, length))),
          hasKey,
          context);
    }
  }

  private void startNewPlan(QueryPlan plan, boolean hasKey, RequestContext context) {
    PreparedQuery query = new PreparedQuery(plan);
    if (hasKey && plan.isReusable()) {
      cache[getSlot()] = new CacheEntry(key.copy(), query);
    }
    List<Slice> startIds = new ArrayList<>(plan.getStartVertices().size());
    for (VertexId vertex : plan.getStartVertices()) {
      startIds.add(Slice.of(vertex.toByteArray()));
    }
    dispatcher.startRead(
        new PlannedRead(query, plan.getOptions(), startIds, List.of(), context, loop.getNowNs()),
        typeNumber,
        encodedRequest);
  }

  private int getSlot() {
    return key.hashCode() & (CACHE_SLOT_COUNT - 1);
  }

  /**
   * Returns false unless {@code request} begins with its only, plain start vertex, and has timeouts
   * only at its end.
   */
  private boolean splitRequest(WireReader request) {
    try {
      if (request.remaining() > MAX_KEY_BYTES
          || request.readVarint32() != START_TAG
          || !isPlainVertexId(start.readDelimited(request))) {
        return false;
      }
      keyBuffer.clear();
      windows.clear();
      hasWindow = false;
      while (request.hasRemaining() && request.array()[request.position()] != TIMEOUT_TAG) {
        if (!splitField(request)) {
          return false;
        }
      }
      key.wrap(keyBuffer);
      timeoutMs = 0;
      while (request.hasRemaining()) {
        if (request.readByte() != TIMEOUT_TAG) {
          return false;
        }
        timeoutMs = (int) request.readVarint();
      }
      return true;
    } catch (MalformedDataException _) {
      // Decoding reports it.
      return false;
    }
  }

  /** Adds the next field of {@code request} to the key, or returns false if it prevents caching. */
  private boolean splitField(WireReader request) {
    int offset = request.position();
    int tag = request.readVarint32();
    if (tag != STEP_TAG) {
      request.skipField(tag);
      keyBuffer.writeRaw(request.array(), offset, request.position() - offset);
      return tag != TIMEOUT_TAG && tag != START_TAG;
    }
    int length = request.readVarint32();
    TimeWindow window = splitStep(stepInput.wrap(request.array(), request.skip(length), length));
    windows.add(window);
    // Several occurrences of a search's only step would be merged.
    return StepValidator.isValidInAnyStep(window)
        && (windows.size() == 1 || requestType == TraverseRequest.class);
  }

  /** Adds {@code step} to the key, with the tags of its window but not their values. */
  private TimeWindow splitStep(WireReader step) {
    long fromMs = TimeWindow.UNBOUNDED.fromMs();
    long toMs = TimeWindow.UNBOUNDED.toMs();
    int keyOffset = keyBuffer.writeByte(STEP_TAG).beginDelimited();
    int copiedEnd = step.position();
    while (step.hasRemaining()) {
      int tag = step.readVarint32();
      if (tag != FROM_TAG && tag != TO_TAG) {
        step.skipField(tag);
        continue;
      }
      keyBuffer.writeRaw(step.array(), copiedEnd, step.position() - copiedEnd);
      if (tag == FROM_TAG) {
        fromMs = step.readVarint();
      } else {
        toMs = step.readVarint();
      }
      copiedEnd = step.position();
      hasWindow = true;
    }
    keyBuffer
        .writeRaw(step.array(), copiedEnd, step.position() - copiedEnd)
        .endDelimited(keyOffset);
    return new TimeWindow(fromMs, toMs);
  }

  /**
   * Returns whether {@code id} is a label and a key of 1 to 127 ASCII characters, and so valid and
   * canonical.
   */
  private static boolean isPlainVertexId(Slice id) {
    int keyOffset = skipAsciiField(id, id.offset(), VertexId.LABEL_FIELD_NUMBER);
    return keyOffset > 0 && skipAsciiField(id, keyOffset, VertexId.KEY_FIELD_NUMBER) == id.end();
  }

  /** Returns the offset after the field at {@code offset}, or -1. */
  private static int skipAsciiField(Slice message, int offset, int fieldNumber) {
    byte[] array = message.array();
    if (offset + 2 > message.end()
        || array[offset] != ((fieldNumber << 3) | WireFormat.WIRETYPE_LENGTH_DELIMITED)) {
      return -1;
    }
    int end = offset + 2 + array[offset + 1];
    int bits = end > offset + 2 && end <= message.end() ? 0 : -1;
    for (int index = offset + 2; bits >= 0 && index < end; index++) {
      bits = array[index];
    }
    return bits < 0 ? -1 : end;
  }
}
