/** The risk check as one Cypher statement, sent by Neo4j's Java driver. */
@NullMarked
package io.raftgraph.bench.cypher;

import org.jspecify.annotations.NullMarked;
