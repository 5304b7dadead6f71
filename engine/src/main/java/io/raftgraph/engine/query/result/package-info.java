/** Filters, orders and writes the elements of a result. */
@NullMarked
package io.raftgraph.engine.query.result;

import org.jspecify.annotations.NullMarked;
