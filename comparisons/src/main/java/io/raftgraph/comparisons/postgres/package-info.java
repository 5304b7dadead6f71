/** The steady payments load against PostgreSQL with quorum commit. */
@NullMarked
package io.raftgraph.comparisons.postgres;

import org.jspecify.annotations.NullMarked;
