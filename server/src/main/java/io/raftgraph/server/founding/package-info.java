/** Decides which cluster a node without data is in, and whether it founds its replicas. */
@NullMarked
package io.raftgraph.server.founding;

import org.jspecify.annotations.NullMarked;
