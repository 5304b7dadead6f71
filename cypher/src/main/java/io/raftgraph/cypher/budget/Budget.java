package io.raftgraph.cypher.budget;

import static io.raftgraph.cypher.value.Null.NULL;

import io.raftgraph.cypher.error.CypherException;
import io.raftgraph.cypher.error.ErrorKind;
import io.raftgraph.cypher.value.Edge;
import io.raftgraph.cypher.value.EdgeId;
import io.raftgraph.cypher.value.GraphPath;
import io.raftgraph.cypher.value.ValueType;
import io.raftgraph.cypher.value.Values;
import io.raftgraph.cypher.value.VertexId;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * What one statement has consumed. The statement's thread owns it; only {@link #cancel} may be
 * called by another.
 */
public final class Budget {
  /** Bounds the recursion of every function that walks a value. */
  public static final int MAX_VALUE_DEPTH = 64;

  private static final int STEPS_PER_CHECK = 256;
  private static final int CHARACTERS_PER_STEP = 16;
  private static final long TIME_SLICE_NS = 1_000_000;
  private static final int OBJECT_BYTES = 24;
  private static final int MAX_LATIN1_CHARACTER = 0xFF;

  /** Lists of these sizes are remembered. The upper bound limits what the cache keeps alive. */
  private static final int MIN_CACHED_BYTES = 512;

  private static final int MAX_CACHED_BYTES = 256 << 10;
  private static final int CACHED_LIST_COUNT = 8;

  private record ListSize(List<?> list, int length, long bytes) {}

  /** Every row of a subquery holds the lists of the outer row, and each operator charges them. */
  private final @Nullable ListSize[] listSizes = new ListSize[CACHED_LIST_COUNT];

  private int nextListSizeIndex;
  private String lastLongText = "";
  private long lastLongTextBytes;
  private final Limits limits;
  private final LongSupplier clockNs;
  private final Runnable onTimeSliceEnd;
  private final LongUnaryOperator reserveMemory;
  private final long startNs;
  private long reservedBytes;
  private long totalStepCount;
  private long sliceStartNs;
  private long stepsUntilCheck;
  private long retainedBytes;
  private long temporaryBytes;
  private long edgesExamined;
  private long verticesScanned;
  private BooleanSupplier reclaimMemory = () -> false;
  private boolean isReclaiming;
  private volatile boolean cancelled;

  /**
   * Starts the timeout. {@code onTimeSliceEnd} runs on the statement's thread about once per
   * millisecond, and may yield or park it to give other statements priority.
   */
  public Budget(Limits limits, LongSupplier clockNs, Runnable onTimeSliceEnd) {
    this(limits, clockNs, onTimeSliceEnd, _ -> Long.MAX_VALUE);
  }

  /**
   * {@code reserveMemory} is called with the statement's size whenever that exceeds its last
   * result. It may throw, so that all statements together stay within a limit.
   */
  public Budget(
      Limits limits,
      LongSupplier clockNs,
      Runnable onTimeSliceEnd,
      LongUnaryOperator reserveMemory) {
    this.reserveMemory = reserveMemory;
    this.limits = limits;
    this.clockNs = clockNs;
    this.onTimeSliceEnd = onTimeSliceEnd;
    startNs = clockNs.getAsLong();
    sliceStartNs = startNs;
  }

  public void cancel() {
    cancelled = true;
  }

  public boolean isCancelled() {
    return cancelled;
  }

  /** Counts work. Every loop whose length depends on data calls this. */
  public void countSteps(long stepCount) {
    totalStepCount += stepCount;
    stepsUntilCheck -= stepCount;
    if (stepsUntilCheck < 0) {
      checkDeadline();
    }
  }

  /** Counts an operation whose cost may grow with the size of {@code operand}. */
  public void countOperand(Object operand) {
    switch (operand) {
      case Long _ -> countSteps(1);
      case String text -> countSteps(1 + text.length() / CHARACTERS_PER_STEP);
      case List<?> _, Map<?, ?> _ -> {
        // Its size with all nested values is unknown, so only the clock bounds the operation.
        totalStepCount++;
        checkDeadline();
      }
      default -> countSteps(1);
    }
  }

