/** Simulator, history checkers and fault tests. */
@NullMarked
package io.raftgraph.testing;

import org.jspecify.annotations.NullMarked;
