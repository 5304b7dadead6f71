/** Times each operation by itself through each of the four client interfaces. */
@NullMarked
package io.raftgraph.cli.bench.operations;

import org.jspecify.annotations.NullMarked;
