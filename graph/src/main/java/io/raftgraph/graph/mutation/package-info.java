/**
 * Stateless parts of a write: validation, the internal encoding of mutations and results, and
 * property merging.
 */
@NullMarked
package io.raftgraph.graph.mutation;

import org.jspecify.annotations.NullMarked;
