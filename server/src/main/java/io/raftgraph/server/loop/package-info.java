/** The threads that drive both socket I/O and the engine's event loops. */
@NullMarked
package io.raftgraph.server.loop;

import org.jspecify.annotations.NullMarked;
