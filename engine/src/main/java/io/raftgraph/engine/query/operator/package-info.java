/** The operators from which plans are built: expanding vertices, filtering and looking them up. */
@NullMarked
package io.raftgraph.engine.query.operator;

import org.jspecify.annotations.NullMarked;
