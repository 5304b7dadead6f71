/**
 * Each kind of read as a plan for the traversal index. A plan gives the response of the shards'
 * plan for the same request, or throws {@code FallbackException}.
 */
@NullMarked
package io.raftgraph.engine.query.index.plan;

import org.jspecify.annotations.NullMarked;
