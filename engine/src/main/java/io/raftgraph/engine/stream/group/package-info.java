/**
 * Consumer groups: their members, the assignment of shards, their lag, and the position at which a
 * stream starts.
 */
@NullMarked
package io.raftgraph.engine.stream.group;

import org.jspecify.annotations.NullMarked;
