package io.raftgraph.server.loop;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Optional;

/**
 * Binds threads to CPUs on Linux. Unbound, loops that wake each other queue on one CPU while
 * another is idle; see journal/batching.md.
 */
public final class CpuAffinity {
  private static final int MASK_BYTES = 512;
  private static final int CALLING_THREAD = 0;

  private CpuAffinity() {}

  /**
   * Binds the calling thread to its allowed CPU number {@code index}, if exactly {@code cpuCount}
   * CPUs are allowed.
   */
  static void bindToOneOf(int index, int cpuCount) {
    BitSet allowedCpus = getCpus(CALLING_THREAD);
    if (allowedCpus.cardinality() == cpuCount) {
      BitSet cpu = new BitSet();
      cpu.set(allowedCpus.stream().toArray()[index]);
      callWithMask("sched_setaffinity", CALLING_THREAD, cpu);
    }
  }

  /**
   * Allows the calling thread all CPUs of the process. A thread inherits the binding of the one
   * that started it.
   */
  public static void unbind() {
    callWithMask("sched_setaffinity", CALLING_THREAD, getCpus((int) ProcessHandle.current().pid()));
  }

  private static BitSet getCpus(int threadId) {
    return callWithMask("sched_getaffinity", threadId, new BitSet());
  }

  /**
   * Returns the mask after the call, which is unchanged if the call fails or the system lacks
   * {@code function}.
   */
  private static BitSet callWithMask(String function, int threadId, BitSet cpus) {
    Linker linker = Linker.nativeLinker();
    Optional<MemorySegment> address = linker.defaultLookup().find(function);
    if (address.isEmpty()) {
      return cpus;
    }
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment mask =
          arena.allocateFrom(
              ValueLayout.JAVA_LONG, Arrays.copyOf(cpus.toLongArray(), MASK_BYTES / Long.BYTES));
      linker
          .downcallHandle(
              address.get(),
              FunctionDescriptor.ofVoid(
                  ValueLayout.JAVA_INT, ValueLayout.JAVA_LONG, ValueLayout.ADDRESS))
          .invokeExact(threadId, mask.byteSize(), mask);
      return BitSet.valueOf(mask.toArray(ValueLayout.JAVA_LONG));
    } catch (Throwable e) {
      throw new IllegalStateException("cannot call " + function, e);
    }
  }
}
