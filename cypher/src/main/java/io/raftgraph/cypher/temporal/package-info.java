/**
 * Builds, parses and decomposes dates, times and durations. The default time zone is UTC. Invalid
 * input throws {@link java.time.DateTimeException}.
 */
@NullMarked
package io.raftgraph.cypher.temporal;

import org.jspecify.annotations.NullMarked;
