/** Plans and runs path searches and subgraph searches on the shards. */
@NullMarked
package io.raftgraph.engine.query.search;

import org.jspecify.annotations.NullMarked;