  /** Throws if the statement is cancelled or has timed out. */
  public void checkDeadline() {
    stepsUntilCheck = STEPS_PER_CHECK;
    if (cancelled) {
      throw createCancellationError();
    }
    long nowNs = clockNs.getAsLong();
    if (nowNs - startNs > limits.timeout().toNanos()) {
      throw createTimeoutError();
    }
    if (nowNs - sliceStartNs > TIME_SLICE_NS) {
      onTimeSliceEnd.run();
      sliceStartNs = clockNs.getAsLong();
    }
  }

  public static CypherException createCancellationError() {
    return new CypherException(ErrorKind.CANCELLED, "The statement was cancelled");
  }

  public CypherException createTimeoutError() {
    return new CypherException(
        ErrorKind.TIMED_OUT,
        "The statement exceeded its timeout of " + limits.timeout().toMillis() + " ms");
  }

  public Duration getRemainingTime() {
    return limits.timeout().minusNanos(clockNs.getAsLong() - startNs);
  }

  public Limits getLimits() {
    return limits;
  }

  public long getRemainingEdges() {
    return limits.maxEdgesExamined() - edgesExamined;
  }

  /** Returns the work so far. Most steps take in the order of 100 ns. */
  public long getStepCount() {
    return totalStepCount;
  }

  public long getEdgesExamined() {
    return edgesExamined;
  }

  public void countEdges(long edgeCount) {
    edgesExamined += edgeCount;
    checkLimit(edgesExamined, limits.maxEdgesExamined(), "examined edges");
    countSteps(edgeCount);
  }

  public void countScannedVertices(long vertexCount) {
    verticesScanned += vertexCount;
    checkLimit(verticesScanned, limits.maxVerticesScanned(), "scanned vertices");
    countSteps(vertexCount);
  }

  /** Charges {@code bytes} until they are released, and returns them. */
  public long retain(long bytes) {
    checkAllocation((double) bytes);
    retainedBytes += bytes;
    return bytes;
  }

  /**
   * Makes an allocation that would exceed the memory limit call {@code reclaim} until it fits.
   * {@code reclaim} releases some memory, or returns false. Its own allocations are not checked.
   */
  public void setReclaimer(BooleanSupplier reclaim) {
    reclaimMemory = reclaim;
  }

  public void release(long bytes) {
    retainedBytes -= bytes;
  }

  /**
   * Throws unless {@code bytes} more fit the memory limit. It takes a double, so that a caller's
   * product cannot overflow.
   */
  public void checkAllocation(double bytes) {
    if (isReclaiming) {
      return;
    }
    if (getTotalBytes(bytes) > limits.maxMemoryBytes()) {
      reclaimFor(bytes);
    }
    long totalBytes = getTotalBytes(bytes);
    checkLimit(totalBytes, limits.maxMemoryBytes(), "bytes of memory");
    if (totalBytes > reservedBytes) {
      reservedBytes = reserveMemory.applyAsLong(totalBytes);
    }
  }

  private long getTotalBytes(double furtherBytes) {
    return (long) ((double) (retainedBytes + temporaryBytes) + furtherBytes);
  }

  private void reclaimFor(double bytes) {
    isReclaiming = true;
    try {
      boolean mayReclaim = bytes <= (double) limits.maxMemoryBytes();
      while (mayReclaim && getTotalBytes(bytes) > limits.maxMemoryBytes()) {
        mayReclaim = reclaimMemory.getAsBoolean();
      }
    } finally {
      isReclaiming = false;
    }
  }

  /** Returns the size of the intermediate values of the expressions that are being evaluated. */
  public long getTemporaryBytes() {
    return temporaryBytes;
  }

  public void setTemporaryBytes(long bytes) {
    temporaryBytes = bytes;
    checkAllocation(0);
  }

