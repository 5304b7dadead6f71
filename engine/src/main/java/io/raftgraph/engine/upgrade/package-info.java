/**
 * Feature levels: finalizes a rolling upgrade, and keeps a release away from data of a level that
 * it does not support.
 */
@NullMarked
package io.raftgraph.engine.upgrade;

import org.jspecify.annotations.NullMarked;
