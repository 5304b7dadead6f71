package io.raftgraph.server.loop;

import io.netty.util.concurrent.FastThreadLocalThread;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;

/**
 * A thread that runs event loops: its own, several or none, as {@link LoadMonitor} decides. Of n
 * active threads, number i runs the loops whose index is i modulo n. See journal/loop-threads.md.
 *
 * <p>A round polls the sockets of each loop and runs one cycle of it. A thread with one loop blocks
 * in the poll unless the node is busy. Otherwise it sleeps between rounds.
 */
final class LoopRunner extends FastThreadLocalThread {
  private static final long TIME_SLICE_US = 700;

  private final int index;
  private final ServerLoops allLoops;
  private final Pacer pacer;
  private final List<ServerLoop> loops = new ArrayList<>();
  private final AtomicLong workTimeNs = new AtomicLong();
  private ServerLoop currentLoop;

  /** The number of active threads for which this one holds exactly its loops, or 0. */
  private int threadCount;

  LoopRunner(int index, ServerLoops allLoops, Pacer pacer) {
    super("loop-" + index);
    this.index = index;
    this.allLoops = allLoops;
    this.pacer = pacer;
    this.currentLoop = allLoops.get(index);
    setDaemon(true);
  }

  ServerLoop getCurrentLoop() {
    return currentLoop;
  }

  ServerLoop getFirstLoop() {
    return loops.getFirst();
  }

  /** Returns the duration of all paced rounds, including the time without a CPU. Thread-safe. */
  long getWorkTimeNs() {
    return workTimeNs.getAcquire();
  }

  @Override
  public void run() {
    ThreadScheduling.setTimeSlice(TIME_SLICE_US);
    long delayNs = 0;
    while (!allLoops.isClosed()) {
      if (threadCount != allLoops.getLoad().getThreadCount()) {
        exchangeLoops(allLoops.getLoad().getThreadCount());
        delayNs = 0;
      }
      if (loops.isEmpty() || (loops.size() == 1 && getFirstLoop().getIoLoop().isTerminated())) {
        LockSupport.park();
        continue;
      }
      long startNs = System.nanoTime();
      boolean isPaced = threadCount < allLoops.size() || pacer.isBusy(startNs);
      delayNs = runRound(startNs, isPaced, delayNs);
      if (isPaced) {
        long endNs = System.nanoTime();
        int intervalCount = delayNs == 0 ? 0 : 1;
        workTimeNs.setRelease(workTimeNs.getPlain() + endNs - startNs);
        for (ServerLoop loop : loops) {
          loop.addSpareNs(pacer.getSpareNs(startNs, endNs, intervalCount));
        }
        pacer.sleep(startNs, intervalCount);
      }
    }
  }

  /** Returns the time until the next round is due, like {@link EngineLoop#runCycle}. */
  private long runRound(long startNs, boolean isPaced, long maxBlockingNs) {
    for (ServerLoop loop : loops) {
      selectLoop(loop).pollSockets(isPaced, maxBlockingNs);
    }
    for (ServerLoop loop : loops) {
      selectLoop(loop).beginCycle();
    }
    if (loops.size() == 1) {
      getFirstLoop().writeToPeers();
      getFirstLoop().flushClients();
    } else {
      deliverLocalMessages();
    }
    for (ServerLoop loop : loops) {
      selectLoop(loop).runReads();
    }
    if (loops.size() > 1) {
      // A node with spare CPU sends the results of reads in the same round.
      deliverLocalMessages();
      for (ServerLoop loop : loops) {
        selectLoop(loop).writeToPeers();
      }
    }
    long delayNs = Long.MAX_VALUE;
    for (ServerLoop loop : loops) {
      delayNs = Math.min(delayNs, selectLoop(loop).endCycle(startNs));
    }
    return delayNs;
  }

  /** Lets the loops handle what they have sent each other, which would otherwise wait a round. */
  private void deliverLocalMessages() {
    for (ServerLoop loop : loops) {
      selectLoop(loop).repeatBeginIfNeeded();
    }
  }

  private ServerLoop selectLoop(ServerLoop loop) {
    currentLoop = loop;
    return loop;
  }

  /** Releases the loops of other threads, and takes those of its own that have been released. */
  private void exchangeLoops(int newThreadCount) {
    threadCount = newThreadCount;
    List<ServerLoop> previousLoops = List.copyOf(loops);
    loops.clear();
    for (int loopIndex = 0; loopIndex < allLoops.size(); loopIndex++) {
      ServerLoop loop = allLoops.get(loopIndex);
      boolean isHeld = previousLoops.contains(loop);
      if (loopIndex % newThreadCount != index) {
        if (isHeld) {
          loop.release();
          allLoops.wakeThreads();
        }
      } else if (isHeld || loop.tryAcquire()) {
        loops.add(loop);
      } else {
        threadCount = 0;
      }
    }
    ThreadScheduling.unbind();
    ThreadScheduling.bindToOneOf(index, newThreadCount);
  }
}
