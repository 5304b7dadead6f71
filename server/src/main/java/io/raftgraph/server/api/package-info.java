/** Admits, validates and measures client requests, whichever protocol carries them. */
@NullMarked
package io.raftgraph.server.api;

import org.jspecify.annotations.NullMarked;
