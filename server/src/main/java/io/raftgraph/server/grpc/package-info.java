/** Serves the gRPC API on the event loops. */
@NullMarked
package io.raftgraph.server.grpc;

import org.jspecify.annotations.NullMarked;
