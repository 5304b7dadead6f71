/** The {@code stream} and {@code group} commands. */
@NullMarked
package io.raftgraph.cli.stream;

import org.jspecify.annotations.NullMarked;
