/** Cypher's {@code Graph} on the native API: each call is a batch of public requests. */
@NullMarked
package io.raftgraph.server.cypher.store;

import org.jspecify.annotations.NullMarked;
