/** Validates read requests, and interprets the fields that every way to run them shares. */
@NullMarked
package io.raftgraph.engine.query.request;

import org.jspecify.annotations.NullMarked;
