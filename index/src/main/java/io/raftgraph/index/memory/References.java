package io.raftgraph.index.memory;

/**
 * A reference to an object of an {@link ObjectArena} is its address in the low 48 bits, and its
 * size in words above them. So freeing or prefetching an object needs no read of it. Addresses are
 * aligned, which leaves {@link #TAG_MASK} to the holder of a reference.
 */
public final class References {
  public static final long NULL = 0;
  public static final int TAG_BITS = 3;
  public static final long TAG_MASK = (1 << TAG_BITS) - 1;

  private static final int ADDRESS_BITS = 48;
  private static final long ADDRESS_MASK = ((1L << ADDRESS_BITS) - 1) & ~TAG_MASK;
  private static final int MAX_WORD_COUNT = Short.MAX_VALUE;

  private References() {}

  public static long getAddress(long reference) {
    return reference & ADDRESS_MASK;
  }

  /** Returns the size rounded up to a word. It saturates just below 256 KiB. */
  public static int getSize(long reference) {
    return (int) (reference >>> ADDRESS_BITS) * Long.BYTES;
  }

  static long createReference(long address, int byteCount) {
    if ((address & ~ADDRESS_MASK) != 0) {
      throw new IllegalStateException(
          "address %x is unaligned or has more than %d bits".formatted(address, ADDRESS_BITS));
    }
    return address | ((long) Math.min((byteCount + 7) >>> 3, MAX_WORD_COUNT) << ADDRESS_BITS);
  }
}
