/** Measures how fast replicas that missed writes catch up, and what that costs live traffic. */
@NullMarked
package io.raftgraph.bench.repair;

import org.jspecify.annotations.NullMarked;
