/** The {@code raftgraph admin} commands that add, remove and balance nodes. */
@NullMarked
package io.raftgraph.cli.membership;

import org.jspecify.annotations.NullMarked;
