/** Threads, sockets and APIs around the engine. */
@NullMarked
package io.raftgraph.server;

import org.jspecify.annotations.NullMarked;
