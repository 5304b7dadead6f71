package io.raftgraph.bench.workload;

import java.math.BigInteger;

/** Random access to one pseudo-random sequence. The mapping from index to value is a bijection. */
final class SeededHash {
  private static final long MULTIPLIER = 0xd6e8feb86659fd93L;
  private static final long INVERSE_MULTIPLIER =
      BigInteger.valueOf(MULTIPLIER).modInverse(BigInteger.ONE.shiftLeft(64)).longValue();

  private final long offset;

  /** Selects a sequence by {@code seed} and {@code name}. */
  SeededHash(long seed, String name) {
    offset = mix(mix(seed, MULTIPLIER) + name.hashCode(), MULTIPLIER);
  }

  long getLong(long index) {
    return mix(index + offset, MULTIPLIER);
  }

  /** Inverts {@link #getLong}. */
  long getIndex(long value) {
    return mix(value, INVERSE_MULTIPLIER) - offset;
  }

  /** Returns a value in [0, {@code bound}). */
  long getBounded(long index, long bound) {
    return Math.unsignedMultiplyHigh(getLong(index), bound);
  }

  /** Returns a value in [0, 1). */
  double getDouble(long index) {
    return (getLong(index) >>> 11) * 0x1p-53;
  }

  private static long mix(long input, long multiplier) {
    long value = (input ^ (input >>> 32)) * multiplier;
    value = (value ^ (value >>> 32)) * multiplier;
    return value ^ (value >>> 32);
  }
}
