/**
 * The physical graph of one replica: a mapped snapshot beneath off-heap deltas, the cursors that
 * read them, and the merge that writes the next snapshot. It knows nothing of the log.
 *
 * <p>A vertex id is a canonically encoded {@code VertexId}, a label or edge key is UTF-8, and
 * properties are an encoded {@code PropertyMap} sorted by name.
 */
@NullMarked
package io.raftgraph.graph.store;

import org.jspecify.annotations.NullMarked;
