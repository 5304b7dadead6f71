/** Chooses the replicas that a hop calls, and when to repeat a slow call on another. */
@NullMarked
package io.raftgraph.engine.query.routing;

import org.jspecify.annotations.NullMarked;
