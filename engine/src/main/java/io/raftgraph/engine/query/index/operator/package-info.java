/**
 * The operators of a read on the traversal index. They work on dense vertex ids and columns of
 * edges, and run to their end on the calling loop.
 */
@NullMarked
package io.raftgraph.engine.query.index.operator;

import org.jspecify.annotations.NullMarked;
