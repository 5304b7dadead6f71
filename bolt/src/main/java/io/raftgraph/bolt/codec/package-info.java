/** The wire format of Bolt: the handshake, chunks, PackStream values and requests. */
@NullMarked
package io.raftgraph.bolt.codec;

import org.jspecify.annotations.NullMarked;
