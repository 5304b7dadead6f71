/**
 * Records answers and changes compactly during a run, and afterwards checks them against a model
 * that shares no code with the server.
 */
@NullMarked
package io.raftgraph.bench.check;

import org.jspecify.annotations.NullMarked;
