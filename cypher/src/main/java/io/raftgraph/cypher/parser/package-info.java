/**
 * Turns text into a syntax tree, and refuses unsupported syntax by name. Only this package imports
 * the parser library, whose API is internal to Neo4j.
 */
@NullMarked
package io.raftgraph.cypher.parser;

import org.jspecify.annotations.NullMarked;
