/** What the rows of an import need to know about each other, kept in temporary files. */
@NullMarked
package io.raftgraph.bulk.lookup;

import org.jspecify.annotations.NullMarked;
