/** Commands that send one API request. */
@NullMarked
package io.raftgraph.cli.request;

import org.jspecify.annotations.NullMarked;
