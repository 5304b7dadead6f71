package io.raftgraph.graph.memory;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import java.util.Arrays;
import java.util.Collections;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;

/** Calls functions of the C library whose failure costs only performance. Thread-safe. */
public final class CLibrary {
  private record Signature(String function, int argumentCount) {}

  private static final Map<Signature, Optional<MethodHandle>> HANDLES = new ConcurrentHashMap<>();

  private CLibrary() {}

  public static Optional<MemorySegment> findFunction(String function) {
    return Linker.nativeLinker().defaultLookup().find(function);
  }

  /**
   * Calls a function with integer arguments, and returns its result, or -1 if the system lacks it.
   * The caller narrows an {@code int} result.
   */
  public static long callFunction(String function, long... arguments) {
    Optional<MethodHandle> handle =
        HANDLES.computeIfAbsent(new Signature(function, arguments.length), CLibrary::linkFunction);
    try {
      return handle.isEmpty()
          ? -1
          : (long) handle.get().invokeWithArguments(Arrays.stream(arguments).boxed().toList());
    } catch (Throwable e) {
      throw new IllegalStateException("cannot call the C function " + function, e);
    }
  }

  @SuppressWarnings("restricted")
  private static Optional<MethodHandle> linkFunction(Signature signature) {
    Linker linker = Linker.nativeLinker();
    ValueLayout[] layouts =
        Collections.nCopies(signature.argumentCount(), ValueLayout.JAVA_LONG)
            .toArray(ValueLayout[]::new);
    return findFunction(signature.function())
        .map(
            address ->
                linker.downcallHandle(
                    address, FunctionDescriptor.of(ValueLayout.JAVA_LONG, layouts)));
  }
}
