/** Bounds the file descriptors and the memory that the connections of a listener take. */
@NullMarked
package io.raftgraph.server.connection;

import org.jspecify.annotations.NullMarked;
