package io.raftgraph.storage.file;

/**
 * Reading a mapped page that was truncated, or that the device cannot read, raises SIGBUS. The JVM
 * skips the access, and throws {@link InternalError} at an arbitrary later point of that thread.
 * Code that reads a mapping therefore calls {@link #throwPendingFault} in the same {@code try}
 * block. See journal/io-errors.md.
 */
public final class MappingFaults {
  private MappingFaults() {}

  /** Throws the {@link InternalError} of an earlier access by this thread, if there is one. */
  @SuppressWarnings("ReturnValueIgnored") // The return from any native method delivers the error.
  public static void throwPendingFault() {
    Runtime.getRuntime().maxMemory();
  }

  /** Returns the exception for a fault in the mapping of {@code path}. */
  public static CorruptFileException toCorruption(String path, InternalError fault) {
    return new CorruptFileException(path, "a mapped page is truncated or unreadable", fault);
  }
}
