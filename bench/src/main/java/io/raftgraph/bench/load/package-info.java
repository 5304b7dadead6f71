/** Open-loop load and latency measurement, independent of the system under test. */
@NullMarked
package io.raftgraph.bench.load;

import org.jspecify.annotations.NullMarked;
