/** Times each operation by itself through each of the four client interfaces. */
@NullMarked
package io.raftgraph.bench.operations;

import org.jspecify.annotations.NullMarked;
