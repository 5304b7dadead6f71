/** The errors of a statement, with their source positions and status codes. */
@NullMarked
package io.raftgraph.cypher.error;

import org.jspecify.annotations.NullMarked;
