/** Event loops, messages, calls and settings: the base on which the other engine packages run. */
@NullMarked
package io.raftgraph.engine.runtime;

import org.jspecify.annotations.NullMarked;
