/** The Bolt listener, and the routing table that it gives to drivers. */
@NullMarked
package io.raftgraph.server.bolt;

import org.jspecify.annotations.NullMarked;
