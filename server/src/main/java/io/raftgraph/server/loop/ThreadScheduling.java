package io.raftgraph.server.loop;

import io.raftgraph.graph.memory.CLibrary;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Sets the CPUs and time slices of threads on Linux. Unbound, loops that wake each other queue on
 * one CPU while another is idle; see journal/batching.md.
 */
public final class ThreadScheduling {
  private static final int MASK_BYTES = 512;
  private static final int CALLING_THREAD = 0;
  private static final int PRIO_PROCESS = 0;
  private static final int COMPILER_NICE = 7;
  private static final Map<String, Long> SCHED_SETATTR_NUMBERS =
      Map.of("Linux amd64", 314L, "Linux aarch64", 274L);

  private static final String SYSTEM =
      System.getProperty("os.name") + " " + System.getProperty("os.arch");

  /** Longer than that of an event loop, which therefore preempts a carrier when it wakes. */
  private static final long CARRIER_TIME_SLICE_US = 3000;

  /** Created on first use, because only a node's JVM is sure to export its class. */
  private static final class Carriers {
    static final ThreadLocal<@Nullable Boolean> IS_PREPARED = createCarrierLocal();

    @SuppressWarnings("unchecked")
    private static ThreadLocal<@Nullable Boolean> createCarrierLocal() {
      try {
        return Class.forName("jdk.internal.misc.CarrierThreadLocal")
            .asSubclass(ThreadLocal.class)
            .getConstructor()
            .newInstance();
      } catch (ReflectiveOperationException e) {
        throw new LinkageError("the JVM needs the options of conf/jvm.options", e);
      }
    }
  }

  private ThreadScheduling() {}

  /**
   * Creates the scheduler of virtual threads. It has one carrier for each CPU of the thread that
   * first needs it, which must therefore not be an event loop.
   */
  public static void createCarrierPool() {
    Thread.startVirtualThread(() -> {});
  }

  /**
   * Undoes, once per carrier, what the carrier of the calling virtual thread has inherited from the
   * event loop that caused its start: one CPU, and a short time slice.
   */
  public static void prepareCarrier() {
    if (Thread.currentThread().isVirtual() && Carriers.IS_PREPARED.get() == null) {
      Carriers.IS_PREPARED.set(true);
      unbind();
      setTimeSlice(CARRIER_TIME_SLICE_US);
    }
  }

  /** Returns a builder of daemon threads that yield to the event loops; see conf/jvm.options. */
  @SuppressWarnings("ThreadPriorityCheck") // Only latency depends on it.
  public static Thread.Builder createLowPriorityBuilder() {
    return Thread.ofPlatform().daemon().priority(Thread.MIN_PRIORITY);
  }

  /**
   * Binds the calling thread to its allowed CPU number {@code index}, if exactly {@code cpuCount}
   * CPUs are allowed.
   */
  static void bindToOneOf(int index, int cpuCount) {
    BitSet allowedCpus = getCpus(CALLING_THREAD);
    if (allowedCpus.cardinality() == cpuCount && index < cpuCount) {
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

  /**
   * Shortens the calling thread's time slice, so that on waking it preempts threads with longer
   * ones. Kernels before 6.12 ignore this. The thread gets the policy and the nice value of the
   * process, which the JVM has replaced by its own.
   */
  public static void setTimeSlice(long sliceUs) {
    trySetAttributes(sliceUs, 0);
  }

  /**
   * Like {@link #setTimeSlice}, and lowers the thread's nice value by {@code niceDecrement} if
   * {@code RLIMIT_NICE} or {@code CAP_SYS_NICE} allows it.
   */
  public static void raisePriority(long sliceUs, int niceDecrement) {
    if (!trySetAttributes(sliceUs, niceDecrement)) {
      setTimeSlice(sliceUs);
    }
  }

  /** Like {@link #setTimeSlice}, but the calling thread keeps its own nice value. */
  public static void setTimeSliceKeepingPriority(long sliceUs) {
    ThreadStat process = ThreadStat.read((int) ProcessHandle.current().pid());
    ThreadStat thread = ThreadStat.read(ThreadStat.readOwnThreadId());
    if (process != null && thread != null) {
      trySetAttributes(sliceUs, process.nice() - thread.nice());
    }
  }

  private static boolean trySetAttributes(long sliceUs, int niceDecrement) {
    Long systemCall = SCHED_SETATTR_NUMBERS.get(SYSTEM);
    ThreadStat process = ThreadStat.read((int) ProcessHandle.current().pid());
    if (systemCall == null || process == null) {
      return false;
    }
    try (Arena arena = Arena.ofConfined()) {
      // struct sched_attr: size and policy, flags, nice and priority, runtime, deadline, period.
      MemorySegment attributes =
          arena.allocateFrom(
              ValueLayout.JAVA_LONG,
              6 * Long.BYTES | ((long) process.policy() << Integer.SIZE),
              0,
              Integer.toUnsignedLong(process.nice() - niceDecrement),
              TimeUnit.MICROSECONDS.toNanos(sliceUs),
              0,
              0);
      return CLibrary.callFunction("syscall", systemCall, CALLING_THREAD, attributes.address(), 0)
          == 0;
    }
  }

  /** Makes the JVM's compiler threads yield to the event loops. Blocks. */
  public static void lowerCompilerPriority() {
    for (int threadId : ThreadStat.listThreadIds()) {
      ThreadStat thread = ThreadStat.read(threadId);
      if (thread != null && thread.name().contains(" Compiler") && thread.nice() < COMPILER_NICE) {
        CLibrary.callFunction("setpriority", PRIO_PROCESS, threadId, COMPILER_NICE);
      }
    }
  }

  /** Returns whether the system call numbers and constants of this package apply. */
  static boolean isSupportedSystem() {
    return SCHED_SETATTR_NUMBERS.containsKey(SYSTEM);
  }

  private static BitSet getCpus(int threadId) {
    return callWithMask("sched_getaffinity", threadId, new BitSet());
  }

  /**
   * Returns the mask after the call, which is unchanged if the call fails or the system lacks
   * {@code function}.
   */
  private static BitSet callWithMask(String function, int threadId, BitSet cpus) {

    try (Arena arena = Arena.ofConfined()) {
      MemorySegment mask =
          arena.allocateFrom(
              ValueLayout.JAVA_LONG, Arrays.copyOf(cpus.toLongArray(), MASK_BYTES / Long.BYTES));
      CLibrary.callFunction(function, threadId, mask.byteSize(), mask.address());
      return BitSet.valueOf(mask.toArray(ValueLayout.JAVA_LONG));
    }
  }
}
