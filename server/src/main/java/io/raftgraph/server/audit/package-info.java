/** The node's audit log of erasures, schema changes, admin calls and refused callers. */
@NullMarked
package io.raftgraph.server.audit;

import org.jspecify.annotations.NullMarked;
