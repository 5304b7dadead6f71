/** The {@code bench} commands, which connect the benchmarks to the local cluster launcher. */
@NullMarked
package io.raftgraph.cli.bench;

import org.jspecify.annotations.NullMarked;
