/** The commands for TTL policies and consistency checks. */
@NullMarked
package io.raftgraph.cli.maintenance;

import org.jspecify.annotations.NullMarked;
