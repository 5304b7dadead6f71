/** The reads with which an import compares its files with the cluster's data. */
@NullMarked
package io.raftgraph.bulk.stored;

import org.jspecify.annotations.NullMarked;
