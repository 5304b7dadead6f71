/**
 * Connects the benchmarks to a raftgraph cluster: control of its processes, requests, loading and
 * consumers.
 */
@NullMarked
package io.raftgraph.bench.cluster;

import org.jspecify.annotations.NullMarked;
