/** Writes responses directly in the compact format. See journal/check-cpu.md. */
@NullMarked
package io.raftgraph.index.result;

import org.jspecify.annotations.NullMarked;
