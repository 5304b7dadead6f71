/**
 * The encodings of the peer calls that read shards. Golden samples pin them; see
 * docs/internals/upgrades.md.
 */
@NullMarked
package io.raftgraph.engine.query.message;

import org.jspecify.annotations.NullMarked;
