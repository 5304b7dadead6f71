/** The formats of files with named columns: CSV and JSON Lines. */
@NullMarked
package io.raftgraph.bulk.table;

import org.jspecify.annotations.NullMarked;
