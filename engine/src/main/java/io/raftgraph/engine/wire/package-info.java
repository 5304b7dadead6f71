/** The catalogue of what nodes exchange and replicate: peer messages and system keys. */
@NullMarked
package io.raftgraph.engine.wire;

import org.jspecify.annotations.NullMarked;
