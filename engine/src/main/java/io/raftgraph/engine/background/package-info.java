/** Paces and prioritizes the work of a node that no read or write waits for. */
@NullMarked
package io.raftgraph.engine.background;

import org.jspecify.annotations.NullMarked;
