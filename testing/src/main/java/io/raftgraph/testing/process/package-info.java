/** Runs tests against real node processes, and injects faults into them. */
@NullMarked
package io.raftgraph.testing.process;

import org.jspecify.annotations.NullMarked;
