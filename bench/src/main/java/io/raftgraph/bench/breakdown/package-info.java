/** Shows where the time of a run goes, from the nodes' counters. */
@NullMarked
package io.raftgraph.bench.breakdown;

import org.jspecify.annotations.NullMarked;
