/** The shards' side of a read: runs the operators of {@code graph.traversal} for a coordinator. */
@NullMarked
package io.raftgraph.engine.query.handler;

import org.jspecify.annotations.NullMarked;
