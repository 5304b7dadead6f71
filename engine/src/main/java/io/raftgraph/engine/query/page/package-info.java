/** Paged reads of edges and vertices, and their tokens. */
@NullMarked
package io.raftgraph.engine.query.page;

import org.jspecify.annotations.NullMarked;
