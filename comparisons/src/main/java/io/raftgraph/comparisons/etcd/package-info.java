/** Write-to-consumer latency and failover against etcd. */
@NullMarked
package io.raftgraph.comparisons.etcd;

import org.jspecify.annotations.NullMarked;
