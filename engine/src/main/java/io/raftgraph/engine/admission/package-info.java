/**
 * Decides when each client request starts, and which requests an overloaded node refuses. The
 * limits follow the delay of the event loops. See docs/internals/admission.md.
 */
@NullMarked
package io.raftgraph.engine.admission;

import org.jspecify.annotations.NullMarked;
