/** The mapping between encoded vertex ids and dense 32-bit ids, shared by all parts of an index. */
@NullMarked
package io.raftgraph.index.dictionary;

import org.jspecify.annotations.NullMarked;
