/** Finds the roles of a table's columns, from options or from a Neptune or Neo4j header. */
@NullMarked
package io.raftgraph.bulk.layout;

import org.jspecify.annotations.NullMarked;
