/** The raftgraph command. */
@NullMarked
package io.raftgraph.cli;

import org.jspecify.annotations.NullMarked;
