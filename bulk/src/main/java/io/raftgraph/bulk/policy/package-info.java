/** The schema and the TTLs that travel with exports and backups. */
@NullMarked
package io.raftgraph.bulk.policy;

import org.jspecify.annotations.NullMarked;
