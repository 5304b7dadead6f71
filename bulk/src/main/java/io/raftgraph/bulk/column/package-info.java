/** The types of columns, and the syntax of their numbers and dates. */
@NullMarked
package io.raftgraph.bulk.column;

import org.jspecify.annotations.NullMarked;
