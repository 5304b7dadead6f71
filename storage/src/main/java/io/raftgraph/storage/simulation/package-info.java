/** An in-memory file system with injectable disk faults, for tests and the simulator. */
@NullMarked
package io.raftgraph.storage.simulation;

import org.jspecify.annotations.NullMarked;
