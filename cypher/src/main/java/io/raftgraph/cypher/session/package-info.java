/** The interface of a node's Cypher service, which the Bolt and HTTP listeners call. */
@NullMarked
package io.raftgraph.cypher.session;

import org.jspecify.annotations.NullMarked;
