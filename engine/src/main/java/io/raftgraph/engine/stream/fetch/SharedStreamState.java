package io.raftgraph.engine.stream.fetch;

import io.micrometer.core.instrument.Gauge;
import io.raftgraph.engine.runtime.EngineLoop;
import io.raftgraph.protocol.v1.StreamBatch;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The stream state that the loops of one node share.
 *
 * @param tailsByShard has an element for each local replica that has readers
 * @param redirectListeners one per loop, each called on any loop with the redirects by shard;
 *     complete before the loops run
 */
public record SharedStreamState(
    AtomicInteger subscriptionCount,
    AtomicReferenceArray<@Nullable SharedTail> tailsByShard,
    List<Consumer<Map<Integer, StreamBatch>>> redirectListeners) {
  public static SharedStreamState create(EngineLoop loop) {
    AtomicInteger subscriptionCount = new AtomicInteger();
    Gauge.builder("raftgraph.stream.subscriptions", subscriptionCount::get)
        .register(loop.getMeterRegistry());
    return new SharedStreamState(
        subscriptionCount,
        new AtomicReferenceArray<>(loop.getTopology().getMetadataShard() + 1),
        new ArrayList<>());
  }
}
