/** File system interface, write-ahead log and log segments. */
@NullMarked
package io.raftgraph.storage;

import org.jspecify.annotations.NullMarked;
