/**
 * Executes a plan on the statement's own thread. Operators push rows downstream, and those that
 * read the graph collect them into batches first.
 */
@NullMarked
package io.raftgraph.cypher.execution;

import org.jspecify.annotations.NullMarked;
