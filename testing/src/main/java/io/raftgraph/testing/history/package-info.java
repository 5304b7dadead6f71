/**
 * A random workload, the record of what its clients sent and received, and the checks of that
 * record against the promises. Nothing here depends on how requests reach the cluster.
 */
@NullMarked
package io.raftgraph.testing.history;

import org.jspecify.annotations.NullMarked;
