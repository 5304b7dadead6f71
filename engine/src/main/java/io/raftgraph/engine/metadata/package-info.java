/** The control plane: the cluster map, placement, and the values that the metadata group holds. */
@NullMarked
package io.raftgraph.engine.metadata;

import org.jspecify.annotations.NullMarked;
