/** Online backup of the graph to a directory, its verification, and restore into a new cluster. */
@NullMarked
package io.raftgraph.bulk.backup;

import org.jspecify.annotations.NullMarked;
