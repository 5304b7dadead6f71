/**
 * Checks scopes, variable kinds, aggregation and static types, and resolves each variable to a
 * slot: its index in a row. Every declaration in a statement has its own slot.
 */
@NullMarked
package io.raftgraph.cypher.semantic;

import org.jspecify.annotations.NullMarked;
