/** Consumes change streams: spreads subscriptions, resumes after failures, verifies sequences. */
@NullMarked
package io.raftgraph.client.stream;

import org.jspecify.annotations.NullMarked;
