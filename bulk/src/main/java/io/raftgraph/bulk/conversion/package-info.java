/** Converts rows to validated mutations, or rejects them. */
@NullMarked
package io.raftgraph.bulk.conversion;

import org.jspecify.annotations.NullMarked;
