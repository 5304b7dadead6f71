/**
 * Change streams and consumer groups.
 *
 * <p>A {@link io.raftgraph.engine.stream.Subscription} lives on the loop of its client's connection
 * and holds only a position. It pulls one batch at a time from any current replica, which keeps no
 * state for it between two fetches.
 */
@NullMarked
package io.raftgraph.engine.stream;

import org.jspecify.annotations.NullMarked;
