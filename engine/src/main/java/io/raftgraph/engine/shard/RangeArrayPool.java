package io.raftgraph.engine.shard;

import java.util.ArrayDeque;
import java.util.function.BooleanSupplier;

/**
 * Reuses the arrays that hold the log ranges of one repair or restart. New arrays would make a
 * starting node fault in as much heap as it reads log. Not thread-safe.
 */
public final class RangeArrayPool {
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  private record Retired(byte[] array, BooleanSupplier isInUse) {}

  private final ArrayDeque<Retired> retiredArrays = new ArrayDeque<>();

  /** Returns an array of at least {@code minLength} bytes with any content. */
  public byte[] takeArray(int minLength) {
    if (!retiredArrays.isEmpty() && !retiredArrays.element().isInUse().getAsBoolean()) {
      byte[] array = retiredArrays.remove().array();
      if (array.length >= minLength) {
        return array;
      }
    }
    return new byte[minLength + minLength / 4];
  }

  /**
   * Lets {@code array} be reused once {@code isInUse} is false, and after all arrays that were
   * retired earlier.
   */
  public void retireArray(byte[] array, BooleanSupplier isInUse) {
    retiredArrays.add(new Retired(array, isInUse));
  }
}
