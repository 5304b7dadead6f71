/** Writes and reads the JSON Lines format of an export. */
@NullMarked
package io.raftgraph.bulk.export;

import org.jspecify.annotations.NullMarked;
