/**
 * Chooses a state of an archive, and stages its files on the nodes of a new cluster or a standby.
 */
@NullMarked
package io.raftgraph.bulk.archive.restore;

import org.jspecify.annotations.NullMarked;
