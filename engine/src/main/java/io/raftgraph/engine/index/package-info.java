/**
 * Makes the traversal index a live part of a node: its life cycle, and the coverage that a read on
 * it needs. See docs/internals/traversal-index.md.
 */
@NullMarked
package io.raftgraph.engine.index;

import org.jspecify.annotations.NullMarked;
