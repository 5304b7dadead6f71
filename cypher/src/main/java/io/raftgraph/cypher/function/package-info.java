/** The built-in functions and aggregates, each with the signature that semantic analysis checks. */
@NullMarked
package io.raftgraph.cypher.function;

import org.jspecify.annotations.NullMarked;
