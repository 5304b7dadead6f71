/**
 * The catalogue of what nodes exchange and replicate: peer messages, system keys and feature
 * levels.
 */
@NullMarked
package io.raftgraph.engine.wire;

import org.jspecify.annotations.NullMarked;
