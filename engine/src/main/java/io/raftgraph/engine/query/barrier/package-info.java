/** The quorum barrier, which tells a replica that it has every write saved before a read began. */
@NullMarked
package io.raftgraph.engine.query.barrier;

import org.jspecify.annotations.NullMarked;
