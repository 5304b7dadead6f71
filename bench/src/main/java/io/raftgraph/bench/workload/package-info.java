/**
 * The data set and the payments of the benchmark. Both are pure functions of the seed, so any
 * process can compute any part of them.
 */
@NullMarked
package io.raftgraph.bench.workload;

import org.jspecify.annotations.NullMarked;
