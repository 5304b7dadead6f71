/** The same Cypher statements on Neo4j and on raftgraph, through the same driver. */
@NullMarked
package io.raftgraph.comparisons.neo4j;

import org.jspecify.annotations.NullMarked;
