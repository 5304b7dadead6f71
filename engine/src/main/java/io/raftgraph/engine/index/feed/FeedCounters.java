package io.raftgraph.engine.index.feed;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;

/** The metrics of the feed, which outlast one {@link LiveIndex}. */
public record FeedCounters(
    Counter probes,
    Counter reportedBytes,
    Counter fetchedBytes,
    Counter snapshotCopies,
    Counter checkpointLoads,
    Counter checkpointWrites) {
  public static FeedCounters register(MeterRegistry registry) {
    return new FeedCounters(
        registry.counter("raftgraph.index.probes"),
        registry.counter("raftgraph.index.reported.bytes"),
        registry.counter("raftgraph.index.fetched.bytes"),
        registry.counter("raftgraph.index.snapshot.copies"),
        registry.counter("raftgraph.index.checkpoint.loads"),
        registry.counter("raftgraph.index.checkpoint.writes"));
  }
}
