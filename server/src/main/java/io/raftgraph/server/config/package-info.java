/** Loads and validates the configuration of a node. */
@NullMarked
package io.raftgraph.server.config;

import org.jspecify.annotations.NullMarked;
