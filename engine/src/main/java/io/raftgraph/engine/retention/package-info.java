/** Bounds the log by time and size, and watches the free disk space. */
@NullMarked
package io.raftgraph.engine.retention;

import org.jspecify.annotations.NullMarked;
