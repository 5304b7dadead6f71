/** The commands {@code import}, {@code export}, {@code backup} and {@code restore}. */
@NullMarked
package io.raftgraph.cli.bulk;

import org.jspecify.annotations.NullMarked;
