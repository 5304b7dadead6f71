/** A narrated run of the main job on a small local cluster. */
@NullMarked
package io.raftgraph.bench.demo;

import org.jspecify.annotations.NullMarked;
