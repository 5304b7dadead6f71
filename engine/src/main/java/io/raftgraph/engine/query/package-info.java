/**
 * All reads. The loop that receives a request coordinates it: it validates the request, sends the
 * operators of {@code graph.traversal} to the shards hop by hop, and combines their records into an
 * encoded response.
 */
@NullMarked
package io.raftgraph.engine.query;

import org.jspecify.annotations.NullMarked;
