/** Serves change streams over gRPC and as JSON Lines over HTTP. */
@NullMarked
package io.raftgraph.server.stream;

import org.jspecify.annotations.NullMarked;
