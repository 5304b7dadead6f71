/**
 * The replicated pins that let a stream start with a snapshot, and the immutable views that
 * replicas keep for them.
 */
@NullMarked
package io.raftgraph.engine.stream.snapshot;

import org.jspecify.annotations.NullMarked;
