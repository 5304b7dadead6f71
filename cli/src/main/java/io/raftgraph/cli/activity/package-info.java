/** The commands that show the cause of load, and cancel reads. */
@NullMarked
package io.raftgraph.cli.activity;

import org.jspecify.annotations.NullMarked;
