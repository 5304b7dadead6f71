/**
 * The second pass of an import: writes mutations in batches, and records progress and rejected
 * rows.
 */
@NullMarked
package io.raftgraph.bulk.write;

import org.jspecify.annotations.NullMarked;
