/**
 * The first pass of an import. It reads all files, so that nothing is written if one is unreadable
 * or ambiguous.
 */
@NullMarked
package io.raftgraph.bulk.analysis;

import org.jspecify.annotations.NullMarked;
