/**
 * Decides from the voters' reports which reads a state of the index may answer. See
 * docs/internals/traversal-index.md.
 */
@NullMarked
package io.raftgraph.engine.index.coverage;

import org.jspecify.annotations.NullMarked;
