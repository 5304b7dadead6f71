/**
 * Decides whether the traversal index or the shards answer a read, and runs it on the index once
 * that is current enough.
 */
@NullMarked
package io.raftgraph.engine.query.index;

import org.jspecify.annotations.NullMarked;
