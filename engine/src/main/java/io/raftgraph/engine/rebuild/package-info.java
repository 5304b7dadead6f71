/**
 * Rebuilds a group that has lost saved writes from one remaining replica, while it has no leader.
 * The caller ensures that no other replica of the group runs.
 */
@NullMarked
package io.raftgraph.engine.rebuild;

import org.jspecify.annotations.NullMarked;
