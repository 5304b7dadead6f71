package io.raftgraph.engine.query.barrier;

/**
 * Relates the numbered calls of one coordinating loop to this loop's probe rounds.
 *
 * <p>A call that the coordinator sent after a request began proves on arrival that the request has
 * begun, even if it belongs to another request. Probes sent from then on therefore count for it, so
 * a traversal waits for a node's barrier at most once, and under load often not at all.
 */
final class CallRounds {
  private static final int CAPACITY = 32;

  // Ring buffers: a round, and the highest call number that arrived before its probes were sent.
  private final long[] rounds = new long[CAPACITY];
  private final long[] callNumbers = new long[CAPACITY];
  private int newestSlot;

  /**
   * Records a call, and returns the earliest round that is known to follow its request's start.
   *
   * @param firstCallNumber the number of the coordinator's first call after that start; positive
   * @param nextRound the first round whose probes are not sent yet
   */
  long recordCall(long callNumber, long firstCallNumber, long nextRound) {
    long highestNumber = Math.max(callNumber, callNumbers[newestSlot]);
    if (rounds[newestSlot] != nextRound) {
      newestSlot = (newestSlot + 1) % CAPACITY;
      rounds[newestSlot] = nextRound;
    }
    callNumbers[newestSlot] = highestNumber;
    long round = nextRound;
    for (int age = 1; age < CAPACITY; age++) {
      int slot = Math.floorMod(newestSlot - age, CAPACITY);
      if (callNumbers[slot] < firstCallNumber) {
        break;
      }
      round = rounds[slot];
    }
    return round;
  }
}
