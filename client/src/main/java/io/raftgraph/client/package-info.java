/** The Java client. */
@NullMarked
package io.raftgraph.client;

import org.jspecify.annotations.NullMarked;
