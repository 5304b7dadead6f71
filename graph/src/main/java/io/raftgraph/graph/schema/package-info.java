/** The compiled form of a schema, and its enforcement on a shard's writes and stored rows. */
@NullMarked
package io.raftgraph.graph.schema;

import org.jspecify.annotations.NullMarked;
