/**
 * {@code admin force-leader}: surveys the reachable nodes, fences all others with a recovery plan,
 * and starts the rebuilds. See docs/internals/recovery.md.
 */
@NullMarked
package io.raftgraph.engine.recovery;

import org.jspecify.annotations.NullMarked;
