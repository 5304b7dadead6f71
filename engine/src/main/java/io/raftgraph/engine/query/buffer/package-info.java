/** The tables and buffers in which a read holds vertices and builds its response. */
@NullMarked
package io.raftgraph.engine.query.buffer;

import org.jspecify.annotations.NullMarked;
