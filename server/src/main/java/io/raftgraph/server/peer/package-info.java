/** Carries the engine's message batches between nodes over TCP. */
@NullMarked
package io.raftgraph.server.peer;

import org.jspecify.annotations.NullMarked;
