/** Immutable edge lists: a leaf of fixed-width rows, or a copy-on-write B+ tree of such leaves. */
@NullMarked
package io.raftgraph.index.list;

import org.jspecify.annotations.NullMarked;
