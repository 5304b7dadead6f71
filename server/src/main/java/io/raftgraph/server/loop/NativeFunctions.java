package io.raftgraph.server.loop;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.Arrays;
import java.util.Collections;
import java.util.Optional;

/** Calls the C library from cold paths. */
final class NativeFunctions {
  private NativeFunctions() {}

  static Optional<MemorySegment> findFunction(String function) {
    return Linker.nativeLinker().defaultLookup().find(function);
  }

  /**
   * Calls a function with integer arguments, and returns its result, or -1 if the system lacks it.
   * The caller narrows the result of a function that returns {@code int}.
   */
  static long callFunction(String function, long... arguments) {
    Optional<MemorySegment> address = findFunction(function);
    if (address.isEmpty()) {
      return -1;
    }
    ValueLayout[] layouts =
        Collections.nCopies(arguments.length, ValueLayout.JAVA_LONG).toArray(ValueLayout[]::new);
    try {
      return (long)
          Linker.nativeLinker()
              .downcallHandle(address.get(), FunctionDescriptor.of(ValueLayout.JAVA_LONG, layouts))
              .invokeWithArguments(Arrays.stream(arguments).boxed().toList());
    } catch (Throwable e) {
      throw new IllegalStateException("cannot call the C function " + function, e);
    }
  }
}
