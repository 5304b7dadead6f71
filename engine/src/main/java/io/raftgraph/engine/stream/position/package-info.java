/** The committed positions of consumer groups, which each shard stores in its own log. */
@NullMarked
package io.raftgraph.engine.stream.position;

import org.jspecify.annotations.NullMarked;