  /** Estimates the size of {@code element} within a list, where it is one level deeper. */
  public long estimateElementBytes(Object element) {
    return estimateBytes(element, 1);
  }

  /** Estimates the heap size of {@code value}. A part that occurs twice counts twice. */
  public long estimateBytes(Object value) {
    return value instanceof List<?> list ? estimateListBytes(list) : estimateBytes(value, 0);
  }

  @SuppressWarnings("ReferenceEquality")
  private long estimateListBytes(List<?> list) {
    for (ListSize known : listSizes) {
      if (known != null && known.list() == list && known.length() == list.size()) {
        return known.bytes();
      }
    }
    long bytes = estimateBytes(list, 0);
    if (bytes >= MIN_CACHED_BYTES && bytes <= MAX_CACHED_BYTES) {
      listSizes[nextListSizeIndex] = new ListSize(list, list.size(), bytes);
      nextListSizeIndex = (nextListSizeIndex + 1) % CACHED_LIST_COUNT;
    }
    return bytes;
  }

  private long estimateBytes(Object value, int depth) {
    checkLimit(depth, MAX_VALUE_DEPTH, "levels of nested lists and maps");
    return switch (ValueType.of(value)) {
      case NULL, BOOLEAN -> 4;
      case INTEGER, FLOAT -> OBJECT_BYTES;
      case STRING -> 2L * OBJECT_BYTES + getTextBytes((String) value);
      case VERTEX -> 3L * OBJECT_BYTES + getIdentityBytes((VertexId) value);
      case EDGE ->
          8L * OBJECT_BYTES
              + getIdentityBytes(((Edge) value).id())
              + estimateBytes(((Edge) value).properties(), 0);
      case PATH ->
          estimateBytes(((GraphPath) value).vertices(), 0)
              + estimateBytes(((GraphPath) value).edges(), 0);
      case LIST -> estimateCollectionBytes(Values.asList(value), depth);
      case MAP -> estimateMapBytes(Values.asMap(value), depth);
      default -> 3L * OBJECT_BYTES;
    };
  }

  private long estimateMapBytes(Map<String, Object> map, int depth) {
    if (map.isEmpty()) {
      return OBJECT_BYTES;
    }
    long bytes = estimateCollectionBytes(map.values(), depth);
    for (String name : map.keySet()) {
      bytes += 2L * OBJECT_BYTES + getTextBytes(name);
    }
    return bytes;
  }

  private long getIdentityBytes(VertexId id) {
    return getTextBytes(id.label()) + getTextBytes(id.key());
  }

  private long getIdentityBytes(EdgeId id) {
    return getIdentityBytes(id.source())
        + getTextBytes(id.label())
        + getIdentityBytes(id.target())
        + getTextBytes(id.key());
  }

  /** The JVM stores a string with two bytes per character unless all of it is in Latin-1. */
  @SuppressWarnings("ReferenceEquality")
  private long getTextBytes(String text) {
    if (text == lastLongText) {
      return lastLongTextBytes;
    }
    int bits = 0;
    for (int index = 0; index < text.length(); index++) {
      bits |= text.charAt(index);
    }
    long bytes = bits > MAX_LATIN1_CHARACTER ? 2L * text.length() : text.length();
    if (bytes >= MIN_CACHED_BYTES) {
      countSteps(bytes / MIN_CACHED_BYTES);
      lastLongText = text;
      lastLongTextBytes = bytes;
    }
    return bytes;
  }

  private long estimateCollectionBytes(Collection<Object> elements, int depth) {
    countSteps(elements.size());
    long bytes = OBJECT_BYTES;
    for (Object element : elements) {
      bytes += estimateBytes(element, depth + 1);
      checkLimit(bytes, limits.maxMemoryBytes(), "bytes of memory");
    }
    return bytes;
  }

  private static void checkLimit(long amount, long limit, String unit) {
    if (amount > limit) {
      throw new CypherException(
          ErrorKind.LIMIT_EXCEEDED, "The statement exceeded its limit of " + limit + " " + unit);
    }
  }
}
