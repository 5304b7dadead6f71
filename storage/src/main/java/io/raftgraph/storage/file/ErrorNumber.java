package io.raftgraph.storage.file;

import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;

/**
 * Values of {@code errno}. Java reports one only as the C library's text in the user's language.
 */
enum ErrorNumber {
  EIO(5),
  EINVAL(22),
  ENFILE(23),
  EMFILE(24),
  ENOSPC(28),
  /** Linux file systems report a checksum mismatch in their metadata with this. */
  EBADMSG(74),
  /** Linux file systems report inconsistent metadata with this. */
  EUCLEAN(117),
  EDQUOT(122);

  private final String description;

  ErrorNumber(int number) {
    description = describeError(number);
  }

  String getDescription() {
    return description;
  }

  boolean isCauseOf(IOException failure) {
    return String.valueOf(failure.getMessage()).contains(description);
  }

  @SuppressWarnings("restricted")
  private static String describeError(int number) {
    Linker linker = Linker.nativeLinker();
    try {
      var text =
          (MemorySegment)
              linker
                  .downcallHandle(
                      linker.defaultLookup().findOrThrow("strerror"),
                      FunctionDescriptor.of(ValueLayout.ADDRESS, ValueLayout.JAVA_INT))
                  .invokeExact(number);
      return text.reinterpret(Integer.MAX_VALUE).getString(0);
    } catch (Throwable e) {
      throw new IllegalStateException("strerror(" + number + ") failed", e);
    }
  }
}
