/** What the comparisons share: options, peer processes, and the load of single-vertex writes. */
@NullMarked
package io.raftgraph.comparisons.harness;

import org.jspecify.annotations.NullMarked;
