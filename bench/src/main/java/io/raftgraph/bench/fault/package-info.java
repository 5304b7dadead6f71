/** Makes one node of a local cluster slow, without privileges. */
@NullMarked
package io.raftgraph.bench.fault;

import org.jspecify.annotations.NullMarked;
