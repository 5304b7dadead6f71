/** The options, errors and utilities that the commands share. */
@NullMarked
package io.raftgraph.cli.common;

import org.jspecify.annotations.NullMarked;
