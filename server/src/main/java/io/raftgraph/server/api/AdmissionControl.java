package io.raftgraph.server.api;

/** Bounds the memory of the unanswered requests of one loop. Confined to that loop. */
final class AdmissionControl {

  private final int maxPendingCount;
  private final long maxPendingBytes;
  private int pendingCount;
  private long pendingBytes;

  AdmissionControl(int maxPendingCount, long maxPendingBytes) {
    this.maxPendingCount = maxPendingCount;
    this.maxPendingBytes = maxPendingBytes;
  }

  /**
   * Admits a request unless a memory limit is reached. A single request of any size is always
   * admitted.
   */
  boolean tryAdmit(int byteCount) {
    if (pendingCount >= maxPendingCount
        || (pendingCount > 0 && pendingBytes + byteCount > maxPendingBytes)) {
      return false;
    }
    pendingCount++;
    pendingBytes += byteCount;
    return true;
  }

  void release(int byteCount) {
    pendingCount--;
    pendingBytes -= byteCount;
  }

  int getPendingCount() {
    return pendingCount;
  }
}
