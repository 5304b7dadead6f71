/**
 * Reusable cursors over byte arrays, for peer messages and for the hot paths that splice encoded
 * protobuf fields without building message objects. Not part of the client API.
 */
@NullMarked
package io.raftgraph.protocol.wire;

import org.jspecify.annotations.NullMarked;
