/**
 * The consumer's side of a stream. A subscription lives on the loop of its client's connection and
 * holds only a position. It pulls one batch at a time from any current replica.
 */
@NullMarked
package io.raftgraph.engine.stream.subscription;

import org.jspecify.annotations.NullMarked;
