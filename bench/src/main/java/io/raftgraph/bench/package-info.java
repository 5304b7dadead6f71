/** Load generator and answer checker. */
@NullMarked
package io.raftgraph.bench;

import org.jspecify.annotations.NullMarked;
