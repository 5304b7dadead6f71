package io.raftgraph.engine.query.execution;

import io.raftgraph.graph.store.Slice;
import io.raftgraph.protocol.v1.ShardRead;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the steps of a request on the traversal index add to its response.
 *
 * @param responseFields the encoded {@code missing_start}
 * @param profiler has the samples of those steps
 */
public record PartialRead(
    Slice responseFields,
    boolean isTruncated,
    long examinedEdgeCount,
    List<ShardRead> shardReads,
    @Nullable QueryProfiler profiler) {}
