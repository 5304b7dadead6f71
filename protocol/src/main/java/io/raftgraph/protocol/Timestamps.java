package io.raftgraph.protocol;

import io.raftgraph.protocol.v1.ErrorCode;

/** Refuses times whose size shows that their unit is not milliseconds since 1970. */
public final class Timestamps {
  /** As seconds, this range spans 2001 to 2286. As milliseconds, January 12 to April 26, 1970. */
  private static final long MIN_SECONDS = 1_000_000_000L;

  private static final long MAX_SECONDS = 10_000_000_000L;

  private Timestamps() {}

  public static boolean isProbablyInSeconds(long timeMs) {
    return timeMs >= MIN_SECONDS && timeMs <= MAX_SECONDS;
  }

  /** {@code isAllowed} is the value of the option {@code allow_small_timestamps}. */
  public static void checkNotInSeconds(String field, long timeMs, boolean isAllowed) {
    if (isProbablyInSeconds(timeMs) && !isAllowed) {
      throw createSecondsError(field, timeMs, ", or set allow_small_timestamps");
    }
  }

  /** For a field that has no such option. */
  public static void checkNotInSeconds(String field, long timeMs) {
    if (isProbablyInSeconds(timeMs)) {
      throw createSecondsError(field, timeMs, "");
    }
  }

  /** {@code isAllowed} is the value of the option {@code allow_large_timestamps}. */
  public static void checkNotTooLarge(String field, long timeMs, boolean isAllowed) {
    if (timeMs > Limits.MAX_TIMESTAMP_MS && !isAllowed) {
      throw new RaftGraphException(
          ErrorCode.INVALID_ARGUMENT,
          ("%s exceeds %d (the year 9999); its unit is milliseconds since 1970, not microseconds or"
                  + " nanoseconds. Convert it, or set allow_large_timestamps")
              .formatted(field, Limits.MAX_TIMESTAMP_MS));
    }
  }

  private static RaftGraphException createSecondsError(String field, long timeMs, String advice) {
    return new RaftGraphException(
        ErrorCode.INVALID_ARGUMENT,
        ("%s is %d, a time in 1970; its unit is milliseconds since 1970, not seconds. Multiply it by"
                + " 1000%s")
            .formatted(field, timeMs, advice));
  }
}
