/** Import, export, backup and restore, which use only the public API of a cluster. */
@NullMarked
package io.raftgraph.bulk;

import org.jspecify.annotations.NullMarked;
