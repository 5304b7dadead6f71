/**
 * The syntax tree of a statement, with names unresolved. It does not depend on the parser library.
 */
@NullMarked
package io.raftgraph.cypher.ast;

import org.jspecify.annotations.NullMarked;
