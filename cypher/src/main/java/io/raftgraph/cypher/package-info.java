/**
 * Compiles a subset of openCypher, and executes it against {@link io.raftgraph.cypher.graph.Graph}.
 * {@link io.raftgraph.cypher.StatementCompiler} is the entry point.
 */
@NullMarked
package io.raftgraph.cypher;

import org.jspecify.annotations.NullMarked;
