/** The file system interface, its real implementation, and checksummed file containers. */
@NullMarked
package io.raftgraph.storage.file;

import org.jspecify.annotations.NullMarked;
