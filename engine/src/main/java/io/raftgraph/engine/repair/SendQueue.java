package io.raftgraph.engine.repair;

import io.raftgraph.engine.runtime.EngineLoop;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;

/**
 * The requests that wait on one loop for the node's sending budget. Only the oldest holds a
 * reservation, so a new rate or a refund applies to all others at once.
 */
final class SendQueue {
  /** A request that would wait longer is refused, well before it times out. */
  private static final long MAX_WAIT_NS = TimeUnit.SECONDS.toNanos(1);

  private record Request(
      int expectedBytes, long deadlineNs, Runnable onAllowed, Runnable onRefused) {}

  private final EngineLoop loop;
  private final ByteBudget budget;
  private final ArrayDeque<Request> requests = new ArrayDeque<>();
  private boolean hasReservation;

  SendQueue(EngineLoop loop, ByteBudget budget) {
    this.loop = loop;
    this.budget = budget;
  }

  void add(int expectedBytes, Runnable onAllowed, Runnable onRefused) {
    requests.add(new Request(expectedBytes, loop.getNowNs() + MAX_WAIT_NS, onAllowed, onRefused));
    serveRequests();
  }

  private void serveRequests() {
    while (!hasReservation && !requests.isEmpty()) {
      Request request = requests.remove();
      if (loop.getNowNs() + budget.getDelayNs(loop.getNowNs()) > request.deadlineNs()) {
        request.onRefused().run();
        continue;
      }
      long delayNs = budget.reserve(request.expectedBytes(), loop.getNowNs());
      if (delayNs == 0) {
        request.onAllowed().run();
      } else {
        hasReservation = true;
        loop.schedule(
            delayNs,
            () -> {
              hasReservation = false;
              request.onAllowed().run();
              serveRequests();
            });
      }
    }
  }
}
