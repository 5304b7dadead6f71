/** Native memory in huge pages that is reused, and faulted in before an event loop needs it. */
@NullMarked
package io.raftgraph.graph.memory;

import org.jspecify.annotations.NullMarked;
