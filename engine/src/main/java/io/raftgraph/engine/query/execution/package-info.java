/** One read on its coordinating loop: its deadline, budget, slicing and response. */
@NullMarked
package io.raftgraph.engine.query.execution;

import org.jspecify.annotations.NullMarked;
