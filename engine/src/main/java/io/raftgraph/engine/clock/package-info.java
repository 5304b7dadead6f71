/** Wall time that one node's wrong clock cannot move. */
@NullMarked
package io.raftgraph.engine.clock;

import org.jspecify.annotations.NullMarked;
