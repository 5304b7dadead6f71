/**
 * The replica's side of a stream: it answers each fetch from the cached tail, the log or a
 * snapshot, and keeps no state for the caller between two fetches.
 */
@NullMarked
package io.raftgraph.engine.stream.fetch;

import org.jspecify.annotations.NullMarked;
