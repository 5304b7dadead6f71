/**
 * Cypher's values, and their equality, order and arithmetic. A value is an immutable Java object of
 * a class that {@link io.raftgraph.cypher.value.ValueType} lists, and never Java's null.
 */
@NullMarked
package io.raftgraph.cypher.value;

import org.jspecify.annotations.NullMarked;
