/** Writes an archive: it follows the logs of a cluster, copies its snapshots, and prunes both. */
@NullMarked
package io.raftgraph.bulk.archive.backup;

import org.jspecify.annotations.NullMarked;
