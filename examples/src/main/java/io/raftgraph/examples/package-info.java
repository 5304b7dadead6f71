/** Example consumers that keep their state and their tokens in one SQLite database. */
@NullMarked
package io.raftgraph.examples;

import org.jspecify.annotations.NullMarked;
