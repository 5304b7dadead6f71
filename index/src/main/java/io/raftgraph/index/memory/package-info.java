/** Native memory of the traversal index: accounting, allocation and epoch-based reclamation. */
@NullMarked
package io.raftgraph.index.memory;

import org.jspecify.annotations.NullMarked;
