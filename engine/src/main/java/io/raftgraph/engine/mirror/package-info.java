/** Ships each change of an edge's out half, in order, to the shard that holds its in half. */
@NullMarked
package io.raftgraph.engine.mirror;

import org.jspecify.annotations.NullMarked;
