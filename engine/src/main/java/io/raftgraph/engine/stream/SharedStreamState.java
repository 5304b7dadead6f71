package io.raftgraph.engine.stream;

import io.micrometer.core.instrument.Gauge;
import io.raftgraph.engine.runtime.EngineLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * The stream state that the loops of one node share.
 *
 * @param tailsByShard has an element for each local replica that has readers
 * @param services one per loop; complete before the loops run
 */
record SharedStreamState(
    AtomicInteger subscriptionCount,
    AtomicReferenceArray<@Nullable SharedTail> tailsByShard,
    List<StreamService> services) {
  static SharedStreamState create(EngineLoop loop) {
    AtomicInteger subscriptionCount = new AtomicInteger();
    Gauge.builder("raftgraph.stream.subscriptions", subscriptionCount::get)
        .register(loop.getMeterRegistry());
    return new SharedStreamState(
        subscriptionCount,
        new AtomicReferenceArray<>(loop.getTopology().getMetadataShard() + 1),
        new ArrayList<>());
  }
}
