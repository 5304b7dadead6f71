/** The limits on one statement's time, memory and graph reads, and its cancellation. */
@NullMarked
package io.raftgraph.cypher.budget;

import org.jspecify.annotations.NullMarked;
