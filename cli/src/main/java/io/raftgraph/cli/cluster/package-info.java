/** Creates clusters, and runs one as processes on the local machine. */
@NullMarked
package io.raftgraph.cli.cluster;

import org.jspecify.annotations.NullMarked;
