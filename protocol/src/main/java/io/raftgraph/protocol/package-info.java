/** Protobuf schema, resume tokens, shard routing and error codes. */
@NullMarked
package io.raftgraph.protocol;

import org.jspecify.annotations.NullMarked;
