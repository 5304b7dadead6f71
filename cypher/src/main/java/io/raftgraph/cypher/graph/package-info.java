/**
 * The interface to the stored graph, shaped like the native API, and the mapping of its data to
 * Cypher's.
 */
@NullMarked
package io.raftgraph.cypher.graph;

import org.jspecify.annotations.NullMarked;
