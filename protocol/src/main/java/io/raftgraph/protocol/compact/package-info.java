/**
 * The compact encoding of results on a {@code Batch} stream: a lossless compression of their
 * protobuf bytes. See journal/compact-checks.md.
 */
@NullMarked
package io.raftgraph.protocol.compact;

import org.jspecify.annotations.NullMarked;
