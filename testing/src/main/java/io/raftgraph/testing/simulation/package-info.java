/**
 * The deterministic simulator: production engines with clients and consumers, over a simulated
 * clock, network and disk. A run uses one thread, and its seed decides everything.
 */
@NullMarked
package io.raftgraph.testing.simulation;

import org.jspecify.annotations.NullMarked;
