/** Metrics that the server samples from the process and from the engine. */
@NullMarked
package io.raftgraph.server.metrics;

import org.jspecify.annotations.NullMarked;
