/**
 * Side-by-side benchmarks that run raftgraph and a peer in turn, with the same generator on the
 * same cores.
 */
@NullMarked
package io.raftgraph.comparisons;

import org.jspecify.annotations.NullMarked;
