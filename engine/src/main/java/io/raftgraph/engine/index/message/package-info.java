/** The encodings of the messages between index nodes and the replicas that feed them. */
@NullMarked
package io.raftgraph.engine.index.message;

import org.jspecify.annotations.NullMarked;
