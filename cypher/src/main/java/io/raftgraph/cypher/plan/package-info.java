/**
 * The logical plan: the order in which patterns are matched, and what is pushed down to the graph.
 */
@NullMarked
package io.raftgraph.cypher.plan;

import org.jspecify.annotations.NullMarked;
