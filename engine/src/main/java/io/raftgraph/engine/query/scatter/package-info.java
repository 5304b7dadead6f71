/** Sends one operator to the shards of a set of vertices, and gathers one record per vertex. */
@NullMarked
package io.raftgraph.engine.query.scatter;

import org.jspecify.annotations.NullMarked;
