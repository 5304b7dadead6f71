/** The deterministic logic of a node. */
@NullMarked
package io.raftgraph.engine;

import org.jspecify.annotations.NullMarked;
