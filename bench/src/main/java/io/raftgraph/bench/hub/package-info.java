/** Measures window aggregates over one vertex with very many edges, and checks the answers. */
@NullMarked
package io.raftgraph.bench.hub;

import org.jspecify.annotations.NullMarked;
