/** What happens to the cluster during a run of payments, and how that is reported. */
@NullMarked
package io.raftgraph.bench.scenario;

import org.jspecify.annotations.NullMarked;
