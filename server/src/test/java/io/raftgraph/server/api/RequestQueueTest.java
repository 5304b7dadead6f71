package io.raftgraph.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class RequestQueueTest {
  @Test
  void shortQueueIsServedInOrderAndBacklogNewestFirst() {
    RequestQueue<String> queue = new RequestQueue<>();
    List.of("first", "second", "third").forEach(request -> queue.add(0, request));

    assertThat(queue.removeNext(1)).isEqualTo("first");
    assertThat(queue.removeNext(RequestQueue.MAX_IN_ORDER_DELAY_NS + 1)).isEqualTo("third");
    assertThat(queue.hasExpiredRequest(RequestQueue.MAX_DELAY_NS)).isFalse();
    assertThat(queue.hasExpiredRequest(RequestQueue.MAX_DELAY_NS + 1)).isTrue();
  }
}
