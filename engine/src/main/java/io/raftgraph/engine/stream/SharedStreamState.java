package io.raftgraph.engine.stream;

import io.micrometer.core.instrument.Gauge;
import io.raftgraph.engine.runtime.EngineLoop;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * The stream state that the loops of one node share.
 *
 * @param tailsByShard has an element for each local replica that has readers
 */
record SharedStreamState(
    AtomicInteger subscriptionCount, AtomicReferenceArray<@Nullable SharedTail> tailsByShard) {
  static SharedStreamState create(EngineLoop loop) {
    AtomicInteger subscriptionCount = new AtomicInteger();
    Gauge.builder("raftgraph.stream.subscriptions", subscriptionCount::get)
        .register(loop.getMeterRegistry());
    return new SharedStreamState(
        subscriptionCount, new AtomicReferenceArray<>(loop.getTopology().getMetadataShard() + 1));
  }
}
