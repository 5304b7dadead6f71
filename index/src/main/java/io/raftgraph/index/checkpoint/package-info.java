/** Self-contained files that each hold one shard's part of a traversal index. */
@NullMarked
package io.raftgraph.index.checkpoint;

import org.jspecify.annotations.NullMarked;
