/**
 * The payments benchmark: its profiles, runs, scenarios and report. Other benchmarks reuse its
 * sessions as live load.
 */
@NullMarked
package io.raftgraph.bench.payments;

import org.jspecify.annotations.NullMarked;
