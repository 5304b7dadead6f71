package io.raftgraph.server.loop;

import static io.raftgraph.graph.memory.CLibrary.callFunction;

import io.raftgraph.graph.memory.CLibrary;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes the sockets of this process close as soon as it dies, so that peers and clients fail over
 * at once.
 *
 * <p>Linux frees a process's memory before it closes its files, which takes hundreds of
 * milliseconds. A helper process that shares the address space keeps the memory referenced, so the
 * node's exit skips that step. The helper blocks on a pipe that only the node holds open, and
 * exits, freeing the memory, when the pipe closes. It runs no Java code. QEMU's {@code
 * async-teardown} uses the same idea.
 */
public final class AsyncTeardown {
  private static final Logger LOG = LoggerFactory.getLogger(AsyncTeardown.class);
  private static final long O_CLOEXEC = 0x80000;
  private static final long CLONE_VM = 0x100;
  private static final long CLOSE_RANGE_UNSHARE = 2;
  private static final long UNBUFFERED = 2;
  private static final long SIG_BLOCK = 0;

  /** SIGHUP, SIGINT, SIGQUIT and SIGTERM, whose JVM handlers must not run in the helper. */
  private static final long BLOCKED_SIGNALS = 0b100_0000_0000_0111;

  private static final int SIGNAL_SET_BYTES = 128;
  private static final int STACK_BYTES = 64 << 10;

  private AsyncTeardown() {}

  /** Starts the helper if the system supports it: Linux 5.9 and glibc 2.34, or later. */
  public static void startHelper() {
    if (ThreadScheduling.isSupportedSystem() && CLibrary.findFunction("close_range").isPresent()) {
      CompletableFuture<Boolean> started = new CompletableFuture<>();
      Thread.ofPlatform()
          .name("async-teardown")
          .daemon()
          .start(
              () -> {
                started.complete(cloneHelper());
                // The helper uses the thread-local storage of this thread.
                while (true) {
                  LockSupport.park();
                }
              });
      if (started.join()) {
        return;
      }
    }
    LOG.info(
        "node.async_teardown is not available on this system; peers will notice a crash later");
  }

  /**
   * Leaves the calling thread with no file but the pipe, so it must not log or load classes from a
   * JAR afterwards.
   */
  private static boolean cloneHelper() {
    Arena arena = Arena.global();
    MemorySegment pipe = arena.allocate(ValueLayout.JAVA_INT, 2);
    if ((int) callFunction("pipe2", pipe.address(), O_CLOEXEC) != 0) {
      return false;
    }
    long readEnd = pipe.get(ValueLayout.JAVA_INT, 0);
    // `clone` passes one argument, and `fgetc` is a blocking read that takes one.
    long stream = callFunction("fdopen", readEnd, arena.allocateFrom("r").address());
    long entryPoint = CLibrary.findFunction("fgetc_unlocked").orElseThrow().address();
    long stackTop = arena.allocate(STACK_BYTES, 16).address() + STACK_BYTES;
    MemorySegment signals = arena.allocate(SIGNAL_SET_BYTES, Long.BYTES);
    signals.set(ValueLayout.JAVA_LONG, 0, BLOCKED_SIGNALS);
    return stream != 0
        && (int) callFunction("setvbuf", stream, 0, UNBUFFERED, 0) == 0
        && (int) callFunction("pthread_sigmask", SIG_BLOCK, signals.address(), 0) == 0
        && (int) callFunction("close_range", readEnd + 1, Integer.MAX_VALUE, CLOSE_RANGE_UNSHARE)
            == 0
        && (int) callFunction("close_range", 0, readEnd - 1, 0) == 0
        && (int) callFunction("clone", entryPoint, stackTop, CLONE_VM, stream) > 0;
  }
}
