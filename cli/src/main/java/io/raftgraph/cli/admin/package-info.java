/** Commands that run, inspect and administer nodes. */
@NullMarked
package io.raftgraph.cli.admin;

import org.jspecify.annotations.NullMarked;
