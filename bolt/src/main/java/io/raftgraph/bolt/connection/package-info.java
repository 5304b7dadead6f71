/**
 * One Bolt connection. Its event loop reassembles messages, and a virtual thread of its own answers
 * them in order.
 */
@NullMarked
package io.raftgraph.bolt.connection;

import org.jspecify.annotations.NullMarked;
