/**
 * What operators see of the load: the running reads and their cancellation, the slow-read log, and
 * the rates by principal and by vertex. Each loop records its own requests, and an admin call
 * gathers the records of all loops of all nodes.
 */
@NullMarked
package io.raftgraph.engine.activity;

import org.jspecify.annotations.NullMarked;
