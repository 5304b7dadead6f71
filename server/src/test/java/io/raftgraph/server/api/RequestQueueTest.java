package io.raftgraph.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RequestQueueTest {
  @Test
  void requestsThatArrivedLateInABacklogAreNotDeferred() {
    RequestQueue<String> queue = new RequestQueue<>();
    long delayNs = RequestQueue.MAX_IN_ORDER_DELAY_NS;
    queue.add(0, "first");
    queue.add(delayNs / 4, "second");
    queue.add(3 * delayNs / 4, "third");
    queue.add(delayNs, "fourth");
    queue.deferBacklog(delayNs + 1);
    assertThat(Stream.generate(queue::removeNext).limit(4))
        .containsExactly("third", "fourth", "second", "first");
  }

  @Test
  void shortQueueIsServedInOrderAndBacklogAfterLaterRequests() {
    RequestQueue<String> queue = new RequestQueue<>();
    List.of("first", "second", "third").forEach(request -> queue.add(0, request));
    queue.deferBacklog(RequestQueue.MAX_IN_ORDER_DELAY_NS);
    assertThat(queue.removeNext()).isEqualTo("first");
    long laterNs = RequestQueue.MAX_IN_ORDER_DELAY_NS + 1;
    queue.deferBacklog(laterNs);
    assertThat(queue.hasRecentRequest()).isFalse();
    List.of("fourth", "fifth").forEach(request -> queue.add(laterNs, request));
    assertThat(Stream.generate(queue::removeNext).limit(3))
        .containsExactly("fourth", "fifth", "third");

    assertThat(queue.hasExpiredRequest(RequestQueue.MAX_DELAY_NS)).isFalse();
    assertThat(queue.hasExpiredRequest(RequestQueue.MAX_DELAY_NS + 1)).isTrue();
  }
}
