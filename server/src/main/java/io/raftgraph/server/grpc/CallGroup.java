package io.raftgraph.server.grpc;

/** Calls of one message that started together on one loop. Confined to that loop. */
final class CallGroup {
  private final long startNs;
  private final long maxHoldNs;
  private int pendingCount;

  CallGroup(int callCount, long startNs, long maxHoldNs) {
    this.pendingCount = callCount;
    this.startNs = startNs;
    this.maxHoldNs = maxHoldNs;
  }

  /** Ends one call, and returns the time until which its result may wait for the others. */
  long completeCall() {
    return --pendingCount > 0 ? startNs + maxHoldNs : startNs;
  }
}
