/** The limits on the time, work and memory of reads, and how the reads of one loop share them. */
@NullMarked
package io.raftgraph.engine.query.limit;

import org.jspecify.annotations.NullMarked;
