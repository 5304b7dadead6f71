/** The committed log of one shard, stored in segment files. */
@NullMarked
package io.raftgraph.storage.segment;

import org.jspecify.annotations.NullMarked;
